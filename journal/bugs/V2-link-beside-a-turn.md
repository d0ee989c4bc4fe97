# V2: a link beside a turn made a street up to four times as slow

**Fixed** by the [network of continuous lanes](../road-network.md). Links and their absorption are gone.

- **Found by** the model tester (a model). The fix of [R9](R9-short-roads.md) made it more frequent.
- **Symptom.** 200 cars took 512 s for 237 s when the two-lane arm of a fork had a vertex after 30 m. Behind a merge, 100 cars took 749 s for 180 s.
- **Cause.** The lanes of a street differ in length behind a corner, so only one of two links became a part of the junction, or only one lane had a link.
  Vehicles on the long turn were admitted before those ahead of them on the link, and a junction serves in the order of admission.
- **Fix.** `list_limiting_links` takes all parallel links or none, and a link beside a turn is limiting: 239 s and 154 s. Keeping both links gave 307 s and 180 s.
- **Tests.** `ShortRoads.AShortRoadOfTwoLanesBehindAForkKeepsItsCapacity` and `ShortRoads.ParallelLinksOfUnequalLengthBehindAMergeKeepMostOfItsCapacity`.
- **Other networks** that became slower are in [V3](V3-slower-networks.md).
