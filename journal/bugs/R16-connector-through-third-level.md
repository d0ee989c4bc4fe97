# R16, pedestrians: overlap where a connector passes through a third level (partly fixed)

- **Found by** the planner tester (a model), in imported maps.
- **Symptom.** People on an escalator from level -1 to 1 and people on the ground walked through each other, without a warning.
- **Cause.** A connector was cut only out of its own two levels.
- **Fix.** It is cut out of each level between them too.
- **Regression.** The second model tester (a model) showed that two connectors, each of which left a way, together cut a gallery in two.
  An opening is now tested against the floor without the earlier openings.
- **Fix in the import.** It shortens a change of floor until that clears the ways on the floors in between. The warnings in 120 random crops fell
  from 46 to 0. Two remain in a motorway extract, on ramps that have no room.
- **Tests.** `PassingConnector.*` and `OsmImportTest.AnEscalatorClearsAWayOnAFloorInBetween`.
- **Open.** Where the opening would block a way or cover another object, the plan contradicts itself. Cutting it would close a way that the plan has,
  which falsifies an evacuation more than the overlap does. The level stays whole there, with a warning:
  `KnownIssueTest.BodiesDoNotOverlapWhereAConnectorSpansAWay`.
- **Left to try.** Only refusing such plans, which would refuse imported maps that run today.
