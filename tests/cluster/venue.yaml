# Small and busy from the first tick: pedestrians on two levels, births, vehicles and events within 30 s.
version: 1
name: venue
seed: 7
duration: 30
levels:
  - {id: ground, elevation: 0, walkable: "POLYGON ((0 0, 90 0, 90 60, 0 60, 0 0), (50 25, 56 25, 56 31, 50 31, 50 25))"}
  - {id: upper, elevation: 4, walkable: "POLYGON ((0 0, 30 0, 30 40, 0 40, 0 0))"}
connectors:
  - id: stairs
    kind: stairs
    from: {level: upper, edge: [[30, 10], [30, 14]]}
    to: {level: ground, edge: [[38, 10], [38, 14]]}
exits:
  - {id: east, level: ground, area: "POLYGON ((89 18, 90 18, 90 24, 89 24, 89 18))"}
  - {id: north, level: ground, area: "POLYGON ((40 59, 46 59, 46 60, 40 60, 40 59))"}
groups:
  - {id: gallery, level: upper, area: "POLYGON ((10 1, 29 1, 29 25, 10 25, 10 1))", count: 300}
  - {id: hall, level: ground, area: "POLYGON ((40 1, 88 1, 88 58, 40 58, 40 1))", count: 700}
sources:
  - {id: train, level: ground, area: "POLYGON ((1 30, 9 30, 9 58, 1 58, 1 30))", count: 300, start: 2, end: 20}
roads:
  - {id: street, level: ground, line: "LINESTRING (-80 45, 170 45)", lanes: 1, speed_limit: 13.9}
vehicles:
  - {id: cars, count: 10, from: [-80, 45], to: [170, 45], start: 0, end: 20}
events:
  - {time: 8, close: east}
  - {time: 16, open: east}
