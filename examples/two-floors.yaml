# Every section of the scenario format in one small building; docs/scenario.md is the reference.
version: 1
name: example
seed: 42
duration: 1800
levels:
  - {id: ground, elevation: 0, walkable: "POLYGON ((0 0, 60 0, 60 40, 0 40, 0 0))"}
  - {id: upper, elevation: 4, walkable: "POLYGON ((0 0, 28 0, 28 10, 30 10, 30 13, 28 13, 28 40, 0 40, 0 0))"}
connectors:
  - id: stair-1
    kind: stairs
    from: {level: upper, edge: [[30, 10], [30, 13]]}
    to: {level: ground, edge: [[38, 10], [38, 13]]}
doors:
  - {id: stair-door, level: upper, line: [[29, 10], [29, 13]]}
exits:
  - {id: east, level: ground, area: "POLYGON ((59 18, 60 18, 60 22, 59 22, 59 18))"}
  - {id: north, level: ground, area: "POLYGON ((40 39, 44 39, 44 40, 40 40, 40 39))"}
zones:
  - {id: platform, level: ground, area: "POLYGON ((42 1, 58 1, 58 15, 42 15, 42 1))"}
profiles:
  - {id: senior, speed: {normal: [0.9, 0.2], min: 0.4, max: 1.3}, radius: 0.2}
groups:
  - id: fans
    level: upper
    area: "POLYGON ((1 1, 27 1, 27 39, 1 39, 1 1))"
    count: 400
    profile: senior
    start_delay: {uniform: [0, 60]}
    via: [{zone: platform, until: 120}]
    exits: [east, north]
sources:
  - {id: train, level: ground, area: "POLYGON ((1 1, 9 1, 9 39, 1 39, 1 1))", count: 800, start: 30, end: 90}
roads:
  - {id: main-street, level: ground, line: "LINESTRING (-200 -10, 30 -10, 260 -10)", lanes: 1, speed_limit: 13.9, oneway: false}
vehicles:
  - {id: cars, count: 50, from: [-200, -10], to: [260, -10], start: 0, end: 120}
events:
  - {time: 100, close: east}
  - {time: 200, open: east}
