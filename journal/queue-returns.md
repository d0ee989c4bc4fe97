# Routes that lead back to the queue

## Problem

A third of a queue walked away from its only exit, round a dividing wall and back. Beside one of four gates, 251 of 2,000 left and returned twice or more.
`QueueReturnTest` showed that this is the rule on any layout with a loop. Of 9,600 pedestrians in 24 random layouts with one exit, 1,136 informed
and 1,965 uninformed ones retreated by over 15 m. With several exits, 57, 261 and 395 made three or more U-turns, at uninformed shares of 0, 0.5 and 1.

## Causes, and what each change gained

The counts are those of the same 24 layouts, each row on top of the earlier ones.

| Cause | Change | Result |
| --- | --- | --- |
| The graph has no leg between the anchors of one gate, so the cost beyond a gate hid a U-turn. A queue that reaches back over a cross-section counted as two, and the way round the block skipped one | `is_turning_back`; no detour to the own bottleneck | Retreats 40 and 7; U-turns 28, 110 and 155 |
| The bottleneck has no toll before the crowd reaches its room | A fifth of the waits before a passage counts as its own | Retreats 0 and 0 |
| The three sides of an exit were passages with separate tolls, and routes took the least | One passage | Informed pedestrians with any U-turn: 776 to 299 |
| The bottleneck was sought along the route with tolls, which already avoids it, so those who had set out were sent back | Sought along the free route | 299 to 185; time 186 to 178 s, against 184 s at first |
| Uninformed pedestrians ignored the queues of their own room beyond a barrier within it | They add those tolls | U-turns 43 to 18 |
| A crowd pushed walkers over a cross-section within a room, and their route to a passage then led round the wall | Such a route may cross it for 25 m | Removed the last failing layout |
| Uninformed pedestrians forgot the queue that they had left | `has_left_queue` | Removed the only failing layout of 80 |

On 160 layouts of four kinds nobody now retreats from an only exit, and nobody makes three U-turns.

## What failed

- **A budget of detours per pedestrian** bounds oscillation by construction, but long walks need many detours. With budgets of 1 and 2, the city of 100,000
  took 1,221 and 1,062 s instead of 800, and the interchange of 40,000 took 3,451 and 3,219 s instead of 2,607. Once the causes above were gone, it gained nothing.
- **No passage at a cross-section within a room** ended the circling too, but the interchange took 3,033 s: those between its stairs carry tolls that matter.

## Costs

Uninformed pedestrians no longer find a farther exit by accident: with a share of 1 the 24 layouts take 232 s instead of 226.

`route_queues.h` follows a route beyond the pedestrian's room, but only for a detour that would otherwise be taken, and only until its cost proves that it misses
the bottleneck. If searches are divided among nodes, the solver can send the bottleneck of each anchor with its cost.
