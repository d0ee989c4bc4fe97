# A stadium empties onto a square. Beyond a road lies a metro station of three floors.
# Most fans leave by north-street; compare a run with `--close north-street`.
version: 1
name: stadium-and-station
seed: 1
duration: 1800

levels:
  - id: ground
    elevation: 0
    # The square with two side streets; then the stadium's four walls, the carriageway on either side of the
    # crossing, and the station hall's wall.
    walkable: >-
      POLYGON (
        (0 0, 60 0, 60 -14, 65 -14, 65 0, 135 0, 135 80, 43 80, 43 92, 33 92, 33 80, 0 80, 0 0),
        (70 43, 70 56, 58 68, 42 68, 42 67.5, 57.8 67.5, 69.5 55.8, 69.5 43, 70 43),
        (34 68, 18 68, 6 56, 6 43, 6.5 43, 6.5 55.8, 18.2 67.5, 34 67.5, 34 68),
        (6 37, 6 24, 18 12, 36 12, 36 12.5, 18.2 12.5, 6.5 24.2, 6.5 37, 6 37),
        (40 12, 58 12, 70 24, 70 37, 69.5 37, 69.5 24.2, 57.8 12.5, 40 12.5, 40 12),
        (84.3 0, 91.7 0, 91.7 35, 84.3 35, 84.3 0),
        (84.3 45, 91.7 45, 91.7 80, 84.3 80, 84.3 45),
        (104 37, 104 30, 128 30, 128 50, 104 50, 104 43, 104.4 43, 104.4 49.6, 127.6 49.6, 127.6 30.4,
         104.4 30.4, 104.4 37, 104 37))
  - id: stand
    elevation: 3.5
    walkable: >-
      POLYGON (
        (18.2 12.5, 57.8 12.5, 69.5 24.2, 69.5 55.8, 57.8 67.5, 18.2 67.5, 6.5 55.8, 6.5 24.2, 18.2 12.5),
        (16 22, 60 22, 60 58, 16 58, 16 22))
  - id: concourse
    elevation: -5
    walkable: "POLYGON ((108 20, 134 20, 134 60, 108 60, 108 20))"
  - id: platform
    elevation: -10
    walkable: "POLYGON ((118 0, 130 0, 130 80, 118 80, 118 0))"

connectors:
  - {id: aisle-1, kind: stairs, from: {level: stand, edge: [[24, 58], [28, 58]]}, to: {level: ground, edge: [[24, 52], [28, 52]]}}
  - {id: aisle-2, kind: stairs, from: {level: stand, edge: [[48, 58], [52, 58]]}, to: {level: ground, edge: [[48, 52], [52, 52]]}}
  - {id: aisle-3, kind: stairs, from: {level: stand, edge: [[24, 22], [28, 22]]}, to: {level: ground, edge: [[24, 28], [28, 28]]}}
  - {id: aisle-4, kind: stairs, from: {level: stand, edge: [[48, 22], [52, 22]]}, to: {level: ground, edge: [[48, 28], [52, 28]]}}
  - id: hall-stairs
    kind: stairs
    from: {level: ground, edge: [[112, 36], [112, 42]]}
    to: {level: concourse, edge: [[121, 36], [121, 42]]}
  - id: hall-escalator
    kind: escalator
    speed: 0.65
    from: {level: concourse, edge: [[121, 42.4], [121, 43.6]]}
    to: {level: ground, edge: [[112, 42.4], [112, 43.6]]}
  - id: platform-stairs-north
    kind: stairs
    from: {level: concourse, edge: [[122, 50], [126, 50]]}
    to: {level: platform, edge: [[122, 59], [126, 59]]}
  - id: platform-stairs-south
    kind: stairs
    from: {level: concourse, edge: [[122, 30], [126, 30]]}
    to: {level: platform, edge: [[122, 21], [126, 21]]}

doors:
  - {id: north-gate, level: ground, line: [[34, 68], [42, 68]]}
  - {id: east-gate, level: ground, line: [[70, 37], [70, 43]]}
  - {id: south-gate, level: ground, line: [[36, 12], [40, 12]]}
  - {id: west-gate, level: ground, line: [[6, 37], [6, 43]]}
  - {id: station-door, level: ground, line: [[104, 37], [104, 43]]}

exits:
  - {id: north-street, level: ground, area: "POLYGON ((33 91, 43 91, 43 92, 33 92, 33 91))"}
  - {id: south-lane, level: ground, area: "POLYGON ((60 -14, 65 -14, 65 -13, 60 -13, 60 -14))"}
  - {id: metro, level: platform, area: "POLYGON ((129 10, 130 10, 130 70, 129 70, 129 10))"}

profiles:
  - {id: fan, speed: {normal: [1.4, 0.2], min: 1.0, max: 1.8}}

groups:
  - id: stand-fans
    level: stand
    area: "POLYGON ((6 12, 70 12, 70 68, 6 68, 6 12))"
    count: 1200
    profile: fan
    start_delay: {uniform: [0, 20]}
    exits: [north-street, south-lane]
  - id: pitch-fans
    level: ground
    area: "POLYGON ((12 30, 56 30, 56 64, 12 64, 12 30))"
    count: 1500
    profile: fan
    start_delay: {uniform: [0, 10]}
    exits: [north-street, south-lane]
  - id: metro-fans
    level: ground
    area: "POLYGON ((56 26, 68 26, 68 54, 56 54, 56 26))"
    count: 400
    profile: fan
    start_delay: {uniform: [0, 10]}
    exits: [metro]

sources:
  - id: arriving-train
    level: platform
    area: "POLYGON ((118 10, 120 10, 120 70, 118 70, 118 10))"
    count: 100
    start: 0
    end: 10
    profile: fan
    exits: [south-lane]

roads:
  - {id: station-road, level: ground, line: "LINESTRING (88 -60, 88 110)", lanes: 1, speed_limit: 8.3}
  - {id: ring-road, level: ground, line: "LINESTRING (-20 110, 88 110, 180 110)", lanes: 1, speed_limit: 13.9}

vehicles:
  - {id: northbound, count: 15, from: [88, -60], to: [180, 110], start: 0, end: 60}
  - {id: southbound, count: 15, from: [-20, 110], to: [88, -60], start: 0, end: 60}
