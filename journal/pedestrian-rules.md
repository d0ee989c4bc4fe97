# Pedestrian rules: door flow, jams and stored bytes

The start was a collision-free speed model with ranks, fitted in a scalar prototype on axis-aligned corridors. Flows are
persons/(m s), means of 2 to 10 seeds. Constants were fitted with an evolution strategy over about 25 measurements.

## Wide doors

Measured flow grows with width, from 1.9 at 1 m to 2.76 at 5 m, while a corridor peaks at 1.6. The first version fell from
1.98 to 1.56.

| Change | Flow at 5 m |
| --- | --- |
| Refitting, with a steep term in the crowding ahead | 2.03, but the corridor at 3.06/m² was 0.16 m/s too fast |
| Pressure from behind, refitted | 2.03, with the corridor in tolerance |
| Routing's lanes cover 30% instead of 95% of the width in a dense crowd | 2.51 |
| A later fit with and without pressure, all else equal | 1.94 against 1.61 |

Two fits were wasted on the forces before a plot of the headings showed the cause: walkers crossed the door towards
random lanes, so the stream contracted behind it. A third ran against a stale routing library and drove the wall repulsion
to its bound.

A first-order model cannot pass more through a door than its corridor's capacity. The difference between the crowding
behind and ahead is zero in a uniform corridor and large at a door, and it lets neighbours behind take part.

## Queue density

Queues compressed to 8 persons/m², because staggered people have a long headway. That is not credible, and it raised the
cost of a step with the neighbour count. A factor 1 − (W/J)⁴ bounds it:

| J | Queue density | Flow at 5 m | Velocity entropy at a door (bytes) |
| --- | --- | --- | --- |
| 100 | 8.08 | 2.39 | 0.52 |
| 24 | 5.56 | 2.28 | 0.36 |
| 20 | 4.81 | 2.15 | 0.32 |
| 17 | 4.00 | 1.97 | 0.29 |

## Retreat

Failed runs, or the median and maximum time to clear, for 15 against 15 in a passage of 0.55 m by 5 m:

| Rule | Single-file passage | Elsewhere |
| --- | --- | --- |
| Retreat from any dominant neighbour within 1.5 m (the prototype) | not run | Retreating counts as stalling, so one stuck walker made a whole crowd dominant and kept it so; half of the random buildings never emptied |
| Only from an opposed one ahead, by heading priority | 6 of 16 failed | Those jams gone |
| Those right behind retreat too | 149 s, 444 s | Waves ran through whole city crowds: 7.5% of all agents retreated |
| Only those near a wall follow | 188 s, 748 s | 0.4% retreated; 1 of 12 two-way crowds failed |
| Only those with under 75 neighbours follow | 123 s, 651 s | No failure |
| The half of the compass with priority turns by 225 degrees, not 180 | 114 s, 230 s | Two-way crowds: maximum 692 s to 367 s |

The last tail came from passages that lay along the boundary of the half, where a change of heading of one degree
swapped the winner.

A first search of 10,240 runs found no clog, and a second of 11,200 found one: three bodies spanned a 0.8 m door exactly.
Each had a clear view ahead, so its drive of 1.3 m/s outweighed every repulsion, and no variation of a step goes backwards.
Walkers at the maximum stall now back off at random. The median clearing times of the other layouts did not get worse by
more than 5%.

A limited door first gave permits only to those who faced it, so people on a jammed stair could not retreat through it.

People who stand first gave way to any ranked walker. With ten people in a room, a walker became ranked behind them
in 18 of 40 seeds. A stronger sidestep when there is room made that 9, and giving way only to a dominant walker left 3 in
which someone moves before their time.

## Stored bytes

Changes of velocity cost 0.79 bytes per agent-step in the benchmark city. A dead band on the target velocity had gained
nothing in the prototype. Quantising the *change* to 4 mm does, because the relaxation corrects the error later.

| Change | Entropy at tick 1,400 of a city of 100,000 |
| --- | --- |
| Quantum of 4 mm where someone is ahead or behind | 0.68 |
| Quantum by neighbour count, so standing people have it too; fewer retreat waves | 0.53 |
| Bounded queue density; standing people give way later | 0.33 |

The stall counter changes only every fifth tick, and the heading only when routing revises it.

## Births

People who waited in a zone stood on its spawn points, and births fell under half of their due rate. Requiring a smaller
clearance would allow overlaps, and trying other positions needs a rule between spawn points. People who stand now step off
an overdue point: 150,000 of 150,000 are born on time in the surge.

## Not solved

Two crowds of 3,000 that fill a 10 m street pass each other at 0.3 persons/(m s). They do clear, through thin lanes along
the walls.
