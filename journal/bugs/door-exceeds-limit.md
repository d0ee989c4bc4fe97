# A door on an exit passed more than its limit to groups with different exits (fixed)

[One admission rule](../admission.md) replaced the shares below by one bucket. Test: `Admission.DoorAnywhereInAnExit*`.

- **Found by:** a developer (a model), in random plans for [P2](P2-slower-passages.md). A review tester (a model) measured its extent.
- **How it showed:** A limited door before two exits passed up to 1.9 times its limit if groups had to use different exits, so the evacuation time was too short.
  The fix of P2 made that more frequent, since lost permits had hidden some of it. A door on one exit, through which half of the people walked on, passed 1.5 times its limit.
- **Cause:** A part of a door in an exit issued its whole limit twice: on the border to those who leave there, and on its line to all others.
- **Fix:** Each of the two uses only the share of its own people among those who wait near the permit. The others weigh 1.25, since each kind gathers at its own
  points; unweighted, a door still passed up to 1.09 times its limit. Of 172 random plans with different exits (three seeds each), 25 exceeded 1.05, up to 1.67; now the maximum is 1.01.
  The times and flows of 265 plans in which all have the same exits are unchanged.
- **Second fix:** Its tester (a model) showed that a queue behind a wall counted too, which lowered a door's flow to 0.79 of its limit. Only those with a clear line to
  the permit now count: `AdjacentLimits.QueueBehindAWallDoesNotLowerTheFlowOfADoorOnAnExit`.
- **Third fix:** That test of the line covered only those of the other kind. The next tester (a model) showed that the same queue then raised the flow to 1.26 times
  the limit. With both kinds tested, its 43 plans reach at most 1.07: `test_a_queue_behind_a_wall_does_not_raise_the_flow_of_a_door_on_an_exit`.
- **Open:** With groups that have different exits, the last cluster tester (a model) measured, before the second fix, bursts of up to 7.7 persons per metre, and mean flows down to 0.71 of the limit.
  The tester of the second fix measured 1.3 times the limit at the end of a ramp, and 0.59 at adjacent doors of 1 m, which had passed 0.60 to 0.90 before these fixes.
- **Open:** A door at the far edge of an exit 1 to 1.5 m deep passes up to 1.6 times its limit, because neither permit point sees the other's queue, and the ghost
  range bounds that view: `KnownIssueTest.DoorAtTheFarEdgeOfADeepExitKeepsItsLimitIfOneGroupWalksThroughThatExit`.
- **Cost:** Some permits lapse. The changed plans take 3% longer on average than their former excess explains; 20 of 172 over 10%, and the worst 29%. A dense stream that
  passes along a limited door on an exit lowers that door's flow by up to 7%.
- **Failed attempts:** One pool for all parts holds the limit, but loses permits. With the segments of passers-by in it, a single group took 10 to 27% longer on average.
  With the border's permits open to everybody, 16 of 239 single groups took over 10% longer, up to 39%; with the line's permits, 36. Counting only those who head across
  the segment left 1.23 times the limit. Counting the holders of permits too cost up to 40%.
- **Tests:** `AdjacentLimits.DoorBeforeTwo*` and `AdjacentLimits.DoorOnAnExitKeepsItsLimitIfOneGroupWalksThroughThatExit`.
