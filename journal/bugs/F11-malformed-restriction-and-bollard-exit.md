# F11: one restriction failed an import, and an exit at a bollard did not compile

- **Found by** the connectors tester (a model), with random maps.
- **Symptom.** A turn restriction that lists its `via` way twice failed the whole import. Where two ways end in one bollard on the outline, the import succeeded, and
  no agent could enter that exit.
- **Causes.** `complete_path` followed the repeated way there and back, which the compiler refuses. `make_exit_area` cut the exit to 5 cm at a barrier that stops
  only cars. A single way has a cap beyond its end, which gives such an exit its room; two ways have none.
- **Fix.** The restriction is left out, with a line in the summary. An exit at a barrier for cars is at least 0.45 m deep; the road ends 6 m before the barrier anyway.
- **Cost.** None.
- **Tests.** `OsmRoadRulesTest.ARestrictionThatRepeatsAViaWayIsLeftOut` and `OsmBoundaryTest.PedestriansEnterAnExitAtABollardThatEndsTwoWays`.
