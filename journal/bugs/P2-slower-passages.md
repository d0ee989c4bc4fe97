# P2: mixed counterflow in a bent passage, and a door before two narrow exits, became slower (partly fixed)

- **Found by** the model tester (a model). Everybody leaves in both cases. Times are means of 24 seeds.
- **Counterflow.** 20 against 50 people with radii of 0.15 to 0.25 m need 548 s in a bent passage of 0.9 m, and 390 s at 4fdbb1b.
  The cause is the priority period of 410 s in single file: with 102 s they need 368 s.
- **Attempts.** The short period once either of a pair is dominant gave 399 s, and once both are ranked 427 s. Both fail
  `Passages.OneStreamBacksOutOfALongSingleFile`. The first, restricted to widths over 0.62 m, gave 392 s, but 5 of 8 runs in 300 x 0.7 m
  then did not finish. None was kept.
- **Door (fixed).** 40 people who must use one of two limited exits of 0.4 m behind one limited door needed 144 s, and 111 s at 4fdbb1b; the door's limit alone
  takes 100 s. The door's half on one exit continues the other exit, so the two were marked as adjacent limits. The holder of an exit's permit therefore came last
  for the door's, and each permit went to somebody who lacked the other.
- **Fix.** The compiler also marks the adjacent limits that are in series, and their permits do not lower a rank. The case takes 106 s. Of 1,400 random doors
  before two exits (six seeds each), 94 became over 10% faster, and none of those over 10% slower. In other plans of a review tester (a model), 14 of 1,057 that changed were
  over 10% slower, and 135 over 10% faster (three seeds each); over 12 more seeds, two took 14% longer. Of 210 random curved plans, 8 changed.
- **Failed attempts.** Disabling the steering to a permitted limit, the permits of a shared side, or the passing beside an adjacent limit gave 133 to 138 s.
  One pool for all parts of the door gave 128 to 191 s ([door-exceeds-limit](door-exceeds-limit.md)). Not marking such limits as adjacent gave 107 s,
  but 3 of the 1,400 took up to 60% longer: without the steering, people stalled in a door close to the back wall.
- **Tests.** `AdjacentLimits.LimitedDoorPassesItsLimitToOneOfTwoNarrowExitsBehindIt` and `KnownIssueTest.CounterflowOfMixedBodiesClearsABentPassageInAMeanOfEightMinutes`.
- **Left to try.** Nothing: a pedestrian cannot see whether its passage is long, so either period slows one kind.
