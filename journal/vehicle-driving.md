# The driving rules: one decision per second, grants and parking

## Problem

The earlier rules ran in every tick, read up to 350 m in each, and admitted vehicles link by link. Junctions took two to five times SUMO's time, and trapped
vehicles stayed in their lanes, which needed flags for making way, a second route search and spare slots per component. Each local patch left another case.
A standalone prototype had shown that continuous lanes, grants and one decision per second reach SUMO's capacities, with misses for left turns, side streets
every 15 m and two-way grids. This entry covers what the product does differently, and why. [road-network.md](road-network.md) covers the compiler.

All times are seconds until the last arrival, for one seed. Grids have 6 by 6 streets, 80 m apart, and 3,000 cars that are due at once. Their times vary by about 10% with any change.

## State

- `progress` holds the offset at the last decision, and the tick gives the rest. So only the position changes between decisions.
- The planned turn is stored. A junction therefore reads no route of a foreign vehicle, and a node need not solve the destinations of its ghosts.
  The plan is one second old, so a vehicle discards a grant that its current route does not want. Without that, one more car took a detour after its road had reopened.
- A vehicle that stays on one segment for the second has a flag, and its step adds the velocity. That lowered Monaco's cost from 204 to 177 ns per vehicle-step; the rest of
  the advance was cache misses on segments and plans.
- A birth is decided at the decision and appears in its due tick. The prototype moved it forward by up to a second of travel instead, which would have widened every displacement bound by 14 to 33 m.
- A flow without a route is born parked. Leaving it unborn is simpler, but then no report counts or locates it as trapped. Such vehicles re-enter at speed and on any lane;
  from rest, a lane would start only about 1,200 per hour (reasoned).

## Closures between decisions

The prototype never revokes a grant, so a car up to 50 m before a junction would enter a road that has closed. The product keeps the earlier promise. In the tick of a closure, a vehicle lowers its
step so that it stops at the line, which is safe because no follower relies on its speed. At the next decision it loses the grant, and those behind it lose theirs.
A first version re-planned all queued vehicles at a closure, so closing an unused road would have changed trajectories. Now nothing depends on the fact of a change.

## What each change gained

| Change | Case | Before | After | SUMO |
| --- | --- | --- | --- | --- |
| The least gap is 2.5 m, not 0.5 m. The compiler had found that ordered bodies can touch in bends, so turns conflicted with themselves | Roundabouts of 8, 15 and 40 m | 1,640, 1,402, 1,212 | 1,312, 1,098, 1,002 | 1,002, 1,286, 1,024 |
| | Signal, two lanes, 20% left turns | 1,259 | 1,150 | 861 |
| | Lane drop, 3 to 1 | 1,057 | 1,255 | 1,040 |
| The zipper's gap credit ends 15 m before the line, with a slope of 0.4 | Merge; lane drop, 3 to 1 | 1,255; 1,255 | 1,105; 1,110 | 1,066; 1,040 |
| Births take the lane of their turn | Signal, two lanes, left turns | 1,181 | 1,050 | 861 |
| No creeping beside a standing queue to change lanes | Grid with two lanes | 1,505 | 1,377 | |
| A headway of 1.7 s before a signal | Vehicles per hour of green, 45 and 90 s, no cross traffic | 2,240, 2,270 | 2,160, 2,152 | |
| No room test for the entry lane of a small ring | Roundabout of 8 m | 1,312 | 1,283 | 1,002 |
| Its entries request as if 1.3 m/s faster (2.6 m/s: 1,237) | The same | 1,283 | 1,150 | 1,002 |
| At a fixed signal, a far-side turn is overdue after 90 s, not 30 s, and clears after its green | Two lanes; one lane | 1,210; 1,923 | 1,168; 1,886 | 865; 1,654 |
| Waiting births take no wrong lane before a signal | Two lanes | 1,168 | 985 | 865 |
| Standing queues of equal priority merge in platoons of 12 s; at zippers too, a lane drop missed SUMO by over 25% | The slowest network of the closure sweep; the mean of 60 | 1,079; 983 | 1,005; 961 | |
| No birth into a queue | Three two-way grids | 1,718, 1,786, 1,878 | 1,224, 1,353, 1,483 | Gridlock |
| | Three one-way grids | 3,901, 4,579, 4,334 | 2,978, 3,225, 3,534 | Gridlock |
| Waiting births no longer count as a queue on their lane | Three one-way grids | 7,099, 7,115, 5,629 | 2,978, 3,225, 3,534 | |
| A phase ends after 20 s where the streets are 73 m long | The same | 2,978, 3,225, 3,534 | 2,878, 2,474, 3,011 | |
| | Dual carriageways 60 m apart | 429 | 473 | |

Side streets every 15 m needed no change: 1,041 when empty and 1,334 when used, for SUMO's 1,071 and 1,138. The prototype had 1,280 and 1,314.

Waiting births must still count where they fill a free lane, or cars turn round and come back through their own origin: a ring passed 2,720 vehicles per hour instead of over 4,000.
With up to 15 of them per flow, and the geometric mean time of 60 networks of the closure sweep:

| They count | Three one-way grids | Sweep |
| --- | --- | --- |
| Always | 4,723, 6,453, 4,899 | 983 |
| Unless a car from another origin is queued nearby | 3,274, 4,169, 3,561 | 986 |
| Unless any car is queued nearby. In one of ten two-way grids with a single exit, 11 of 600 cars then circle, and at most 1 otherwise | 2,882, 2,875, 3,660 | 978 |
| That on one-way streets, and always on two-way streets (chosen) | 3,425, 3,685, 3,465, with another seed | 983 |
| Never | 3,238, 2,588, 3,396 | 1,022 |

The earlier rules took 2,917, 3,074 and 2,222 on those grids.

## Gridlock

A car may take another turn only on a blocked cycle. Three ways to detect one were considered:

| Option | Verdict |
| --- | --- |
| Any wait of 30 s, as in the prototype | Two-way grids are 6 to 14% faster (1,151, 1,193, 1,269), but cars in a plain queue circle |
| Labels that pass backwards from car to car (Mitchell and Merritt) | Needs 16 more bits, changes the bytes of standing cars, and takes a second per car of the cycle. Not built |
| One wait-for edge per lane in the congestion table | Exact for any length, costs no state, and is 10 to 15 s late. Chosen |

The first edge was "the lane after my turn". It missed cycles through a vehicle that stands in a junction behind a car on its *own* lane: 2 of 151 random grids locked. The edge is now the
lane on which the vehicle is queued. The cause of those two was a birth and a grant that took the only room of a short lane in the same second, which is now excluded too.
On small rings whose entries lie within one junction, cars that skipped the room test stood on turns that the ring needs: 160 cars took up to 5,747 s and parked 207 times. Such turns now need room.

## What failed

| Variant | Result |
| --- | --- |
| Wrong guess: one-way grids are slow because cars no longer escape. Escaping after any 30 s | 6,262 instead of 7,099. The cause was the birth queue in the route costs |
| Parking after 20 s; two or three spare cars for entries to a cycle | 4,791 with 740 parkings; 7,346 and 7,129 |
| Holding births while the next 2 or 4 streets have long delays | 6,060 and 5,051. With the whole route, nothing started, since waiting births were delays themselves |
| A stricter room test for births in place of the queue test | Not tried; it would throttle origins on short free streets |
| Births into queues whose head has room (up to 4 cars) | Grids 10 to 35% slower |
| A phase for one arm before the shared phase | Left turns 1,015 for 1,050, but a plain crossing 550 for 402 |
| Ending a phase early for one that protects more heads | No gain |
| A second vehicle clears a fixed signal | 1,206 for 1,210 |
| A critical gap of 2.5 or 3 s to merge | No gain on small rings, where circulating cars request before that |

## Buses

With a length of 12 m written into every fifth flow of the world file, 280 random layouts all empty. At first 7 did not: a bus that is longer than its lane waited for its own hold on the junction.
Their overlaps were not checked, because the compiler sweeps only cars.

## Open

Overloaded two-way grids take 1,402, 1,365 and 1,776 s (means of four seeds), which is 1.3 to 1.7 times as long as with the earlier rules, which interleaved crossing streams without any signal. SUMO locks up on them, so there is no reference.

No test can show that figure, because those rules are gone. With today's rules, ten overloaded grids took 0.87 to 1.24 times as long with signals as with `control: zipper` at each crossing.
The two ratios above 1.1 had blocks of 20 m, which `KnownIssueTest.AGridOfSignalsIsNoSlowerWithShortStreets` covers.
