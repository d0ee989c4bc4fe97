# Large runs hid the congestion of a narrow stair

- **Found by:** the tester of the output fixes (a model).
- **How it showed:** With cells of 4 m, a flight that held 6.7 persons/m² was reported with 3.88, and so without congestion. Before connectors were counted
  on their own surfaces, it had 4.45. That change lowered the congestion in 4 of 54 such layouts, and raised it in 5.
- **Cause:** A cell's walkable area counted as at least half the cell, which is 8 m² there.
- **Fix:** The minimum is 2 m² for every cell size. That flight now has 5.96, and the peaks of 48 layouts are at most 6.57. Two of the four layouts keep
  their lower congestion; which figures are right for them was not established.
- **Test:** `test_a_crowded_corridor_is_congested_in_a_run_of_any_size`. Two `DensitySummary` tests expected 48 persons on a stair of 6 m² to give 6 persons/m², and now expect 8.
