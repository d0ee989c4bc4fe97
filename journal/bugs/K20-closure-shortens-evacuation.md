# K20: closing a way can shorten an evacuation (open)

- **Found by** the developers, with `benchmarks/road_closure_sweep.py` and `benchmarks/route_choice_sweep.py`.
- **Cause.** Everybody minimizes their own time, which includes Braess's paradox ([vehicle-routes.md](../vehicle-routes.md) has the variants tried).
- **Attempts.** A queue that lasts delays more vehicles, so a price that accumulates over the tables should approach the cost to all. It was
  tried on 13 networks with a ratio of 1.1 or more, and on 16 others. With a memory of 40 s the worst ratio rose from 1.20 to 1.34, and the others
  took 4% longer; with 160 s, to 1.85 and 10%; with three times that price, to 2.07 and 13%. The [prediction of K21](K21-route-oscillation.md)
  leaves the sweep as it was. Nothing was kept. A fix needs another objective for the route choice, which knows the vehicles that are yet to start.
- **Pedestrians.** In 100 layouts, no closure shortens the last person's time by 10%, and one shortens that of 95% (ratio 1.12), because no toll foresees a queue.
  Counting each walker also at its second passage made that worse: 5 and 4 layouts above 1.1, up to 1.33, and all took 6% longer. Doing so only within 4 m of
  the first passage gave 5 and 3, and 1.4%. Nothing was kept. Layout 1077 showed it until the fixes of [F1](F1-slow-walkers-oscillate.md); layout 1052 (ratio 1.13) is expected to fail in the file below.
- **Test.** `tests/known_issues/test_route_choice.py` runs network 20 (537 s, and 463 s with one road closed), and is expected to fail. Network 225, which showed it first, now passes.
