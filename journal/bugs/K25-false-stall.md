# K25: a run that progressed ended as `stalled`

- **Found by** the developers ([stall-detection.md](../stall-detection.md)); the planner tester (a model) wrote a case.
- **Symptom.** Two people rode slow belts in opposite directions, and the run ended after 900 s.
- **Cause.** A pedestrian counted as advancing only above a tenth of its speed on a level, whatever its surface. The sum of the
  positions, the other sign of progress, was constant.
- **Fix.** The threshold is a tenth of the free speed on the pedestrian's surface.
- **Test.** `StallRule.RidersOfSlowOpposedBeltsMakeProgress`.

## Walkers who all have setbacks

- **Found by** the developers, who built a scenario for the first limit in [stall-detection.md](../stall-detection.md#limits).
- **Symptom.** Two slow people pushed past trapped ones in opposite directions, at 0.25 m/s, and the run ended as `stalled` after 900 s in 6 of 6 variants.
- **Cause.** Each had a setback in every window, so only the sum of the positions could show progress, and their steps cancelled in it.
- **Fix.** The third component of the sum also holds each agent's x and y, with weights from -1 to 1 that its ID determines. They now leave in all 6.
- **Cost.** One hash per active agent in every 20th tick. The stored tally keeps its format.
- **Test.** `StallRule.WalkersWhoPushPastTrappedPeopleInOppositeDirectionsMakeProgress`.
- **Remainder.** The weights of a few walkers can nearly cancel too, by chance; for two at that speed, in about 4% of the pairs of IDs (calculated).
