# R7: a closure that ended before a group started deleted its zones

- **Found by** the planner tester (a model).
- **Symptom.** A door closed for the first 30 s made a group that starts at 60 s skip its assembly zone: 78 s for 389 s.
- **Cause.** `RouteDecision::revise_route` skipped a zone without a route for good, also during pre-movement and for a trapped pedestrian.
- **Fix.** A trapped pedestrian keeps its first unreachable zone. An event returns one that has not started to the first skipped zone
  that the event makes reachable. A pedestrian that has started and can walk on still skips the zone, as documented.
- **Cost.** Those runs take longer, as they should. Every event revises the trapped pedestrians that have a pending zone.
- **Tests.** `Rerouting.AClosureThatEndsBeforeAGroupStartsKeepsItsZones` and `Rerouting.ATrappedGroupKeepsItsZones`.
