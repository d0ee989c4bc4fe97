# An empty stadium, 12 km from the town, that fills with 200,000 people in 30 s and empties again.
levels:
  - {id: town, elevation: 0, walkable: "POLYGON ((0 0, 200 0, 200 200, 0 200, 0 0))"}
  - {id: stadium, elevation: 0, walkable: "POLYGON ((12000 12000, 12300 12000, 12300 12300, 12000 12300, 12000 12000))"}
zones:
  - {id: market, level: town, area: &market "POLYGON ((10 10, 190 10, 190 190, 10 190, 10 10))"}
exits:
  - {id: town-gate, level: town, area: "POLYGON ((0 0, 1 0, 1 200, 0 200, 0 0))"}
  - {id: west-gates, level: stadium, area: "POLYGON ((12000 12000, 12001 12000, 12001 12300, 12000 12300, 12000 12000))"}
  - {id: east-gates, level: stadium, area: "POLYGON ((12299 12000, 12300 12000, 12300 12300, 12299 12300, 12299 12000))"}
groups:
  - {id: residents, level: town, area: *market, count: 20000, via: [{zone: market, until: 600}]}
sources:
  - {id: fans, level: stadium, area: "POLYGON ((12010 12010, 12290 12010, 12290 12290, 12010 12290, 12010 12010))", count: 200000, start: 10, end: 40}
