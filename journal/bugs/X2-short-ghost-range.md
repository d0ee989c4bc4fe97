# X2: two vehicle rules read beyond the ghost range

- **Found by** the determinism tester (a model): the first case with a script, the second as a lead.
- **Symptom.** Digests depended on the partition and on `--threads` when every road was shorter than a link.
- **Cause.** `VehicleRules::get_pedestrian_range_mm` was capped by the range between vehicles, about 10.5 m in such a world, but a
  retreat acts over 20 m. Second, a vehicle stays the leader of its link for 7.5 m into the next junction. The ranges covered that
  distance horizontally only, so with levels over 50 m apart the leader was out of range.
- **Fix.** The cap is gone, and `compute_vehicle_ranges` adds the elevations of such leaders.
- **Cost.** More ghosts in those two kinds of world.
- **Tests.** `VehicleRanges.ARetreatIsWithinRangeInAWorldWithoutLinks` and `VehicleRanges.LeadersOnOtherLevelsAreWithinRange` step
  each entity with only what its range allows. Both fail without the fix.
