# Densities beside an east-west wall were wrong by up to 40%

- **Found by:** the clients tester (a model).
- **How it showed:** Corridors of 1.1, 1.6 and 1.4 m had peaks of 5.0, 5.25 and 9.5 persons/m²; the positions gave 6.82, 6.56 and 6.79.
- **Cause:** A cell's walkable area was sampled along four lines, so its height came in steps of 0.5 m.
- **Fix:** `FloorArea` cuts each occupied cell into slabs at the ends of its edges, which is exact for levels. More scanlines would have cost a city
  ten times the memory for an error of 5%.
- **Test:** `FloorAreaTest.MeasuresEachCellOfPolygonsWithHoles`.
