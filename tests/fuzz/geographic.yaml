crs: EPSG:4326
levels:
  - id: a
    elevation: 0
    walkable: {type: FeatureCollection, features: [{type: Feature, geometry: {type: Polygon, coordinates: [[[7, 43], [7.001, 43], [7.001, 43.001], [7, 43.001], [7, 43]]]}}]}
exits:
  - {id: e, level: a, area: "MULTIPOLYGON Z (((7 43 0, 7.0001 43 0, 7.0001 43.0001 0, 7 43 0)))"}
groups:
  - &first {id: g, level: a, positions: [[7.0005, 43.0005]], start_delay: {lognormal: [5, 1], min: 0, max: 9}}
  - {<<: *first, id: h, positions: [[7.0006, 43.0005]]}
