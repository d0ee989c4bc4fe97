# F10: cars circle for ever behind `via` restrictions

**Open.** No fix has been built.

- **Found by** the evacuation tester (a model), in 1 of about 600 random networks.
- **Symptom.** Three restrictions leave a route with two U-turns on a road of 36 m. Three cars leave by it. Of ten cars none does, and the run reaches its `duration`.
  The tester also saw cars on Monaco drive the same kilometre several times.
- **Cause.** A guess: both directions of the short road fill and form a blocked cycle, whose escape turns (`choose_escape_turn`) lead back into the restriction.
- **Test,** expected to fail: `KnownIssueTest.TenVehiclesLeaveByARouteWithUTurnsBehindViaRestrictions`. No test shows the case of Monaco.
