# K25: a run that progressed ended as `stalled` (partly fixed)

- **Found by** the developers ([stall-detection.md](../stall-detection.md)); the planner tester (a model) wrote a case.
- **Symptom.** Two people rode slow belts in opposite directions, and the run ended after 900 s.
- **Cause.** A pedestrian counted as advancing only above a tenth of its speed on a level, whatever its surface. The sum of the
  positions, the other sign of progress, was constant.
- **Fix.** The threshold is a tenth of the free speed on the pedestrian's surface.
- **Test.** `StallRule.RidersOfSlowOpposedBeltsMakeProgress`.
- **Open.** The two limits in [stall-detection.md](../stall-detection.md#limits) remain. No scenario that shows either is known, so they
  have no test. Both need a measure of progress per pedestrian, for which the entity has no free bits.
- **Left to try.** Nothing, until a scenario shows one of them: a change could not be told from the present rule.
