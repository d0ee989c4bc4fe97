# K32: the `ghost_count` of `throng regions` was not what the nodes exchange

- **Found by** the developers.
- **How it showed.** Unconnected floors less than 3 m apart had ghosts of each other, and vehicles further along a lane were missing.
- **Cause.** The command counted the agents within 3 m of a region's box. The exchange uses ranges that come from the world's connectors and lanes.
- **Fix.** The command loads the run's world, and routes the tick's agents through the nodes' `EntityRouter`.
- **Cost.** It builds the run's model, and downloads the world of a URL. With another model version, or without the world, it warns and prints the
  earlier count, so that the run stays readable.
- **Remainder.** Which pedestrians on lanes a node sends depends on the vehicles that each of its batches has read in the previous step. Batches are
  not stored, so the command assumes one per node, and moves the tick's vehicles back by their velocity. A vehicle that the step has removed is
  missing from that tick, and so are the ghosts near it: 0 instead of 64 in one tick of the last test below.
- **Second fix.** With the new vehicle rules, arrivals and births made that inference fail in two ordinary tests. The command now reads the previous tick, so
  only the assumption about batches remains.
- **Rejected.** Storing the ranges adds three boxes to each region of each layout, on the commit path.
- **Tests.** The suite `RegionPopulation` compares the counts with the nodes' decoded messages.
  `test_regions_counts_ghosts_with_the_world_and_lists_regions_without_it` runs the command.
  `RegionPopulation.GhostCountsIncludePedestriansNearAVehicleThatTheStepHasRemoved` covers the second fix.
  `KnownIssueTest.GhostCountsOnLanesAreExactIfANodeHasSeveralBatches` shows the remainder: 370 ghosts instead of 369 in one tick.
