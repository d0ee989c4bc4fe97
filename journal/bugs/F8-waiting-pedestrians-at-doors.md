# F8: pedestrians who have not started block a limited door, and are counted repeatedly

**Open.** No fix has been built.

- **Found by** the connectors tester (a model).
- **Symptom.** Ten people with a `start_delay` within 1 m of a door triple the time of 300 others if the door has a `flow_limit`, even one that is never reached.
  Any door counts such a person each time that passers-by push it over the line: 308 for 300 agents.
- **Cause.** A pedestrian's grants and crossings are stored in `Entity::timer`, which holds its start time until then. Without a grant, a limited line is a wall,
  and without the bit of a crossing, the count has no hysteresis.
- **Options.** Letting such a pedestrian ignore the limit would exceed a limit that binds, unless the counter charges it afterwards; it can see the crossing from the
  position and the last step. The count needs one bit, and `kImpededFlag` is unused before the start.
- **Tests,** expected to fail: `KnownIssueTest.WaitingPedestriansDoNotBlockADoorWhoseLimitIsNotReached` and `KnownIssueTest.ADoorCountsWaitingPedestriansThatSwayOverItsLineOnce`.
