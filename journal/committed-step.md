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

### The third round

Shares of the CPU time of all processes, from one profile per state: 5 M agents, early ticks, 2x4 threads, a loaded Zen 5 with AVX-512.
The model became faster at the same time, so an unchanged share is a gain. Equal code varies by up to a third between profiles.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| No border masks; 1 M agents | 0.9%, and their second halo | 0 | yes |
| The delta's comparison and patches in vectors of 16 entities | 3.3% | 1.8% | yes |
| The digest in vectors, with each 128-bit product made of four; its copy is now in the next row | 3.0% | 1.5% | yes |
| `memmove` for whole regions, and the region's own array as the delta's previous state | 4.7% | 2.5% | yes |
| Box tests in vectors, on columns of positions | 3.6% | 2.8% | yes |
| The step lists the vehicles, instead of a pass of its own | 1.1% | 0.1% | yes |
| Two allocations per step for all parcels, a reserved delta, a reused compression buffer | 2.9% | 1.2% | yes |
| jemalloc; see Memory | 189 ns per agent-step | 183 ns | yes |
| Batches of 4,000, 7,000, 10,000 and 14,000 entities against 20,480, as concurrent runs on 8 idle cores | | 0, 0 and +4, -5, -1% | 12,288, for its memory |
| A split threshold of 8,192 | | +5%, and 0.03 more stored bytes | no |

- **A hash of AES rounds** took 1.3 to 1.6 ns per entity in a loop of its own, against 2.1 for the vector code and 3.4 for scalar code. It
  would change the stored format for 0.5% of the time. With AVX2 the vector digest is no faster than the scalar one was.
- **GCC deleted the prefetches** when they moved into a function of their own, which has no effect that it can see. The comparison went from 1.8%
  to 3.3% until that function was always inlined.
- **Larger batches do not pay,** although they read fewer ghosts. I expected the opposite once no barrier needed small ones. Probably they lose as much
  in the cache: a step touches about 200 bytes per entity, and the cores share 1 MB of L3 each.

In concurrent runs of 400 ticks, everything outside the model took 46 ns per agent-step at b3c14ad and 32 ns at fc07113. The aim was half.

| Part | b3c14ad, ns | fc07113, ns | Headroom |
| --- | --- | --- | --- |
| Exchange | 9.1 | 7.1 | A ghost is copied three times; a step that read several spans would save two, about 2 ns |
| Copies | 5.2 | 4.3 | A batch is gathered, copied by the model, and written back. One array per batch would save a copy, about 1.5 ns, but regions would no longer own their entities |
| Encoding, without Zstandard | 8.7 | 4.6 | It waits for memory; only fusing it with the model's store would help |
| Zstandard | 6.1 | 4.3 | About 5 microseconds of each call are fixed, but large blocks take most of the time. Fixed codes would need another format |
| Digest | 4.2 | 2.2 | 0.7 ns with AES |
| Allocation | 3.0 | 1.7 | |
| Kernel and etcd | 10.3 | 7.5 | The machine was oversubscribed twice, which inflates both |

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

### A task graph instead of barriers

Early steps left 29 of 32 cores busy on a quiet machine, and 23.6 on one whose virtual cores vary in speed: every barrier waits for
the core that is slow at that moment, and so does the peer. Since fc72223 a node has no barrier. Stepping a batch, finishing it, and encoding or
decoding a message are tasks, and each waits only for those that write its input. This replaced early steps, small last batches and
the border masks of `scale-out.md`, and fixed the objection above: busy time is now the wall time of the tasks divided by the thread count,
whenever they ran.

| Setup | Variant | Busy cores | Ticks/s |
| --- | --- | --- | --- |
| 1 M agents, 400 ticks, 2x4 on a loaded machine; one run each, with no other change | Barriers | 5.3 | 35.4 |
| | Task graph | 5.9 | 42.2 |
| 2.5 M agents, 250 ticks, 2x4 on 8 idle cores; two runs each | Task graph, 1 open tick | 7.2, 7.1 | 28.6, 26.7 |
| | 4 open ticks | 7.6, 7.7 | 30.9, 31.2 |
| | 12 open ticks (kept) | 7.8, 7.6 | 30.8, 31.1 |
| 5 M agents, 2x16 on 32 idle cores; with all other changes up to f3232c3 | Task graph | 30.5 | 38.0 |

Four open ticks are enough on a quiet machine. Twelve cover a peer that is a third slower for a second, and cost only their records.
The lead that a batch can have is its distance in batches from the slow peer, so a node of eight batches, nearly all with peers, gains little slack.

- **The thread that calls the shard only waits,** if the pool has workers. If it took tasks, a finished message would wait for its step.
- **Decoding starts only when a batch has all its messages.** Otherwise each message would wake two threads, on nodes whose cost is already
  mostly messages. This was reasoned, not measured.
- **A new map needs no barrier either:** its batches are formed from the entity counts of the last finished tick, and again once its own are known.

### Moving regions

On four machines, maps that moved regions caused commit gaps of 0.3 to 0.65 s, which I first took for the closures at nearby ticks. One
task encoded up to 350,000 entities for a peer, at 150 to 230 ns each, and one decoded them at 200 to 500 ns, through about nine newly
allocated arrays of that size. Now the arrivals from each batch are a snapshot of their own, and the snapshots are processed in a parallel
loop: 60 to 90 ns and 40 to 60 ns per entity on three threads of a loaded machine. In a second run on four other machines, the longest such gap was 0.18 s.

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

Later the C library's `malloc` took up to 2.4% of the time, sorting the free blocks of a fragmented heap. Three concurrent runs of 350 ticks of the
5 M city on 2x16 threads, with the allocator preloaded:

| Allocator | Peak memory, MiB | ns per agent-step |
| --- | --- | --- |
| glibc with the settings above | 841 | 189 |
| mimalloc 2.0 | 784 | 185 |
| **jemalloc 5.3, two arenas, unused pages returned within 2 s** | 687 | 183 |

jemalloc replaced the settings and the periodic `malloc_trim`. It costs a small node 2 MB: 40 nodes with 200,000 agents took 382 MiB instead of 299.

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

On four machines of 8 cores, one of which also ran the coordinator, `closure_benchmark.py` had fork gaps of 0.86, 0.72 and 0.68 s at 279926a, and of
0.75, 0.82 and 0.95 s at 5acb58b on other machines; before, they were 1.2 to 1.5 s. **The goal of 0.5 s is still missed there.** I expected moving regions
to be the cause, but a fork moves none. The logs of the last two forks:

| Part | Time | Remedy, not built |
| --- | --- | --- |
| The nodes build the model and list their records | 0.23 to 0.25 s | Keep what the parent's model already has |
| They read, decode and exchange the stored tick | 0.08 to 0.10 s | |
| They step it. Half of a fork's CPU time builds route tables that the parent had | 0.16 s | Keep the tables; they must then record every closable that they depend on |
| Each replicates and syncs about 8 MB of snapshots, and the leader commits | 0.31 to 0.44 s | Continue the parent's chains with deltas, or send each snapshot as soon as it is encoded |
