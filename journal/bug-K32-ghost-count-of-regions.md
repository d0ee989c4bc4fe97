# K32: the `ghost_count` of `throng regions` is an approximation (open)

- **Found by** the developers.
- **Cause.** The command counts agents within 3 m of a region's box. The exchange uses ranges that come from the world's connectors and
  lanes, but a stored tick is read without the world or the model, and its layout does not hold those ranges.
- **Attempt.** None. A fix must store the ranges or the counts of each region. The `ghost_count` of `throng stats` comes from the exchange itself.
- **Tests.** `KnownIssueTest.APedestrianOnAnUnconnectedFloorIsNoGhost` and `KnownIssueTest.AVehicleTenMetresAlongALaneIsAGhost`.
