# An open door across a road slowed vehicles

**Fixed** by the [network of continuous lanes](../road-network.md). A door is an offset on a street, and `add_door_stops` is gone.

- **Found by** the model tester (a model), as a regression of the fix for [closed doors](vehicles-pass-closed-door.md).
- **Symptom.** With an open door 5 m after their origin, 200 cars on three lanes took 320 s instead of 124 s. In the middle of a street of 72 m with six lanes,
  a door made a grid take 4.5 times as long; 18 m before an exit, twice as long.
- **Cause.** Each door cut its street, and short streets have less capacity ([R9](R9-short-roads.md)). A fork can close any door, so those without events count too.
- **First fix.** A door within 30 m of a node closed the connections of that node instead. Vehicles then waited beyond the door, and other doors still cut their streets.
- **Fix.** The network is compiled without the doors. `add_door_stops` adds an approach link and a U-turn for each lane, to which nothing leads, and `DoorClosures`
  redirects the turns and arrivals to them while the door is closed. They have the offsets of the whole link, so no vehicle moves when it changes links.
  A door near the start of a link closes the turns into it.
- **Faults of the first drafts,** which random networks showed:
  - A U-turn ended ahead of an admitted vehicle, or relied on room that a vehicle in the next junction still held. Both were deadlocks.
  - A queue that stood across the closed door took room that was promised before it.
  - An approach link under 7.5 m took no births, and the run did not end.
  - A U-turn entered a narrow section that held pedestrians: 16 of 400 strips needed the last resort. Now 3 do, and 4 did with the cut.
- **Measured** on 1,480 random grids with one to three doors anywhere, many beside an origin or a destination:

  | | a0674b6 | now |
  | --- | --- | --- |
  | open doors leave all trajectories as without doors | 215 | 990 |
  | open doors make the run over 10% longer | 88 | 37 |
  | the largest such ratio | 1.69 | 1.59 |
  | with doors that stay closed: crossings of a closed door | 5,146 | 1,802 |
  | the same: runs that reach their `duration` ([blocked-link](blocked-link.md)) | 14 | 12 |
  | with doors that reopen: runs that do not finish | 0 | 0 |

- **Cost.** Vehicles within 7.5 to 14 m of a closing door pass it, and so do as many as those admitted behind them need for room. The roads are compiled once more
  for each round of doors that have no room for a stop. Each distinct set of closed road doors copies the network's links and turns: its tester (a model) measured
  1,158 MB instead of 461 MB for the roads of the 30 million city with 50 such closures.
- **Open.** These doors still use the cut or the first fix: one in a junction (also a point of lane changes, and the shared part of a single track), within about 4 m of one on a two-way street,
  within about 30 m of another door, or with a destination before it where there is no room for a stop. They would need U-turns within a junction.
  Many such doors compile slowly: 101 across one road of three lanes, 34 m apart, took 65 s. The cause was not profiled.
- **Tests.** `RoadDoors.*`, `VehicleProperties.*Gate*` and `LaterEvents.NewModelsRepeatTheStepsOfARoadWithAnAlternatingGate`.
  Expected to fail: `KnownIssueTest.TwoOpenDoorsOnAShortStreetDoNotSlowVehicles`.
