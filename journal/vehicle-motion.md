# Cheap cars: linear motion between decisions

## Problem

A whole run of 60,000 cars on Porto Alegre should take a fifth of the CPU time of commit eac698f, and store a quarter of its bytes. With one decision per second, it took 514 ns and 1.55 bytes per vehicle-step.
The profile was flat: route searches 9%, route choice 8%, decoding and encoding vehicles 13%, and 36% in code that every entity passes. Most of the vehicles' own time was cache misses on the network.

## Results

Each row is one run of `throng run --nodes 2 --threads 1 --retain-ticks 2000`, on 32 cores with a load average of 55 to 130 that differed between the runs. Times vary by about 20% with it; bytes do not.

| | Ticks | Vehicle-steps, millions | CPU s | ns per step | Bytes per step |
| --- | --- | --- | --- | --- | --- |
| eac698f | 64,378 | 1,222 | 1,212 | 991 | 4.77 |
| One decision per second | 60,388 | 828 | 426 | 514 | 1.55 |
| With the changes below, up to the index list | 57,489 | 796 | 257 | 323 | 1.29 |
| With all | 46,359 | 759 | 195 | 256 | 1.11 |

The whole run takes 6.2 times less CPU time, but a step only 3.9 times less: the new junctions and routes also empty the city sooner. It stores 4.3 times fewer bytes per step.

## Changes

| Change | Gain by itself |
| --- | --- |
| A vehicle reviews its route every 4 s and after a grant, and no longer searches again to confirm a grant | Not isolated. With the [new searches](vehicle-route-search.md) and the next two rows, 467 to 306 ns and 1.48 to 1.32 bytes over the first 20,000 ticks |
| Four flag bits hold the first step of the second that is not linear. Before, one corner made all ten steps read the network | With the next row: `vehicle_benchmark` 232 to 184 ns, run side by side |
| The position may be 15 mm off the path, and the velocity changes only when it must. A decision sorts its vehicles by lane, with a radix sort | Patches of the position fell to 0.002 bytes per step |
| `progress` refers to the last multiple of 80 ticks, so a constant speed does not change it | About 0.06 bytes (estimate from the counts of changes) |
| Few changes of velocity are stored as an index list, not as a bitmap | About 0.08 bytes (estimate), and no call of zstd |
| A scan instead of a binary search for a segment, prefetches, no decision for trapped cars and idle signals, and positions of vehicles only before a decision | 416 to 385 ns over 4,000 ticks, run side by side, with equal digests |
| No periodic snapshot when every 50th tick is retained as one | 1.35 to 1.11 bytes |
| The halo allows one jump per second instead of one per tick | For nine steps beside a road of four lanes at 50 km/h, 56 m instead of 228 m (computed) |

## What was not built

| Option | Why not |
| --- | --- |
| A straight line for the whole second | A car in a turn would be up to 1 m off its lane |
| The offset derived from the position, so that `progress` is not stored | The gaps and stop lines need exact offsets |
| Speeds in coarser steps, or with hysteresis | It changes capacities, for an estimated 0.05 bytes |

## What remains

No function has over 6%. The vehicles' rules are about 40% of the time, the kernel 11%, the Huffman tables of small blocks 7%, and the passes over all entities (steering, grid, digest, delta, routing) about 20%.
Those passes see 2,700 signals and spawn points too. Cars that move linearly would cost nothing there only if a region could skip them between decisions, with a digest that is linear in the position.
