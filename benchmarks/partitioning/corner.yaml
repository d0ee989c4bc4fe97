# A hot spot on the corner that all four children of the root cell share.
levels:
  - {id: square, elevation: 0, walkable: "POLYGON ((0 0, 1040 0, 1040 1040, 0 1040, 0 0))"}
exits:
  - {id: center, area: "POLYGON ((519 519, 529 519, 529 529, 519 529, 519 519))"}
groups:
  - {id: crowd, area: "POLYGON ((374 374, 674 374, 674 674, 374 674, 374 374))", count: 200000}
