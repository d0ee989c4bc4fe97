# Stacked floors: 10 floors of 100 m by 100 m, 3 m apart, with 20,000 people on each.
levels:
  - {id: floor-0, elevation: 0, walkable: &floor "POLYGON ((0 0, 100 0, 100 100, 0 100, 0 0))"}
  - {id: floor-1, elevation: 3, walkable: *floor}
  - {id: floor-2, elevation: 6, walkable: *floor}
  - {id: floor-3, elevation: 9, walkable: *floor}
  - {id: floor-4, elevation: 12, walkable: *floor}
  - {id: floor-5, elevation: 15, walkable: *floor}
  - {id: floor-6, elevation: 18, walkable: *floor}
  - {id: floor-7, elevation: 21, walkable: *floor}
  - {id: floor-8, elevation: 24, walkable: *floor}
  - {id: floor-9, elevation: 27, walkable: *floor}
exits:
  - {id: exit-0, level: floor-0, area: &door "POLYGON ((99 45, 100 45, 100 55, 99 55, 99 45))"}
  - {id: exit-1, level: floor-1, area: *door}
  - {id: exit-2, level: floor-2, area: *door}
  - {id: exit-3, level: floor-3, area: *door}
  - {id: exit-4, level: floor-4, area: *door}
  - {id: exit-5, level: floor-5, area: *door}
  - {id: exit-6, level: floor-6, area: *door}
  - {id: exit-7, level: floor-7, area: *door}
  - {id: exit-8, level: floor-8, area: *door}
  - {id: exit-9, level: floor-9, area: *door}
groups:
  - {id: crowd-0, level: floor-0, area: *floor, count: 20000}
  - {id: crowd-1, level: floor-1, area: *floor, count: 20000}
  - {id: crowd-2, level: floor-2, area: *floor, count: 20000}
  - {id: crowd-3, level: floor-3, area: *floor, count: 20000}
  - {id: crowd-4, level: floor-4, area: *floor, count: 20000}
  - {id: crowd-5, level: floor-5, area: *floor, count: 20000}
  - {id: crowd-6, level: floor-6, area: *floor, count: 20000}
  - {id: crowd-7, level: floor-7, area: *floor, count: 20000}
  - {id: crowd-8, level: floor-8, area: *floor, count: 20000}
  - {id: crowd-9, level: floor-9, area: *floor, count: 20000}
