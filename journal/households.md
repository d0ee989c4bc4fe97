# Households at origins, counted as persons

## Problem

A district of 115,000 residents needed a script that wrote 1,311 vehicle flows, and its report added cars to people. A flow is a cohort, and cohorts have 16 bits, so that
way ends at 65,535 starting points. A study also needs each person to keep their ID and departure when a share or a zone changes.

## Choices

| Question | Chosen | Not chosen, on paper |
| --- | --- | --- |
| How an origin finds its next agent | A list of IDs in the world file: 4 bytes per agent, 75 MB for 30 million residents | Scanning the row's households for the next of its mode. That has no random access, which the count of overdue cars needs |
| How a car finds its home, for its detour allowance | Its ID gives the row and the household, and the household modulo the row's sites gives the site | A table by person (120 MB), or a field that the entity does not have |
| Passengers in tallies | Only persons beyond an agent's first | All persons. Earlier runs would then read differently, and every run would pay |
| Clearance | Count those outside the area, and subtract | Count those inside. Origins would then be tested every second, though they are always inside |
| `cumulative` | A table with its own probabilities | The 1,024 equal intervals of the other forms. 0.1% would leave while the curve is flat |
| A zone's start | Origins hold no due tick until the step of the start | Storing the delay, and adding the start on each test. The vector loop could no longer skip the origins of a late zone |
| `parking` | Cars brake for the entry, and one counter admits those within 5 m at a decision | Admitting them as they pass. A car can plan its arrival and reach it within one second, which the counter cannot foresee |

The sources with a `departure` use the same rows and the same search along walls, with one person per household. The generated metro kept its digests.

## What each change gains

Central Porto Alegre has 115,232 persons in 31,216 cars and on foot, at 3,042 car origins and 4,779 others. The machine was shared, at two to four times its cores, so the figures are
processor times, the first two of simultaneous runs. The wall times say nothing.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The reference run's tiles get the wide halo only at decisions (with the faster thin crowds of the same hour) | 14,000 ticks | 128 s | 101 s |
| Car origins are dormant until 3 s before a departure; none lies in a junction | 10,000 ticks | 55 s | 47 s |
| No origin in a junction | Longest displacement of a birth, which widens halos | 85 m | 32 m |
| The reference run starts its largest tiles first | Longest of 8 threads, from each tile's processor time, at 20,000 agents | 2.08 ms | 1.90 ms |
| Half as many tiles (not kept) | The same | 2.20 ms | 2.41 ms |
| Measuring each level once, to find the largest | Compiling 30 million residents in 100,000 rows | 93 s | 79 s |

With 1,000,000 rows that compile takes 137 s of processor time, and refusing more than 4,000,000 origins 97 s, since their number was known only after the search.
The search now counts them, stops at the limit, and begins with a random 32nd of the rows, whose estimate refuses a census that is a quarter over it. For 400,000 rows of 100 origins in an
open square, the refusal fell from 14.5 s of processor time to 1.5 s. The world's mesh is still compiled first, and the metro's case was not timed again.

## Failures

- `std::ranges::max_element` with a projection measured the metro's ground level again for each of its 661 levels: 13 s on one thread.
- Dormant origins first woke in the step of a decision. The test of the reach found them missing from the halo in the middle of a round. They now wake in the step before a decision, which ends every round.
  They also insert no car in their first decision, since no peer has listed the pedestrians near them by then.
- With an origin for every 50 m, a million small rows would get one origin per household, and 30 million residents would exceed the limit. A row now has at most one position for four households.
- A row named `Total` that also summed the coordinates doubled the population without a warning.
- A wrong guess: the zone nearer to the exit clears its cars first. On one saturated lane, the traffic from upstream starved its origins, and it cleared 9 s later despite an order 30 s earlier.
- The router for full parkings was a copy that shared its caches, which kept a reference to the copy's network. A process that started after one parking was full read freed memory once a second one filled. Fault injection on a cluster found it; no reference run could. The network now lives in the shared state.
