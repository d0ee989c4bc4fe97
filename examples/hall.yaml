# A hall of 120 m by 80 m with 10,000 visitors, two blocks of stands and six doorways of 4 m.
name: hall
levels:
  - id: floor
    walkable: >-
      POLYGON ((0 0, 28 0, 28 -3, 32 -3, 32 0, 88 0, 88 -3, 92 -3, 92 0, 120 0, 120 38, 123 38, 123 42, 120 42,
      120 80, 92 80, 92 83, 88 83, 88 80, 32 80, 32 83, 28 83, 28 80, 0 80, 0 42, -3 42, -3 38, 0 38, 0 0),
      (20 25, 50 25, 50 55, 20 55, 20 25), (70 25, 100 25, 100 55, 70 55, 70 25))
exits:
  - {id: south-west, area: "POLYGON ((28 -3, 32 -3, 32 -2, 28 -2, 28 -3))"}
  - {id: south-east, area: "POLYGON ((88 -3, 92 -3, 92 -2, 88 -2, 88 -3))"}
  - {id: east, area: "POLYGON ((122 38, 123 38, 123 42, 122 42, 122 38))"}
  - {id: north-east, area: "POLYGON ((88 82, 92 82, 92 83, 88 83, 88 82))"}
  - {id: north-west, area: "POLYGON ((28 82, 32 82, 32 83, 28 83, 28 82))"}
  - {id: west, area: "POLYGON ((-3 38, -2 38, -2 42, -3 42, -3 38))"}
groups:
  - id: visitors
    area: "POLYGON ((0 0, 120 0, 120 80, 0 80, 0 0))"
    count: 10000
    start_delay: {lognormal: [20, 0.5], max: 90}
