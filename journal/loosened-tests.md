# Tests that were loosened after a failing run

Somebody who wrote none of these changes ran each strict case again. `KI.` is `KnownIssueTest`, whose tests are expected to fail.

| Commits | Strict case | Result | Verdict |
| --- | --- | --- | --- |
| 35f63c20 | Seed 5729 | Passes, but with other events than when it failed | Restored |
| 35f63c20 | An empty store gets the ID that a stopped node has taken | Not restored: the ID is now [derived from the first run](bugs/two-cluster-ids.md) | `DerivedClusterIdTest` has that case, and a `KI.` test the remainder. `SlowLinkTest` has the neighbour's quarantine |
| 0f9ac2dd, e7b39f7b | A link to a solver stays dead, and the run needs no recovery | Fails for most seeds, with 1 to 5 recoveries: the two nodes later become peers. The first form no longer makes any step search locally | `KI.ALastingDeadLinkToASolverCausesNoRecovery` |
| 20f07371 | A download during a recomputation | [Fixed](run-transfer.md), but the change of the error had no unit test | `RunTransfer.ALayoutThatARecomputationReplacesMakesTheSourceUnavailable` |
| 20f07371 | An uploaded record that does not decode is refused | Fails | `KI.AnUploadedRecordThatDoesNotDecodeIsRefused` |
| d793e7fa | The first map has all three zones | Passes 20 of 20 runs at a load of about 50 on 32 cores | Its cause, a node that overload delays, is unchanged, so the test with processes stays tolerant. `ZoneTest.EachOfThreeZonesOwnsRegionsOfTheFirstMap` requires three zones in the simulator |
| 907871b5 | The status is confirmed as soon as etcd's members are back | Not run: that is a race with the listing of the runs, for which the documents allow an unconfirmed status | The change left only a timeout of 120 s. `ClusterIdTest.TheStatusIsConfirmedWithinFiveSecondsOfALossOfTheStore` bounds it in simulated time |
| 706954a3 | Five etcd members join at once | `test_members_that_join_at_once_keep_running` passes 10 of 10 runs, five of them at a load of 125 | The hang took 40 recoveries on average, at a load of 150 to 220, so its fix stays unverified |
| 3d561714, a2067b89, d8f8ebe2 | Roundabout of two lanes and 30 m: first exit, 216 s; third exit, 673 s | Pass | Restored |
| the same | Second exit, 629 s; third exit, a mean of 577 s | Fail, with 439 and 779 s | `KI.ARoundaboutOfTwoLanesMatchesSumoAtEveryRotation` |
| 51ee34ca | Only cars 0 to 8 take the detour | Fails: cars 9 and 10 enter it 2 and 4 s after the road has reopened | `KI.NoVehicleEntersADetourTwoSecondsAfterTheRoadHasReopened` |
| 1a9df97d | No turn exceeds 170 m | Fails, with 312 m | `KI.NoTurnOfALongChainOfCloseNodesExceeds170Metres` |
| 6c36990e, 7a1f0523 | Seed 1117 has no overlap | Passes | Already in `VehicleProperties.ATurningVehicleTouchesNoneInTheBendOfALane` |
| 0af48bc0 | 20 trapped cars park at the eastbound kerb | Fails, and the test was wrong: four cars are born without a route, and stand at the kerb of the westbound lane | 20 cars again. Each must be at the kerb of its own direction, and only one that was born parked may face west |
| bb8c83bf, 8cca7847 | | Not run | Undone by 02739c21 and 26593d0b |
