# F6: a short lane drop is no bottleneck, and a single track with side streets has two lanes (fixed)

- **Found by** the evacuation tester (a model).
- **Symptom.** One lane passes at most 2,400 cars per hour. A lane of 15 m between roads of three lanes passed 4,660, and a single track with a
  side street every 50 m passed 3,860 in both directions together. So did any single track under 56 m, and two lanes before a fork passed three lanes of traffic.
- **Causes.** No street fits on a short road, so its ends become one junction, whose turns cut across it. Nothing counted its lanes. A single track under 56 m between
  two vertices was a passing place with two lanes, however many followed each other.
- **Fix.**
  - A movement merges into as many lanes as the narrowest road on its path has (`count_path_lanes`), which makes the junction a zipper.
  - Turns of different movements conflict if they use one lane of a road within the junction (`road_bottlenecks.cpp`).
  - The two directions of a passing place conflict at its vertices. One without a fork at either end is one junction.
  - The passing places of a longer track hold at least two cars. With one, 200 cars took 888 s on a bridge of 57 m, and take 369 s now.
- **Result.** 200 cars take 403 to 410 s through one lane of 3 to 250 m between three, and 365 to 447 s in both directions over a single track of 3 to 200 m.
- **Cost.** Where a map gives a road within a junction too few lanes, that road now limits the junction. Origins and destinations on a bridge under 56 m move to its ends.
- **Wrong turn.** The separation of turns from [F7](F7-junctions-halve-capacity.md) at first moved the two directions of a long single track apart, and so gave it two lanes.
- **Tests.** `CapacitySweep.ALaneDropOfAnyLengthPassesTheFlowOfOneLane`, `TheBranchesOfAForkShareTheLanesOfANarrowerRoadBeforeIt`, `ASingleTrackOfAnyLengthPassesTheFlowOfOneLane` and
  `ASingleTrackWithSideStreetsPassesTheFlowOfOneLane`.
- **Limit.** With side streets under 25 m apart, a single track is a chain of large junctions: 200 cars take 619 s at 20 m and 2,675 s at 10 m, for 396 s at 50 m.

## Regressions of the fix (fixed)

The tester of the fix (a model) found both on a bridge of 50 m, which had become one junction.

### A closed door trapped cars that had an open road

- **Symptom.** Cars that started on the bridge, 20 m before a closed door, were never born, although the road behind them was open.
- **Cause.** An origin in a junction took the first path to each street. That of the road behind it passed the door, made a U-turn, and passed it again. Any junction of several vertices had this fault.
- **Fix.** It takes the shortest path. A trip within one junction passes no stop line, so a bridge with both an origin and a destination stays a street.
- **Tests.** `ShortBottlenecks.AClosedDoorOnABridgeTrapsNoVehicleOnItsOwnSide` and `AClosedDoorStopsATripWithinABridge`.

### Fixed-time signals at its ends were refused

- **Symptom.** A file with a signal at each end, which release ea1c0f74 runs, got the error "is in the same junction". One signal was refused too, since it gave the far end no green.
- **Fix.** A bridge within 30 m of a fixed-time signal stays a street (`list_split_ways`). Its directions exclude each other at its vertices.
- **Test.** `ShortBottlenecks.EachEndOfABridgeCanHaveAFixedTimeSignal`.

### A fixed-time signal at a short bridge starved one direction

A later tester of the fix (a model) found it.

- **Symptom.** With 30 s of green for both directions and 30 s of red at a bridge of 50 m, cars stood for 270 s; with 10 s of green, for 615 s.
- **Cause.** The directions conflict at equal priority, and only an overdue head ends a platoon. The timeout of 90 s counted one phase, so a shorter phase never reached it.
- **Fix.** Among equal priorities at a fixed-time signal, the timeout counts the whole standstill (`Sequence::kOverdue`). The 270 s become 90 s.
  Between different priorities it still counts one phase, so a yielding turn does not precede the opposite stream after a long red.
- **Test.** `ShortBottlenecks.TheDirectionsOfABridgeAlternateAtAFixedTimeSignal`.
