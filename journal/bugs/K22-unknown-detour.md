# K22: a vehicle was trapped although a way through its junction was open

- **Found by** the developers; the planner tester (a model) wrote a case: six closed roads in a grid of 4 by 4 nodes that is one junction.
- **Cause.** Turns are compiled, and the compiler searched detours for at most 64 combinations of closed roads.
- **Fix.** Where that search is cut off, the compiler enumerates a path for each minimal set of roads, which covers every combination.
  Enumerating in the order of cost failed: loops that are faster than a U-turn gave 1,219 turns in that grid.
- **Cost.** Up to 500 more turns for each lane into such a junction.
- **Test.** `LargeJunctions.AVehicleFindsTheOnlyWayThroughAJunction` leaves a random spanning tree open; 100 seeds passed.
- **Larger junctions.** The number of paths grows exponentially. Beyond the bound, the world file holds the junction's graph, and `RoadDetours`
  builds the missing turns of each closure state when the model is built. A vehicle stores the index of its turn, so they are numbered in the order
  of the states' first ticks, and a link lists only those of the current state. A fork therefore equals its parent up to its tick.
  Compiling the detours of the scenario's events would have missed the closures of forks.
- **Result.** Of 80 random grids of 5 by 5 to 7 by 7 nodes, 75 ended with vehicles left before, and none does now. A state with such a detour holds a copy of the links.
- **Tests.** `LargeJunctions.*`; 60 seeds passed.
