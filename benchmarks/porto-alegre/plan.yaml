# The evacuation of central Porto Alegre before a flood from the lake in the west (docs/porto-alegre.md).
# The flood and the response of the residents are invented.
base: import/scenario.yaml
name: Central Porto Alegre
evacuation_zones:
  - {id: west, area: "POLYGON ((-51.245 -30.05, -51.215 -30.05, -51.215 -30.031, -51.245 -30.031, -51.245 -30.05))"}
  - {id: east, area: "POLYGON ((-51.215 -30.05, -51.197 -30.05, -51.197 -30.031, -51.215 -30.031, -51.215 -30.05))"}
households:
  - id: residents
    census: {file: porto-alegre-census.csv, count: population, x: lon, y: lat}
    size: 2.4
    departure: {cumulative: [[0, 0], [900, 0.15], [1800, 0.5], [2700, 0.85], [3600, 1]]}
    modes:
      - {id: walk, share: 0.35}
      - id: car
        kind: vehicle
        share: 0.65
        exits:  # Both carriageways of the three avenues that lead inland
          - exit-east-avenida-protásio-alves
          - exit-east-avenida-protásio-alves-2
          - exit-southeast-avenida-ipiranga
          - exit-southeast-avenida-ipiranga-2
          - exit-southeast-avenida-bento-gonçalves
          - exit-southeast-avenida-bento-gonçalves-2
hazards:
  - id: flood
    start: 4500
    levels: [ground]
    cell_size: 20
    blocks: true
    catches: true
    arrival:
      - {time: 0, area: "POLYGON ((-51.25 -30.06, -51.236 -30.06, -51.236 -30.02, -51.25 -30.02, -51.25 -30.06))"}
      - {time: 900, area: "POLYGON ((-51.25 -30.06, -51.23 -30.06, -51.23 -30.02, -51.25 -30.02, -51.25 -30.06))"}
      - {time: 1800, area: "POLYGON ((-51.25 -30.06, -51.224 -30.06, -51.224 -30.02, -51.25 -30.02, -51.25 -30.06))"}
measurements:
  - {id: cordon, level: ground, line: [[-51.197, -30.059], [-51.197, -30.022]]}
variants:
  - {id: staged, events: [{time: 1800, start: east}]}
  - id: contraflow
    events:
      - {time: 900, contraflow: "*-avenida-ipiranga", toward: [-51.18, -30.059]}
      - {time: 900, contraflow: "*-avenida-osvaldo-aranha", toward: [-51.18, -30.044]}
      - {time: 900, contraflow: "*-avenida-protásio-alves", toward: [-51.18, -30.044]}
