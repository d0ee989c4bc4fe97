# People on a stair were added to the density of the floor under it

- **Found by:** the clients tester (a model).
- **How it showed:** A report showed congestion where neither the stair nor the floor under it was congested.
- **Cause:** Both count in the layer of the nearest elevation, and the cell's walkable area counted the overlap once.
- **Fix:** A density record marks the cells of pedestrians between two elevations. Where a connector and a floor overlap, the report measures each on
  its own area. Earlier releases ignore the mark, and their runs keep their figures.
- **Test:** `test_people_on_a_stair_do_not_congest_the_floor_under_it`.
- **Rejected:** Counting the overlap's area twice needs no new data, but halves the density of a crowded stair over an empty floor.
- **Tester's check:** The first fix also split the cell at a stair's foot, where the catalog's level is uncut, and so hid queues. Only the part of a
  connector over 2 m from the floor overlaps it (`test_people_beside_each_other_at_the_foot_of_a_stair_count_together`).
