# The step on a node

## Problem

On 400 two-core machines, both the surge and the metro of 30 M wait for the CPU time of the busiest node. Shard tasks took 240 ns per owned agent-step, and 380 ns in the
metro's tail. The digests had to stay, so only the way to the same states could change.

## Method

`whole_run_benchmark --nodes N` restores a stored state on N shards, lets the planner adapt the map, and times rounds of 10 ticks on one thread, with jemalloc and huge pages.
The builds of a comparison ran at the same time on one core of a virtual Zen 5, under a load average of 90 to 140 on 32 cores. Such pairs repeat within about 1%; on separate
cores, two runs of one build differed by up to 20%. Every figure is one pair, and each pair had equal digests. There are no performance counters.

| State | Scenario and tick | Nodes | Halo steps per step |
| --- | --- | --- | --- |
| Streams | `generate metro --agents 500000`, 5,000 | 2 | 0.01 |
| Peak | The same, 15,000 | 3 | 0.02 |
| Tail | The same, 45,000 | 12 | 0.32 |
| Surge | `generate city --agents 640000 --surge 256000`, 1,500 | 6 | 0.13 |
| Deep surge | The same, with the halos of the 400 machines | 18 | 0.44 |
| Interchange | 320,000 agents, 500 | 4 | 0.42 |

## Where the time goes

Shares of the time by function name: the deep surge with the first two changes below, and the metro with the first three. The floor is that of [step-kernel.md](step-kernel.md) and
[whole-run-step.md](whole-run-step.md): 58 ns in a dense crowd and about 50 in the metro, plus the halo steps.

| Phase | Deep surge: 272 ns, floor 84 | Metro, tick 25,000: 223 ns, floor 50 | Tail: 245 ns, floor 66 |
| --- | --- | --- | --- |
| Kernel and ordinary blocks | 29% | 17% | 32% |
| Mixed blocks | 3% | 14% | 5% |
| Barriers, sight and box trees | 10% | 4% | 3% |
| Routes and sidewalks | 12% | 16% | 10% |
| Grid and sort | 10% | 9% | 10% |
| Routing entities to batches, halos and peers | 11% | 5% | 11% |
| Copies | 6% | 5% | 5% |
| Digest, delta and compression | 6% | 7% | 6% |
| Cars and their claims | 2% | 10% | 2% |
| Metered queues | 0% | 2% | 7% |

The step is 3 to 4.5 times its floor, and no function exceeds 9%. Most samples outside the kernel follow a load that misses the L2 cache. Page faults were under 1% of the
workers' time on a local cluster, and AVX2 has the same profile with a larger kernel (34%).

## What each change gains

Less time than without it, in percent. An empty cell was not measured.

| Change | Streams | Peak | Tail | Surge | Deep surge | Interchange |
| --- | --- | --- | --- | --- | --- | --- |
| Eight coroutines take turns to follow the loads of their pedestrians' routes with prefetches. The thread's cache of cell routes is removed | 10, on separate cores | 3.5 | | 2 | With the next | 4 |
| Transfers collect pointers, one pass finds a transfer's arrivals and ghosts, and one divides a halo into stepped and read entities | | 0 | | 1.4 | 7 | 1 |
| A region's entities stay in the array of their last step, so a tick copies them twice instead of three times; blocks prefetch across rows, and their cells; a level's candidates skip the vertical test. As one change | | 1 | | | 6.5 | |
| A metered queue finds those ahead in vector code, with a cursor per row instead of a binary search | | | 5 | | | |
| **All of them** | | **3.5** | **8** | | **13** | |
| Clang 19 with profile feedback and ThinLTO, instead of GCC 12, without the changes above | | About 8 | | About 8 | | About 4 |

The last row was timed against the first row's build, and its profile lacked the static functions of most files.

**On an idle machine the gains are much smaller.** These are whole local clusters of two threads per node at *k* = 10 on a 32-core AMD EPYC, with all their processes, in
CPU ns per agent-step. Each pair of rows alternated three times, with equal digests.

| Build | Surge of 640,000 on 8 nodes, 1,700 ticks | Metro, at the same time |
| --- | --- | --- |
| f7f8944b | 319, 316, 315 | 372, 364, 377 (200,000 on 5 nodes, 12,000 ticks) |
| The changes, GCC | 309, 321, 310 | 363, 372, 367 |
| The changes, GCC | 306, 308, 301 | 454, 467, 446 (400,000 on 4 nodes, 6,500 ticks) |
| `scripts/build-optimized` | 290, 295, and 317 with steal time | 424, 428, and 457 with steal time |

So the code gains about 2% there, which is within the noise, and the build 4 to 6%. The changes remove cache misses, which an idle machine has fewer of, and the
workers are only about three quarters of a local cluster's time. Where two-core machines with other tenants lie between these cases was not measured.

## Failures and wrong guesses

| Attempt | Result |
| --- | --- |
| Expecting 15% in the metro from the prefetches, since four fifths of the samples in routes follow a load | 3.5% at the peak. The coroutines cost 2%, and they reach neither the search of sidewalks nor the choice of passages |
| Regions and batches of 3,000 or 6,000 entities, to fit the L2 cache; of 16,000 and 30,000 | Metro 1% slower, surge 14 to 15%, with more halo steps; 4% and 2% slower |
| Training the profile on a local cluster | Its processes are killed, so they write none. Mapped counters (`%c`) survive, but their files are unreadable with value profiles |
| Building with a profile from another directory | It names static functions by their path, so those silently lose their feedback. The script strips the directories |

## What stands in the way

| Idea | Estimate |
| --- | --- |
| Stepping a halo in the batch of the own regions beside it | 3% of the deep surge, from half as many ghosts. Every tally would need to tell the two kinds apart |
| A halo of 3.25 instead of 3.5 m per tick, since only a climb or a birth may need 0.5 m | 2% of the deep surge. The reach would need separate horizontal and vertical bounds |
| One pass for routing, the delta and the digest | 1.5% |
| Prefetching the trees of carriageways and sidewalk nodes | 1% of the metro |

A halo of 0.35 to 0.55 steps per step is a quarter to a third of the surge's time, and only shorter rounds or more compact ranges reduce it. A step at half the cost
needs other rules, such as rarer revisions or a shorter range.
