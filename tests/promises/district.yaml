# The example district with all its events in the first 150 s, near shelters, and a second hazard.
base: ../../examples/district.yaml
exits:
  - {id: hub-1, area: "POLYGON ((220 144, 230 144, 230 156, 220 156, 220 144))", capacity: 40, parking: 15}
  - {id: hub-2, area: "POLYGON ((294 -6, 306 -6, 306 6, 294 6, 294 -6))", capacity: 60, parking: 25}
evacuation_zones:
  - {id: uptown, start: 30}
households:
  - id: residents
    departure: {cumulative: [[0, 0], [30, 0.3], [90, 0.8], [200, 1]]}
hazards:
  - id: flood
    start: 40
    arrival:
      - {time: 0, area: "POLYGON ((-20 -20, 40 -20, 40 320, -20 320, -20 -20))"}
      - {time: 35, area: "POLYGON ((40 -20, 120 -20, 120 320, 40 320, 40 -20))"}
      - {time: 70, area: "POLYGON ((120 -20, 170 -20, 170 320, 120 320, 120 -20))"}
  - {id: smoke, start: 50, blocks: true, arrival: {area: "POLYGON ((430 40, 470 40, 470 90, 430 90, 430 40))"}}
measurements:
  - {id: middle, line: [[310, -10], [310, 310]]}
  - {id: centre, area: "POLYGON ((140 100, 460 100, 460 200, 140 200, 140 100))"}
variants:
  - {id: staged, events: [{time: 60, start: uptown}]}
  - {id: contraflow, events: [{time: 47, contraflow: avenue, toward: [1000, 150]}]}
  - {id: early-flood, events: [{time: 23, start: flood}]}
  - id: combined
    events: [{time: 12, start: uptown}, {time: 33, close: hub-2}, {time: 70, contraflow: "*-street", toward: [1000, 150]}]
