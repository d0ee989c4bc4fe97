# Large runs can hide the congestion of a narrow stair (open)

- **Found by:** the tester of the output fixes (a model).
- **How it showed:** With cells of 4 m, a flight that held 6.7 persons/m² was reported with 3.88, and so without congestion. Before connectors were counted
  on their own surfaces, it had 4.45. That change lowered the congestion in 4 of 54 such layouts, and raised it in 5.
- **Cause:** A cell's walkable area counts as at least half the cell, which is 8 m² there. Whether that explains all four layouts was not checked.
- **Fix:** None was attempted. A minimum of 2 m² for every cell size is left to try.
- **Test:** `test_a_crowded_corridor_is_congested_in_a_run_of_any_size`, which is expected to fail.
