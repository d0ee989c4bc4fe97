# A care home and its neighbourhood are taken by bus to a shelter 1.5 km away (docs/shuttles-and-lifts.md).
# The wheelchair users of the upper floor first take the lift.
name: shuttle
duration: 7200

levels:
  - id: ground
    walkable: "MULTIPOLYGON (((0 4, 160 4, 160 50, 0 50, 0 4)), ((1480 4, 1520 4, 1520 30, 1480 30, 1480 4)))"
  - {id: upper, elevation: 4, walkable: "POLYGON ((10 30, 40 30, 40 50, 10 50, 10 30))"}

connectors:
  - id: stairs
    from: {level: upper, edge: [[40, 44], [40, 46]]}
    to: {level: ground, edge: [[48, 44], [48, 46]]}
  - id: lift
    kind: lift
    from: {level: upper, edge: [[24, 50], [25.5, 50]]}
    to: {level: ground, edge: [[24, 50], [25.5, 50]]}
    capacity: 2
    travel_time: 10
    dwell: 15

roads:
  - {id: high-street, level: ground, line: [[-60, 0], [400, 0]]}
  - {id: bridge, level: ground, line: [[400, 0], [1600, 0]]}

zones:
  - {id: care-home, level: ground, area: "POLYGON ((20 4, 32 4, 32 12, 20 12, 20 4))"}
  - {id: market, level: ground, area: "POLYGON ((120 4, 132 4, 132 12, 120 12, 120 4))"}
  - {id: forecourt, level: ground, area: "POLYGON ((1490 4, 1510 4, 1510 14, 1490 14, 1490 4))"}

exits:
  - {id: shelter, level: ground, area: "POLYGON ((1496 29, 1504 29, 1504 30, 1496 30, 1496 29))"}

shuttles:
  - id: line-2
    count: 2
    capacity: 40
    from: [-40, 0]
    stops: [care-home, market]
    to: forecourt
    boarding_time: 3
    dwell: 180

profiles:
  - {id: wheelchair-user, speed: 0.69, radius: 0.4, step_free: true}

groups:
  - id: residents
    level: upper
    area: "POLYGON ((11 31, 39 31, 39 47, 11 47, 11 31))"
    count: 10
    profile: wheelchair-user
    shuttle: line-2
  - {id: staff, level: upper, area: "POLYGON ((11 31, 39 31, 39 47, 11 47, 11 31))", count: 15, shuttle: line-2}
  - id: neighbours
    level: ground
    area: "POLYGON ((55 14, 158 14, 158 48, 55 48, 55 14))"
    count: 150
    start_delay: {uniform: [0, 240]}
    shuttle: line-2

vehicles:
  - {id: cars, count: 120, from: [-60, 0], to: [1600, 0], end: 900}

variants:
  - {id: lift-fails, events: [{time: 90, close: lift}]}
  - {id: late-buses, events: [{time: 600, start: line-2}]}
  - {id: more-buses, patch: {shuttles: [{id: line-2, count: 4}]}}
