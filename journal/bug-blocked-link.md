# Vehicles queued behind a trapped one although another route was open (partly fixed)

- **Found by** the developers.
- **Symptom.** One vehicle was trapped at a one-way fork. Of 30 that started later and had an open bypass, 12 drove up behind it and were trapped too.
- **Cause.** The table showed a queue of one vehicle, whose estimated flow falls only by a quarter in each sample.
- **Fix.** The table marks a link whose first vehicle is immobile at the stop line, and routes avoid it wherever they can. The mark is not smoothed,
  and the other streets of its junction are not charged for it. All 30 now arrive.
- **Tests.** `RoadClosures.VehiclesAvoidALinkThatATrappedOneBlocks` and `ABlockageEndsWhenItsRoadOpens`.
- **Open.** Without another route, vehicles circle until the run's `duration`, and do not count as trapped:
  `KnownIssueTest.VehiclesWhoseOnlyRouteIsBlockedAreTrapped`.
