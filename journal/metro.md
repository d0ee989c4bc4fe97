# The benchmark metro

## Problem

The benchmark city is a dense crowd that starts at once, and every large figure covered its first 190 s. A real evacuation lasts hours, and most
people are at home, in thin streams or in queues. A scenario for it must also have a clearance time that can be calculated, or nobody could tell
a fast run from a wrong one at a size that the reference cannot finish.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| What decides the clearance time | Parks with a `flow_limit`, to which a share of the centre is assigned. A limit passes 99% of its rate | Free choice everywhere: the time then depends on how well queues spread people, which has no closed form. Every district assigned to its shelter: 700 destinations, and no route choice |
| What the variant costs | The assigned people may take any park, and the parks are 4 to 6 km apart in the centre | One park per person: closing it falls back to the nearest shelter and shortens the run. Parks over the whole town: the slowest walkers would need 7 hours |
| Growth | One shelter per 42,000 agents and one density at every size, so small runs show the mean time of large ones | Hundreds of shelters at every size, which leaves no walk and no queue at 5 M |
| Where cars leave | The edge, and ramps on a line every 6.5 km | The edge alone: 5,700 cars per lane at 30 M, so signals would decide the time |
| Roads | Avenues every 546 m and one local road per district | A road in each of 200,000 streets. Estimated from Porto Alegre's 92 MB for 8,000 roads: over 2 GB of world file |

The grid, the blocks, the stadium and the station are the city's code; the city's pinned checksums did not change.

## Results

One run each. Departures end at 3,600 s.

| Agents | Calculated, s | Simulated, s | Mean minutes per agent | Last car, s |
| --- | --- | --- | --- | --- |
| 2,000 | 6,106 | 6,504 | 23 | |
| 20,000 * | 6,761 | 7,141 | 26 | 3,299 |
| 100,000 * | 7,644 | 8,076 | 31 | 4,652 |

\* Before the spread of the exits' capacities was narrowed from 10% to 8%; their sum is the same.

Cars alone, with `vehicle_benchmark` on the metro of 2 M, have all left at 3,794 s. So it is the pedestrians who congest the roads, and the 900 cars
per lane and hour of the calculation are never reached. Closing `park-1` takes the metro of 2,000 from 6,504 to 16,440 s, because it has only two parks.

| `--agents` | `generate` | Parse and compile, on a machine with a load of 60 | Peak memory | World file |
| --- | --- | --- | --- | --- |
| 5 M | 0.3 s, 6 MB | 11 s, 22 CPU s | 0.6 GB | |
| 30 M | 1.9 s, 39 MB | 103 s, 148 CPU s; 14 s are parsing | 2.9 GB | 1.19 GB |

No limit refuses 30 M. It has 1.3 million spawn points, and 6,300 vehicle flows with one destination. The compiler used 1.4 of its 8 threads;
these figures predate its concurrent roads and routes.
