# The benchmark city

**Problem.** One generator must give 5,000 to 30 M agents a city that is dense (40 neighbours or more), stays full for 180 s,
takes a surge of 2 M, and still empties. Every speed figure rests on it, so it must not be easy.

## Layout

- The town grows a row of blocks at a time until its streets hold the population at 2 per m². Density is then the same at every
  size, and only the extent changes.
- 1% of vehicles does not fit in town: 50,000 cars at 30 m need 1,500 km of lane, and the town's avenues have about a tenth of
  that. So roads continue into suburbs, and the 5 M world is 12 km across around a 2 km town.
- The arena lies outside the town. Inside it, evacuees would have taken short cuts through the gates, and it would not have
  been empty.
- Sines come from a Taylor series and no GEOS call is made, so the file does not depend on a library's version.

## The surge

| attempt | result |
| --- | --- |
| first version, 5 M | births fell to half the due rate within 40 s. Newborns behind barriers saw no waiting position and stood on their spawn point |
| give birth outside the zones | not built: it would hide a fault that any user's source with a `via` zone has |
| overdue spawn points push standing people aside (a model change) | all but 1 of 226,272 born inside by tick 1,800, at M = 300,000 |
| arrivals at 1.8 per metre of gate and second, waiting zone up to the wall | only about 1.1 got in: people stopped behind the gates, and the queues covered the sources |
| a walkway of up to 25 m behind the gates, sources 9 m back, 1.4 for 150 s | 299,392 of 300,000 inside at tick 1,800, with short queues at a few gates |

## Emptying, at 500,000

| attempt | pedestrians left at tick 7,000 | at 18,000 |
| --- | --- | --- |
| hubs of 17 m | 301,848 | stopped |
| hubs of 47 m | 246,015 | 130,875, with gridlocks |
| no block bound for a distant hub, and the model's limit on queue density | 148,740 | 37,693; empty at 31,817 |

The wrong guess was that a hub passes its perimeter times 1.8 per second. A crowd arrives from one or two sides, and a 17 m hub
passed about 40 per second.

4% of the blocks at first walked to one given hub. 26,000 of them had to cross another hub's queue at 7 to 9 per m², and a knot of 5,193
with mixed targets lost 70 people in about 400 s. That fault belongs to the model, but the trips were not plausible either, so they
were removed; counterflow between shelters and hubs stays. The last row has both changes, and they were not measured apart.

Stairs and escalators were first 0.3 m apart, exactly one body. Ten of 50,000 were pushed into the slot and stayed trapped.
Routing now leads them out, and the gap is 0.2 m.

The only change since the generator was frozen doubles `duration`. With their busiest exit closed, two of three new seeds of the
500,000 emptied within 6% of the old bound of 9,200 s. It is an upper bound, so no state of any run changed.
