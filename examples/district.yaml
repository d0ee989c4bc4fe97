# Eight blocks with 4,800 residents beside a river, which floods them from the west (docs/districts.md).
# An avenue leads east, out of town, and a side street north, to a school that shelters people and cars.
name: riverside
seed: 1

levels:
  - id: ground
    walkable: >-
      POLYGON (
        (-6 -6, 606 -6, 606 144, 1000 144, 1000 156, 606 156, 606 306, 456 306, 456 500, 444 500, 444 306, -6 306, -6 -6),
        (6 6, 144 6, 144 144, 6 144, 6 6), (156 6, 294 6, 294 144, 156 144, 156 6),
        (306 6, 444 6, 444 144, 306 144, 306 6), (456 6, 594 6, 594 144, 456 144, 456 6),
        (6 156, 144 156, 144 294, 6 294, 6 156), (156 156, 294 156, 294 294, 156 294, 156 156),
        (306 156, 444 156, 444 294, 306 294, 306 156), (456 156, 594 156, 594 294, 456 294, 456 156))
exits:
  - {id: highway, area: "POLYGON ((995 140, 1000 140, 1000 160, 995 160, 995 140))"}
  - {id: school, area: "POLYGON ((444 485, 456 485, 456 500, 444 500, 444 485))", capacity: 600, parking: 150}
roads:
  - {id: avenue, priority: 1, line: [[0, 150], [150, 150], [300, 150], [450, 150], [600, 150], [1000, 150]]}
  - {id: south-street, speed_limit: 8.3, line: [[0, 0], [150, 0], [300, 0], [450, 0], [600, 0]]}
  - {id: north-street, speed_limit: 8.3, line: [[0, 300], [150, 300], [300, 300], [450, 300], [600, 300]]}
  - {id: quay, speed_limit: 8.3, line: [[0, 0], [0, 150], [0, 300]]}
  - {id: first-street, speed_limit: 8.3, line: [[150, 0], [150, 150], [150, 300]]}
  - {id: second-street, speed_limit: 8.3, line: [[300, 0], [300, 150], [300, 300]]}
  - {id: school-street, speed_limit: 8.3, line: [[450, 0], [450, 150], [450, 300], [450, 500]]}
  - {id: fourth-street, speed_limit: 8.3, line: [[600, 0], [600, 150], [600, 300]]}

evacuation_zones:
  - {id: riverside, area: "POLYGON ((-10 -10, 310 -10, 310 310, -10 310, -10 -10))"}
  - {id: uptown, area: "POLYGON ((310 -10, 610 -10, 610 310, 310 310, 310 -10))"}
households:
  - id: residents
    census: {file: district-census.csv, count: population, x: x, y: y, radius: 90}
    size: 2.4
    departure: {cumulative: [[0, 0], [300, 0.15], [600, 0.5], [900, 0.85], [1200, 1]]}
    modes:
      - {id: car, kind: vehicle, share: 0.65}
      - {id: walk, share: 0.35}

hazards:
  - id: flood
    blocks: true
    catches: true
    arrival:
      - {time: 1500, area: "POLYGON ((-20 -20, 100 -20, 100 320, -20 320, -20 -20))"}
      - {time: 1800, area: "POLYGON ((100 -20, 200 -20, 200 320, 100 320, 100 -20))"}
      - {time: 2100, area: "POLYGON ((200 -20, 320 -20, 320 320, 200 320, 200 -20))"}
measurements:
  - {id: cordon, line: [[650, 140], [650, 160]]}

variants:
  - {id: staged, events: [{time: 900, start: uptown}]}
  - {id: contraflow, events: [{time: 300, contraflow: avenue, toward: [1000, 150]}]}
  - {id: fewer-cars, patch: {households: [{id: residents, modes: [{id: car, share: 0.45}, {id: walk, share: 0.55}]}]}}
