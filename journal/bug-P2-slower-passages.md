# P2: mixed counterflow in a bent passage, and a door before two narrow exits, became slower (open)

- **Found by** the model tester (a model). Everybody leaves in both cases. Times are means of 24 seeds.
- **Counterflow.** 20 against 50 people with radii of 0.15 to 0.25 m need 548 s in a bent passage of 0.9 m, and 390 s at 4fdbb1b.
  The cause is the priority period of 410 s in single file: with 102 s they need 368 s.
- **Attempts.** The short period once either of a pair is dominant gave 399 s, and once both are ranked 427 s. Both fail
  `Passages.OneStreamBacksOutOfALongSingleFile`. The first, restricted to widths over 0.62 m, gave 392 s, but 5 of 8 runs in 300 x 0.7 m
  then did not finish. None was kept.
- **Door.** 40 people who must use one of two limited exits of 0.4 m behind one limited door need 138 s, and 111 s at 4fdbb1b. Without the door, or without
  the second exit, the two builds agree. The compiler divides the door at the two exits, and each part has half of its limit. In a traced run, all 26
  permits on the other exit's border lapsed, as they should. That half passes people only if they detour through the other exit, and 18 times somebody lost unused permits.
- **Attempts.** Disabling the steering to a permitted limit, the permits of a shared side, or the passing beside an adjacent limit gave 133 to 138 s.
- **Tests.** `KnownIssueTest.CounterflowOfMixedBodiesClearsABentPassageInAMeanOfEightMinutes` and
  `KnownIssueTest.LimitedDoorPassesItsLimitToOneOfTwoNarrowExitsBehindIt`.
- **Left to try.** For the door, one pool for all of its parts, those for passers-by included; without these, it could pass 1.5 times its limit. That changes
  every door on an exit, and was not built. For the counterflow, nothing: a pedestrian cannot see whether its passage is long, so either period slows one kind.
