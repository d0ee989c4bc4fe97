# Pedestrian rules: door flow, jams and stored bytes

The start was a collision-free speed model with ranks, fitted in a scalar prototype on axis-aligned corridors. Flows are
persons/(m s), means of 2 to 10 seeds. Constants were fitted with an evolution strategy over about 25 measurements. The sums over
neighbours were later replaced and refitted (pair-terms.md); the figures here are those of the earlier sums.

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

## Opposed crowds

With the rules above, two crowds of 1,000 that filled a 10 m street and met head on packed to 10.1 persons/m² and passed
0.51 persons/(m s). Densities here are the mean of the ten densest circles of 1 m radius around a person, at the worst
moment; flows count both directions until 90% have left; each is a mean of one to three seeds.

The suspect was the least step of ranked walkers. That was wrong: fading it with the local density changed little. A plot
showed the retreating front of one stream inside its own crowd, and nothing to stop it, because a rank ignored the
repulsion of lower ranks.

| Change, each alone unless stated | Peak density | Flow |
| --- | --- | --- |
| None | 10.1 | 0.51 |
| Ranked step and retreat fade with compression | 9.6 | 0.46 |
| The sidestep fades too | 10.7 | 0.27 |
| The same, and no retreat with 60 or more neighbours | 7.2 | 0.57 |
| Rank no longer selects whose repulsion is ignored; sidestep bound 0.55 m/s instead of 0.33 | 7.4 | 0.49 |
| The same with the fade, and repulsion that stiffens with compression | 6.9 | 0.49 |
| The same, and the sidestep bound is 1 m/s and falls with the walker's own speed | 6.9 | 0.77 |
| No fade, mutual repulsion, all constants refitted | 5.9 | 0.91 |

So the sidestep relieves a jam, and weakening it was the worst change. The streams form two wedges, and the flow is that
of their tips. A tip sees many opposed people and the jam beside it sees few, so the tip was squeezed to single file along
the wall. Once movers hold their line, the tips are about 2 m wide.

A limit on the retreat had no effect in the 10 m street after the refit and was removed. A 20 m street at 4 persons/m² then
packed to 8.5, and to 7.6 with the limit. Stiffening with the fourth power of the compression instead of the second made
that 6.7 to 7.1; it costs a two-way 1.2 m door with deep crowds about 30% of its flow (1.15 to 0.8).

The repulsion loop lost a comparison of ranks and gained a sum; the loop over all neighbours is unchanged. On one shared
core, the best step of a 100,000-agent city took 139 ns before and 134 ns after, which is within the noise, and its stored
run grew by 2.6%.

## The refit

An evolution strategy with 112 samples per generation fitted 25 constants to about 45 measurements at once: corridors, doors,
single file, stairs, jams, clearing times and velocity entropy. Each sample had a fresh seed. Terms that it drove to
neutral, or did without when they were fixed, were dropped: the fade, ignoring lower ranks, a wall repulsion that only acts
sideways, and a mix of two jam exponents. What each remaining term gives, by removing it from the last fit but one:

| Without | Effect |
| --- | --- |
| Stiffening | Peak density 6.3 to 7.0 |
| Movers holding their line | Opposed flow 0.96 to 0.51, four-way junction 0.41 to 0.28; but a two-way 1.2 m door 1.17 to 1.82 |
| Pressure from behind | 5 m door 2.52 to 1.79, opposed flow 0.96 to 0.36 |
| Its growth with the crowding ahead | 5 m door 2.52 to 2.27, 3 m door 2.30 to 1.95 |
| Braking by the imbalance | 1 m door 1.94 to 2.54; second of two doors 0.92 to 0.86 of the first |
| Wall repulsion that grows with crowding (a constant 0.7) | 0.5 m door 2.19 to 1.96; corridor at 3.06/m² 0.36 to 0.46 m/s |
| The larger sidestep with few neighbours | A walker becomes dominant in RiMEA 5 in about 1% of the runs instead of under 0.5% |

The lower flow at the second of two doors (RiMEA 12c) was blamed on pressure from behind, but the ratio was 0.85 without
any. The first queue is a half disc whose members enter from the sides, and the second is a cone. A narrower headway cone
gave 0.88 and needed one more operation per pair; braking gave 0.93 with one per walker.

## A door that closes on a centre

One of 62,100 sweep runs of these rules broke a promise. A gate 21 m long closed 2.958 mm from the centre of someone who
walked along it, and the next step ended 2.956 mm from it. The nearest point was a float with an error of about 0.002 mm
along the gate, which at that distance tilted the normal by more than the constraint's margin. Within 20 mm of a barrier the
point is now projected a second time. A margin that grows near the barrier was rejected, since it would hold such a body
in place.

## Not solved

- The deeper two opposed crowds are, the longer their wedges take to break through: 3,000 against 3,000 pass 0.5
  persons/(m s). A jam that fills the street can make room only by compression, so a local rule cannot gain much more.
- In RiMEA 5 a walker can choose the gap between a standing person and a wall, and that person then steps aside early. In
  4,000 runs a walker became dominant in 1.5%. A random sway 2.7, 6 and 12 times as large in thin crowds gave 1.2%, 1.4% and
  3.0%; turning the sidestep away from the wall gave 3.1% to 4.3%. Neither was kept.
