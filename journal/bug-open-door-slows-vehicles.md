# An open door across a road slowed vehicles (partly fixed)

- **Found by** the model tester (a model), as a regression of the fix for [closed doors](bug-vehicles-pass-closed-door.md).
- **Symptom.** With an open door 5 m after their origin, 200 cars on three lanes took 320 s instead of 124 s.
- **Cause.** Each door cut its street, and short streets have less capacity ([R9](bug-R9-short-roads.md)). A fork can close any door, so those without events count too.
- **Fix.** A door within 30 m of a node cuts nothing, and closes the connections between its street and that node. Near a dead end with origins, its street is the whole 30 m.
  The 200 cars take 124 s.
- **Cost.** Vehicles can wait up to 30 m beyond such a door, and those between it and the node when it closes are stopped too.
  None waits between a node and a door behind it: as at a closed road, trapped vehicles wait before the node, and can block others (30 of 76 left one network, not 68).
- **Open.** Other doors still cut their streets. In the middle of a street of 72 m with six lanes, one made a grid take 4.5 times as long; 18 m before an exit, twice as long.
  A larger distance would move closures too far. The fix needs closures within a link.
- **Tests.** `RoadDoors.ADoorNearAnOriginActsOnlyWhileClosed` and `RoadDoors.ADoorNearAJunctionActsOnlyWhileClosed`. Expected to fail:
  `KnownIssueTest.AnOpenDoorInTheMiddleOfAShortStreetDoesNotSlowVehicles` and `KnownIssueTest.VehiclesWaitBeforeAClosedDoorNearAJunction`.
