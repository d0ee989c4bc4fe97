# A long thin crowd: 200,000 people on an oblique bridge, 10 km by 10 m.
levels:
  - {id: deck, elevation: 0, walkable: &deck "POLYGON ((0 0, 8000 6000, 7994 6008, -6 8, 0 0))"}
exits:
  - {id: far-end, area: "POLYGON ((7996 5997, 8000 6000, 7994 6008, 7990 6005, 7996 5997))"}
groups:
  - {id: walkers, area: *deck, count: 200000}
