# W1: trapped people blocked the border of their zone

- **Found by** `RandomBuildings.*`, in 2 of 1,000 seeds; the planner tester (a model) had it as a lead.
- **Symptom.** With a `via` zone behind a passage and the exit closed, 40 of 48 runs ended as `stalled`, and the queue did not count as trapped. When the
  exit opened later, the last person left up to 76 s later than now.
- **Cause.** A pedestrian found that it had no exit on entering its zone, and stopped on the border. Those who gave way packed the others into a wall.
- **Fix.** It walks on to a position in the zone. One that has had to queue for a zone, and has no route to an open exit, walks on but counts as trapped.
- **Failed.** Letting compressed trapped people step apart every 2 s took over 20 minutes for 300 people, and still stalled in 6 of 48 runs.
- **Regression.** The second model tester (a model) showed that the run then ended once everybody had queued, with 114 of 150 through a door. A trapped
  pedestrian that walks to a zone now counts as active, and for the stall rule.
- **Cost.** A run whose zone cannot hold its trapped crowd ends only after the stall timeout, as it did before. 3 of 150 seeds need over 30 minutes, and none of 300 two hours.
- **Tests.** `TrappedCrowd.*`.
- **Inside the zone.** A tester (a model) showed that a run still ended while a trapped pedestrian walked to its position in its last zone, where it has
  `is_in_zone` but not `has_zone`. Either now makes a walker active (`TrappedCrowd.ReachesItsPositionsInItsZoneBeforeTheRunEnds`).
- **The zone of 0.5 m.** Its test allows 1,800 s, since the run ends by the stall timeout, with the right count of trapped people. No fix is left to try: only
  that timeout tells a queue that never advances from one behind a low `flow_limit`, and ending sooner caused the regression above.
