# Ghosts

## Problem

Every region reads a band around it. The band costs bytes between nodes, and copies and sorting within one. Regions small
enough to balance 1,000 nodes hold about 200 agents, and their bands hold more agents than they do.

Figures are from `partitioning_benchmark` on the benchmark city. CPU times come from a loaded machine and vary by about
10%; counts are exact.

## Steps

| Change | Before | After |
| --- | --- | --- |
| One copy per node instead of per region (500,000 agents, 100 nodes, ticks 1 to 400) | 1.44 ghosts per agent | 0.40 |
| Whole entities as a delta stream per peer, instead of the fields that neighbours read | 40 bytes raw; about 20 for those fields | 1.0 |
| A list of targets per range class (5 M, 16 nodes) | Box tests 5.2% of the CPU time | 3.3% |
| A shorter range for pedestrians on lanes (5 M, 16 nodes) | Box tests 3.3% | 1.4%, on another processor |
| Stepping consecutive regions as one batch with one halo (500,000, 100 nodes) | 1.44 ghosts read per agent, 552 ns per agent-step | 0.44, 481 ns |

**Whole entities.** Because a ghost is a whole entity, a migrant needs no other message, and vehicles can read any field
of a neighbour. The stream reuses the storage codec, so a ghost costs little more than a stored delta.

**Range classes.** The expected halo at 3,000 agents per region was 0.2; it was 0.53. Only 3% of the agents were
pedestrians on lanes, but each went to ten regions, because they shared the vehicles' range of 126 m: 0.31 ghosts per
agent. Vehicles read pedestrians only within their stopping distance, so these now have their own range. Narrow entities
were also being tested against the 40 or more regions that only vehicles reach.

**Batches.** The gain was 13%, not the 35% that the profile's halo-related functions suggested; what remains is per-region
encoding and cold caches. With regions of 8,192 a batch is one region, and the time is unchanged (325 and 314 ns before,
292 and 317 after). The price is that a region's cost is a share of its batch's, in proportion to its entities.

## Why nodes received more ghosts than they owned

At 1,000 nodes, 1% to 7% of the nodes did. Dumps of each node's owned and received entities showed three causes, and each has its own remedy.

| Cause | Evidence | Remedy |
| --- | --- | --- |
| Crowds on lanes | 5 M agents, tick 50: 14 of the 15 worst nodes that owned anything had 1,500 to 2,400 lane pedestrians as ghosts, from roundabouts and squares up to 40 m away, and mostly no vehicle there | [Send them only towards vehicles](#pedestrians-on-lanes) |
| Many floors | Ten floors: a node's column is 15 m wide | [Cut between floors](#floors) |
| Queues on three or four floors at a stairwell, after the surge | 12 to 15 people per m2 of ground. 88% of the ghosts were within 3 m of an owned agent, so they are needed | [Larger ranges](placement.md#a-minimum-range-per-location) |

The options below were compared on those dumps, with the real planner and without stepping.

### Pedestrians on lanes

5 M agents on 1,000 nodes, at ticks 50 and 1,250:

| A lane pedestrian goes beyond 3 m to | Ghosts per agent | Ghost-heavy nodes |
| --- | --- | --- |
| Every region near lanes within 41 m | 0.383, 0.447 | 13, 4 |
| Regions whose own lanes are within 41 m | 0.369, 0.440 | 5, 4 |
| **Regions with a vehicle within 41 m** | 0.317, 0.416 | 0, 0 |
| Regions with a vehicle within 13 m, the range of one that stands | 0.297, 0.406 | 0, 0 |
| Nobody (a lower bound) | 0.297, 0.402 | 0, 0 |

I expected the static second row to suffice; a node that owns part of a roundabout still reads all of it. The sender cannot know a peer's vehicles
of the same tick, but it has those of the previous one as ghosts, so the range grows by one step. A range by speed would gain little more, and
would put a vehicle rule into the exchange. The first tick after a restart knows no vehicles, and uses the second row.

### Vehicles

Vehicles are few, but their range decides the peers, and each peer costs a message per tick. The same dumps:

| A vehicle is read by | Peers, mean | p90 |
| --- | --- | --- |
| Regions near lanes, within the size of the world's largest junction (132 m) | 10.7, 8.8 | 21, 17 |
| That, but only from lanes to lanes | 9.2, 7.8 | 17, 14 |
| **Along a link (63 m), or within the reader's own junctions** | 7.1, 6.6 | 11, 9 |
| Only regions within 3 m (a lower bound) | 5.8, 6.0 | 8, 8 |

The shard tests did not notice when the junctions were left out, because 63 m covers their small ones. The vehicle property tests now step each
vehicle with only these boxes, and five of them do.

### Floors

My first guess was to cut every building by floor. In the city that fails: stairs link the pieces, and a range that spans two floors, or holds only
stairs, has a long border. City of 500,000 on 100 nodes at tick 3,050, with other floors read only around the ends of connectors:

| Cells are cut into 4 m layers from a width of | Ghosts per agent | Worst node | Peers, mean / most |
| --- | --- | --- | --- |
| Never | 0.65 | 1.08 | 6.3 / 15 |
| 32 m | 0.56 | 0.92 | 10.3 / 26 |
| 64 m | 0.57 | 1.94 | 10.8 / 29 |
| 128 m | 0.59 | 2.27 | 10.5 / 33 |
| 128 m, in 2 m layers | 0.64 | 4.15 | 10.8 / 45 |

So a cell is halved only where five or more floors are stacked, which the city never has. A cell with four children has four unused ranks, and the halves take two of them,
so a key still determines its box. The vertical range needed no change of a rule: a pedestrian sees another floor only through a connector.

| 200,000 agents on 40 nodes | Ghosts per agent | Ghost-heavy nodes | Busiest node's cost, µs | Peers |
| --- | --- | --- | --- | --- |
| Ten floors: columns, then halves | 1.38, 0.25 | 37, 0 | 1,745, 1,312 | 6.3, 4.2 |
| The same with four staircases | 1.35, 0.49 | 35, 0 | 1,934, 1,442 | 6.3, 7.0 |

Rounding the corners of the band would save about 4% of the ghosts, by geometry; not built.

## Not built

- Halos several ticks deep: at 0.4 ghosts per agent for one tick, two ticks would double the ghosts and the stepping.
- Handing the outboxes to the reader instead of copying them: the copy was 0.4% of the CPU time at 16 nodes.
- Stepping the interior of the next tick before the peers' messages arrive. With 48 nodes, regions without peers are only
  13% of the step time, because the vehicles' range links most of a dense city. Dividing entities instead of regions was built
  ([scale-out.md](scale-out.md#why-64-machines-wait)).

## Memory

With 3.1 million agents on 16 nodes in one process, the shards hold 105 bytes per agent, of which the entities are about
45. The scratch memory of each compute thread was another 30 MB; it was not broken down.

## Serial phases

With one peer and 16 threads, encoding and decoding its message took 2.9 ms on one thread, in a tick of 23 ms. Idle
threads now step interior regions during the encoding, and finish regions without senders during the decoding. The gain
was not measured separately.
