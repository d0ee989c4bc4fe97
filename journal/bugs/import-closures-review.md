# The closure fixes sealed a stadium and opened fences at posts

- **Found by:** the clients tester (a model), in a review of the fixes for R10 and for rings outside their shell.
- **Symptom:** A stadium with two private entrances had no gate, and an exit inside its wall. `barrier=fence_post` made a gap. People
  crossed 3 m of `highway=construction`. A staggered crossing of a `foot=use_sidepath` road was cut. Cars were omitted without a note. A
  wall along the outside of an outline was refused. A CSV row with hexadecimal WKB was dropped.
- **Cause:** Closed entrances counted as mapped gates. Every passable barrier counted as a gate. Only known kinds of way could be closed,
  and every road without pedestrians was. Every ring outside its shell was an error. Only cells that resemble WKT reached the parser.
- **Fix:** A stadium without an open entrance gets assumed gates. Only gates, stiles and the like open a fence. Ways under construction or
  proposed are closed, and roads with a side path may be crossed. The summary names the cars. In a level, a ring of up to 1 m gets a warning. WKB in the column of WKT is an error.
- **Cost:** Nothing.
- **Test:** `OsmClosuresTest.LockedEntranceOfAStadiumIsNoGate`, `GateOpensAFenceWithoutAWay` and
  `ConstructionSeparatesWaysButAStaggeredCrossingDoesNot`; `OsmValidityTest.SummaryNamesCarsWithoutARoute`;
  `ScenarioTest.AcceptsAWallAlongTheOutsideOfTheShell` and `RefusesGeometryThatWouldBeMisread`.
- **Second tester's check:** A proposed way through a gate kept it shut. Proposed ways do not exist yet, so they are ignored again.
