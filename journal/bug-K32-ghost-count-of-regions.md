# K32: the `ghost_count` of `throng regions` is an approximation (open)

- **Found by** the developers.
- **Cause.** The command counts agents within 3 m of a region's box. The exchange uses ranges that come from the world's connectors and
  lanes, but a stored tick is read without the world or the model, and its layout does not hold those ranges.
- **Attempt.** Two designs were examined, and neither was built. Storing the ranges adds three boxes to each region of each layout, on the
  commit path. Computing them makes `regions` need `world.bin` and the run's own model version, which formats.md says it does not. Neither
  gives the pedestrians on lanes, who depend on the previous tick. Both releases document the column as the agents within 3 m, and that
  count is exact. The `ghost_count` of `throng stats` comes from the exchange itself.
- **Tests.** `KnownIssueTest.APedestrianOnAnUnconnectedFloorIsNoGhost` and `KnownIssueTest.AVehicleTenMetresAlongALaneIsAGhost`.
