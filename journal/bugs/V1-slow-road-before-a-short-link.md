# V1: a slow road before a short link cost 30% of a street's capacity

**Fixed** by the [network of continuous lanes](../road-network.md). A change of the speed limit is an offset on a street.

- **Found by** the model tester (a model). It was a regression of the fix of [R9](R9-short-roads.md).
- **Symptom.** 200 cars took 528 s for 379 s on a street with 22 m at 8.3 m/s before 30 m at 13.9 m/s.
- **Cause.** `list_limiting_links` made the slow link a part of the junction, and rated the slots of the next link at that link's speed limit.
  Vehicles hold them while they drive the slow part.
- **Fix.** The lowest limit on the way rates them: 382 s. With 5.5 or 2.8 m/s, the street takes 7 to 8% longer than before the fix of R9.
- **Test.** `ShortRoads.AShortRoadBehindASlowOneKeepsItsCapacity`.
