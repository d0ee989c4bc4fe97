# K22: a vehicle was trapped although a way through its junction was open (partly fixed)

- **Found by** the developers; the planner tester (a model) wrote a case: six closed roads in a grid of 4 by 4 nodes that is one junction.
- **Cause.** Turns are compiled, and the compiler searched detours for at most 64 combinations of closed roads.
- **Fix.** Where that search is cut off, the compiler enumerates a path for each minimal set of roads, which covers every combination.
  Enumerating in the order of cost failed: loops that are faster than a U-turn gave 1,219 turns in that grid.
- **Cost.** Up to 500 more turns for each lane into such a junction.
- **Test.** `ShortRoads.AVehicleFindsTheOnlyWayThroughAJunction` leaves a random spanning tree open; 100 seeds passed.
- **Open.** The number of paths grows exponentially, so a larger junction keeps the old search:
  `KnownIssueTest.AVehicleFindsTheOnlyWayThroughAVeryLargeJunction`. A complete fix needs turns that are built when a road closes.
