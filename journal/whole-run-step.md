# The step over a whole evacuation

## Problem

The metro of 5 M took 521 ns of CPU time per agent-step on two-core machines, and the aim was half of that. Earlier work had tuned the dense kernel, which is
under a fifth of this run. Most of its agent-steps are thin streams with 4 to 5 neighbours, and the rest are queues at flow limits.

## Method

`whole_run_benchmark` stores a state per interval of a whole run, and times the reference simulation from each, with deltas and digests. Equal windows from evenly
spaced states weight each by its agent-steps. The runs are `generate metro --agents 300000`, Monaco (100,000), Porto Alegre (30,000), `generate city --agents 300000
--surge 120000` and the interchange of 150,000. The builds of a comparison shared one core of a virtual Zen 5 under a load average of 40 to 75 on 32 cores; such pairs repeat
within about 1%. There are no performance counters. Cache misses cost far more there than on an idle machine, as they do on the cluster's machines.

## Where the time goes

Shares of the metro's ticks 12,000 (streams) and 36,000 (queues) before these changes, and of tick 20,000 after most of them, by function name. The floor is a
rough count of instructions at four per cycle and 3.5 GHz, without a miss or a misprediction. The tightest loops reach about two per cycle on these shared cores.

| Phase | Tick 12,000: 290 ns | Tick 36,000: 176 ns | After, tick 20,000: 186 ns | Floor there, ns |
| --- | --- | --- | --- | --- |
| Mixed blocks | 23% | 11% | 17% | 14 |
| Ordinary blocks, and moving | 11% | 29% | 17% | 12 |
| Revisions, reviews and samples of routes | 18% | 15% | 13% | 5 |
| Sidewalks | 8% | 3% | 6% | 3 |
| Route tables | 5% | 5% | 4% | |
| Cars, and their claims for pedestrians | 9% | 6% | 11% | 5 |
| Grid and sort | 6% | 7% | 7% | 5 |
| Digest and delta | 6% | 6% | 7% | 5 |
| Flow limits | 1% | 5% | 2% | 1 |
| The reference's exchange, copies and the kernel | 13% | 13% | 16% | |

So the step is about three times its floor, evenly: no function has more than 6% left. Routing waits for memory, through chains of about ten dependent loads.

## What each change gains

Less time, in percent. An empty cell was not measured.

| Change | Metro | Monaco | Porto Alegre | Interchange | City | Digests |
| --- | --- | --- | --- | --- | --- | --- |
| All who walk to one passage share a clock; the due ones are listed in vector code and visited by cell | 4 | 13 | 21 | 3 | 2 | Change |
| Outside dense crowds, a review coincides with a revision | 1 to 4 | 1 | 2 | | | Change |
| Mixed blocks test barriers and find neighbours in separate loops | 5 | 2 | 1 | | | Equal |
| ... and a cell's segments are aligned groups of eight; both together | 8; AVX2 6 | 5 | 4 | | | Equal |
| One ascending key instead of the ends of rows in the search for neighbours | 1 to 2 | | | 1 | 0 | Equal |
| Prefetching the pointer to a cell's record, and the passage | 1 | 1 | 4 | | | Equal |
| A cache of the next crossing per cost field; prefetched claims in a chained hash table | Under 1 | | | 3 | | Equal |
| A queue's level is first copied from the nearest pedestrian ahead | 1 to 2 in queues | | | | | Equal |
| Huge pages for the heap | 12 | | 14 | 13 | 5 to 7 | Equal |
| **The whole runs, or ticks 1,800 and 800 of the last two, with all but the level** | **18 (239 to 196 ns); AVX2 13** | | **38 (715 to 441)** | **30; AVX2 25** | **7; AVX2 7** | |

Two more changes have only profile shares. From 500,000 agents everybody takes a quarter of the queue samples, which are a quarter of all reads of routes in the
smaller metro. A thread holds its routes for 512 ticks instead of 128; fetching them again was 2.3% of a cluster's time in Porto Alegre.

**Huge pages** were rejected twice for the dense city. In simultaneous cluster runs they saved 14% in Porto Alegre, but only 1 to 2% in the first ticks of the metro and
the city, for 4 to 15 MB per node.

**The two changes of the rules apply only from 25,000 agents and 1,000 cells.** A smaller world's routes stay in the cache, so it keeps its results, and the verification
and the closure sweeps are unchanged. With the new rules forced on, the 100 layouts of the route choice sweep had no ratio above 1.1 (2 before), and the greatest was 1.096. The burst of a
free-standing exit had a mean of 3.44 persons over 200 seeds (3.56 before). The first criterion was the agent count alone; then agents who were due after the end changed a small hall's crowd.

## Against the targets

The metro's step takes 18% less time, not half. [docs/performance.md](../docs/performance.md#real-maps-and-people-who-wait) has the present figures. At commit 493cd6c7, whole cluster runs against eac698f, which also
include the changes to the nodes of the same period, gave 1.49 times less CPU time in Monaco (target 1.5), 2.21 in Porto Alegre (2.5), and 8.1 for a person who waits outdoors (10). The earlier
1.21, 1.94 and 6.3 are from a loaded machine; two loaded pairs now gave 2.0 and 5.8 for the last two, so part of the difference is the machine. Porto Alegre's cluster run gains less than its step:
under load, a third of its time was the kernel, the libraries and the protocol. A person who waits costs 40 ns in the reference simulation, of which the grid and the sort are a quarter.

## Failures and wrong guesses

| Attempt | Result |
| --- | --- |
| Expecting 12% in the metro from the shared clocks, after a test on separate cores | 4%. Separate cores differ by more than that |
| Avoiding the false dependency of a zeroing `vpcompressd` on Zen 5, where the profile showed samples | 0 to 1% slower. Not kept |
| Entities in the order of their cells instead of their IDs | 0 to 3%; not worth another snapshot order |
| Tiles of 3,000 instead of 12,000 entities, to fit the L2 cache | 6% slower |
| Huge pages for the world file | 0 to 1% |
| 256 instead of 4,096 slots in a thread's cache of cell routes | 0 |
| Prefetching the cached costs of a sidewalk search's first nodes | 1.5% in Porto Alegre, 0 in Monaco. Not kept |
| Calling a row dense at 16 pedestrians in 2.5 or 4 m instead of 6 | From 2% faster in Monaco to 7% slower in the city |
| Removing the prefetches of ordinary blocks, expected to gain 1.5% | 0; removed to shorten the code |

## Not built

| Idea | Estimate |
| --- | --- |
| A sidewalk search stored per node and destination | About 4% of a cluster's time in Porto Alegre, where the sidewalks are now 13%. A walk's value depends on where its horizon starts, so stored values would favour distant start nodes by more than an unmarked crossing costs. A stored walk could only continue a present one |
| A bitmap per cell of the positions that need no test of walls, sides or roads | 4% of the metro, for twice the memory of the records |
| Decoding only the cars near a pedestrian on the road | 2% |
| Stepping one batch for a whole round before the next, so that its routes and records stay in the L2 cache | The only idea that reaches all rows of the table. It needs a halo per batch |
