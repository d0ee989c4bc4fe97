# F7: a junction after a merge, or a ramp at some angles, halves the capacity (fixed)

- **Found by** the evacuation tester (a model).
- **Symptom.** The times are for 100 cars per lane, over sweeps of 15 to 25 lengths or angles.

  | Layout | Before | After | Cause |
  | --- | --- | --- | --- |
  | A side street 3 to 250 m after a zipper | 398 to 839 s | 398 to 429 s | 1, 2 |
  | An on-ramp with its own lane, at 2 to 50 degrees | 175 to 355 s | 175 s | 3 |
  | The same as an off-ramp | 180 to 330 s | 180 s | 3 |
  | Two streets that keep their lanes, at 2 to 100 degrees | 192 to 394 s | 192 to 193 s | 3 |
  | A street that splits at a median within 2 to 50 m | 193 to 375 s | 193 s | 3 |
  | A road of two lanes that bends by up to 110 degrees at a side street | 193 to 398 s | 193 to 230 s | 4 |
  | Side streets every 10 to 40 m | 182 to 322 s | 182 to 224 s | 5 |

- **Causes and fixes.**
  1. A zipper before a lane shorter than its request distance gave no gap credit, so its queues took turns from rest. The credit now continues along the vehicle's path.
  2. The room of a short lane limited the grants of the zipper. Without crossing streams, such a turn needs no room (`Turn::is_room_exempt`).
  3. The lanes of each road are centred on its line, so turns that need not cross bent into each other. A relaxation moves them apart (`road_turn_separation.cpp`), and the
     swept bodies decide whether its result is kept.
  4. From 45 degrees on, the side street was the straightest movement, and the major road kept one lane. The movement that keeps the road's priority now gets the lanes.
  5. A car claimed a street for one car until it was near the next junction. It now requests that junction at once (`Turn::is_requested_early`), within the range that the junction already read.
- **Wrong guesses.** The first entry blamed the room for all of the first row, and the curves for the bend. The constant 644 s from 22 to 55 m was cause 1.
- **Failed attempts.**

  | Attempt | Result |
  | --- | --- |
  | Early requests in place of the exemption | 520 to 645 s at some lengths |
  | Early requests on all streets under 35 m | A roundabout of 30 m and two lanes took 1,063 s for 641 s |
  | The exemption for every zipper with a turn over 25 m | A motorway ramp took 1,131 s for 1,071 s |
  | An exempt grant frees its room on the lane before, like any other | The junction before admitted cars that then stood in it. One of 100 random districts took 5,332 s for 1,092 s |

- **Cost.** Each of the two flags takes an unused byte of `Turn`, so earlier world files open, and keep their junctions. Porto Alegre with 30,000 cars needs the same CPU time, and its times
  for 50% and 95% change by about 1%. Its last car leaves after 2,820 to 2,900 s instead of 2,570 to 2,640 s, at the south-western exits. The third regression below fixes that.
- **Tests.** `CapacitySweep.*` and `ShortRoads.ADenseGridIsNoSlowerThanOneWithLongerStreets`.
- **Open,** with tests that are expected to fail.
  - A fork 14 m or more after a drop from three lanes to two takes 1.5 to 1.7 times as long as a nearer one, since drivers choose a lane only for the next junction:
    `KnownIssueTest.AForkShortlyAfterADropToTwoLanesKeepsItsCapacity`.
  - A grid of signals with blocks of 25 m takes 2.8 times as long as with 45 m: `AGridOfSignalsIsNoSlowerWithShortStreets`.

## Regressions of the fix (fixed)

The tester of the fix (a model) found the first three, and a later one the fourth.

### A queue at a lane drop deadlocked a junction

- **Symptom.** 12 of about 6,000 random networks stalled for good, among them plain grids.
- **Cause.** A queue with exempt grants stood in a junction, and obstructed an overdue head. The other heads yielded to that one, although the queue waited for them.
  No blocked cycle has an edge for yielding, so nobody escaped or parked.
- **Fix.** Nobody yields to a head that a vehicle has obstructed for 10 s without moving (`is_standing_obstacle`). That vehicle holds a conflict, or is the last of the next lane and behind the head;
  the last section changes both cases.
  An edge for the yielding was not added, since it would resolve the cycle only by an escape or by parking.
- **Test.** `ShortBottlenecks.NoHeadYieldsToOneThatAStandingQueueObstructs`.

### A short second lane cut the capacity to 700 cars per hour

- **Symptom.** With a second lane for 19 m before a street under 75 m, 100 cars took 512 s instead of 228 s.
- **Cause.** A car with an exempt grant keeps its room on the lane before, which held one car.
- **Fix.** A zipper is exempt only if each merging lane holds three cars (`has_long_approaches`). For widenings of 12 to 50 m at three speeds, no time is more than 4 s above that before F7's fix.
- **Cost.** A zipper with a shorter approach needs room after it, as it did before that fix.
- **Test.** `CapacitySweep.AShortWideningBeforeAShortStreetKeepsTheFlowOfOneLane`.

### Porto Alegre's last cars were late

- **Symptom.** With 20,000 cars, the last left after 2,407 s instead of 2,017 s. 300 cars took 652 s instead of 520 s through one pair of signals.
- **Cause.** A street for one car before an actuated signal limited each lane, as in cause 5. In the run of 300 cars before the fix, some took a detour around it.
- **Fix.** A protected turn of an actuated signal is requested early too, and the signal's owner evaluates its junction for such a request. The two runs take 1,977 s and 263 s.
- **Test.** `CapacitySweep.StreetsForOneCarBetweenActuatedSignalsPassMostOfTheFlow`.
- **Limit.** A fixed-time signal gets no early request, since a car could then pass it long after its green.

### A merge starved behind a slow queue

- **Symptom.** 40 m before a signal with 10 s of green, the cars of one road stood until the other road was empty: 700 s behind 100 cars, instead of 70 s.
- **Cause.** The fix of the deadlock above. The last entry of the next lane stood behind the overdue head, so after 10 s nobody yielded to that head. The entry's followers got exempt grants,
  and became the next obstacle.
- **Fix.** Heads for the same lane keep yielding, since they could only queue behind the obstacle, and `find_blocking_lane` has an edge for them. Crossing heads yield neither to the obstructed head
  nor to those that yield to it (`Head::has_standing_leader`).
- **The same fault at a crossing.** Random merges showed it with only that fix: two queues took turns holding the conflicts of a far-side turn, which stood for 975 s instead of 95 s.
  A holder's timeout is now 90 s (`kHolderTimeoutSeconds`), which exceeds a usual red. A longer red can still show it.
- **Cost.** The rare deadlock above lasts 90 s instead of 10 s: one of its networks takes 513 s instead of 437 s.
- **Tests.** `ShortBottlenecks.BothQueuesOfAMergeAdvanceBeforeAShortGreen` and `AFarSideTurnCrossesTwoQueuesBeforeAShortGreen`.
- **Open.** With exempt grants, the lanes alternate in groups of seven or more cars before a very slow bottleneck. With 3 s of green in 18 s, a car stands for 250 s; in release ea1c0f74, for 50 s.
  With 2 s in 62 s, 1,360 s and 240 s. The total time is the same. No fix was tried. `KnownIssueTest.TheLanesOfAZipperInterleaveBeforeAVeryShortGreen` is expected to fail.
