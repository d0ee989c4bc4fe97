# The committed step outside the model

## Problem

At 5c2acd7 a run of 5 M agents cost 390 ns of CPU time per agent-step (goal 213), kept 23 to 28 of 32 cores busy, and took 548 bytes
per agent (goal 250). A profile of all processes put 27% of the time outside the model's step: routing to regions 7%, Zstandard 4.5%,
the delta 3.5%, the digest 3%, the disk threads 2.7% and other kernel time 2.7%.

## CPU time

Two builds ran at once on one core, each stepping the same stored tick through one shard, on AVX2. They agree within 0.5%, while separate
runs on the shared machine differed by 10%. Rows marked * are profile shares or separate runs.

| Change | Gain | Kept |
| --- | --- | --- |
| Batches by entity count (12,000) instead of by split threshold. Regions held 2,250 agents on average, not the 8,192 of the threshold, so a batch was one region | 3.8%; ghosts per agent 0.45 to 0.23 | yes |
| Batches of 4,000, 8,000, 16,000, 32,000 | 423, 419, 410, 406 ns | 20,480 |
| A hash of four products instead of XXH3-128, and no match search in Zstandard, together | 3.5% | yes |
| ... the hash alone * | 2.1% to 1.4% of the time | |
| ... the match search alone, at a step of 0, 32, 128 and 1,024 bytes | 0.744, 0.730, 0.724, 0.719 bytes | 1,024 |
| Compressing blocks from 96 instead of 192 bytes | 0.011 bytes, no time | yes |
| A split threshold of 16,384 instead of 8,192 * | Up to 5%, and 0.687 to 0.648 bytes | yes |
| Comparing entities in 128-bit vectors in the delta * | Nothing visible: the loop waited for memory | yes |
| Prefetching in that loop and in routing | 1.5% | yes |
| Transparent huge pages for the heap | 2% on one thread; 0 to 2% in a run, for 8 to 28 bytes per agent | no |
| Link-time optimization | 0.5% | no |
| `-march=haswell` for all code; Clang 19 | 1.4%; 1.8% | no |

The wrong guess of `delta-format.md` was that short matches cost only time. They also cost 3% of the bytes, and the search was a third of
Zstandard's time. Each delta has about six Huffman tables, which is why larger regions are both smaller and faster.

A later round profiled concurrent runs of the 1 M city (`--surge 400000`, 250 to 400 ticks, two nodes of two threads, AVX2) on the same
cores of a loaded machine. Each gain is the change in the samples of the affected functions, relative to the unchanged pair kernels, as a
share of the run's CPU time. The noise is about 0.1%. The kept changes sum to about 1%, which is below the 2% noise of the run's total.

| Change | Gain | Kept |
| --- | --- | --- |
| Filtering probes into a buffer per recursion depth instead of partitioning them in place | 0.3% | yes |
| ... scanning up to 4 or 20 targets instead of 10 | Within the noise | no |
| A box test in one 128-bit vector | 0.25% in the scan of a region; none on probes | yes |
| Hashing each entity while copying it back to its region | 0.1 to 0.25% | yes |
| Widening the velocity in a vector in the delta's loop | 0.15% | yes |
| `memmove` instead of `vector::insert` to concatenate a batch | None: the copy waits for memory | no |
| `memcmp` per field for a patch's mask | None | no |
| GCC link-time optimization of spatial, world, routing, model, storage and shard in the daemon | 0.5 to 3% more CPU time in total, in three pairs of runs | no |

Zstandard remains 2.4% of the time, of which building and writing Huffman tables is about 1%. Allocation is 0.9%, and no call site makes
a tenth of the calls.

## Idle cores

An idle 32-core machine, 5 M agents, the first 300 or 400 ticks, as nodes x threads.

| State | Busy cores | Ticks/s |
| --- | --- | --- |
| Large batches and five barriers per tick, 4x8 | 23.3 | 21.6 |
| ... 2x16, 2x24, 4x12, 4x16 | 22.7, 23.2, 24.0, 24.8 | 21.0, 21.0, 21.8, 22.9 |
| Interior batches in a background loop, every third batch small, larger regions, 4x8 | 26.7 | 26.0 |
| ... 2x16, 8x4, 2x20, 4x10 | 26.5, 26.8, 25.7, 25.9 | 26.3, 26.4, 25.9, 26.0 |

Two guesses were wrong. More threads than cores should have let one node use the gaps of another; it did not, because lockstep aligns
the gaps. Then the limit of 85% suggested that the kernel's scheduler stacks woken threads; pinning gained 2 to 3% and spinning 1%, so
neither was kept. A trace of every loop item showed where threads wait, in percent of all thread time:

| Phase | 4x8 | 2x16 |
| --- | --- | --- |
| Waiting for peers | 5.7 | 2.1 |
| Decoding messages and finishing regions | 4.1 | 6.0 |
| Between ticks: the frame, the load report, a new map | 2.7 | 4.3 |
| The last interior batches | 2.5 | 2.5 |

Early steps fill the last three: a batch without senders has its next input as soon as the node has stepped, and the step needs no map. They
do not run while the node waits for peers. That work would be missing from its busy time, so a node that waits would look faster than it
is, and placement would overshoot by a factor of two.

With early steps, one run each (two at 100,000 agents):

| Agents, ticks | Two nodes: ticks/s, worst window, busy cores | Four nodes |
| --- | --- | --- |
| 100,000, 600; 16 threads | 391, 251, 10.1 | 435, 329, 10.9 |
| 1 M, 400 | 119, 112, 23.2 | 124, 114, 23.8 |
| 5 M, 1,600 | 23.5, 18.6, 29.0 | 22.8, 17.8, 29.0 |

So `run` takes one node per 8 cores, and one per 16 from 2.5 M agents.

On 8 cores of a Zen 5 with AVX-512, a641f24 committed 5.1 M agent-steps/s per core of CPU time over 1,600 ticks of the 5 M city. That is one
run, and its digests were not checked.

Refitting the cost of a batch to the new step, on 288 batches, lowered its error only from 15.2% to 14.6%; the constants stayed.

## Memory

A heap profile of one of four nodes found 42 MB of entities in 263 MB. Routing held 135 MB, in every process again, which is why 16 nodes
took 548 bytes per agent and four took 355.

| Change | Gain |
| --- | --- |
| One malloc arena per 12 threads instead of one per thread | 47 bytes per agent at 48 threads |
| No spare capacity in patch visibility and searches, 12-byte legs, `malloc_trim` every two seconds, together with the arenas | 355 to 273 bytes per agent |
| Message buffers that are freed, not kept per thread: one rebalance moved 270,000 entities in a tick, in five copies | 35 MB per node of four threads |
| Routing movers in chunks | 3 MB per thread |
| A fixed trim threshold while compiling | 52 to 6 MB in the supervising process |

## The first tick of a fork

The gap after a fork's tick had grown from 0.37 s at 1d885fd to 0.45-0.62 s. In a profile of context switches on the 1 M city, most
were waits for the lock of the shared malloc arena: the threads built route tables with one allocation per visited patch, edge, cell
and corner, and freed those of the previous run. Now searches and the builders of a patch take their nodes from monotonic buffers,
and the corners of a patch are one array that all destinations share. The samples of context switches fell from 889 to 330.

Forks at tick 100 of the 5 M city, on four nodes of eight threads on an idle 32-core machine; three forks per run, with equal digests:

| Variant | Runs | Gap | Memory of the nodes at tick 102 |
| --- | --- | --- | --- |
| 689aa54 | 3 | 0.45-0.55 s, median 0.49 | 629-650 MB |
| ... with an arena per thread | 1 | 0.34-0.44 s | 733 MB |
| Fewer allocations (kept) | 3 | 0.34-0.43 s, median 0.40 | 564-630 MB |
| ... with an arena per thread | 1 | 0.35-0.44 s | 694 MB |
| ... without trimming, and with an mmap threshold of 32 MB | 1 | 0.35-0.44 s | 686 MB |

So the allocator's settings stayed: after the change, relaxing them only costs memory. Of the remaining gap, about 0.16 s is the step
with empty route caches, and 0.08 s the snapshot. Several machines, recoveries and the effect of the larger regions were not measured.

One run of `closure_benchmark.py`, which forks at ticks 340 to 420, then had gaps of 0.499, 0.412 and 0.469 s. Over 1,600 ticks, two
alternating runs each showed no difference beyond their spread: 21.9 and 22.4 ticks/s before, 21.2 and 23.5 after; 255 and 246 bytes per
agent before, 246 and 244 after. The time to the first tick of a run did not improve: 1.70 and 1.84 s before, 1.84 and 1.65 s after.
