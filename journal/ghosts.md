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
