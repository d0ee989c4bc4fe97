# Placement by a search on the regions' graph

## Problem

On 64 virtual machines a city of 650,000 had 13 to 38 owners, their count changed nearly every second, and a map followed every 10 to 20 ticks ([rounds-on-machines.md](rounds-on-machines.md)).

`planner_benchmark` reproduces that without machines. It replays the positions of a real run under the real planner's maps, counts each node's halo from them, and advances
two-core machines with drawn speeds, steal time and latencies in virtual time. The old planner had 29 owners there, changed their count 32 times in 1,900 ticks, and left the nodes 83% idle. Its trace showed three causes:

- **The planner learned a halo only after it had made the cut.** A range of the curve has an arbitrary shape, so some range always exceeded the bound on ghosts. Its location then kept the largest estimate
  for 1,200 ticks, and every new map added such locations: 64 owners became 16 within 200 ticks.
- **Moving one cut moved all others,** and each changed a halo, which caused the next map.
- **Every split caused a map,** and two slow reports replaced a node's speed.

## Decision

Nodes report how many of a region's agents are near each side. From that and the boxes, the leader predicts what any two neighbours cost each other at any round length, and anneals the owners on that graph.
[docs/partitioning.md](../docs/partitioning.md#placement) has the rules.

Virtual ticks/s, mean and worst 100 ticks, over three sets of machines. They compare planners, and do not predict real rates: a node overlaps nothing, and all agents cost the same.

| Scenario | Ranges of the curve | Search | Also without contended machines | Maps | Moved per tick |
| --- | --- | --- | --- | --- | --- |
| City of 650,000, 64 nodes | 82, 65 | 132, 98 | 153, 128 | 77 to 18 | 0.82 to 0.17% |
| City of 5 M with a surge, 64 nodes | 35, 28 | 39, 29 | 42, 34 | 90 to 31 | 0.57 to 0.13% |
| Interchange of 1.25 M, 16 nodes, 800 ticks | 36, 32 | 50, 43 | 51, 45 | 65 to 9 | 0.56 to 0.06% |
| Metro of 1 M, 13 nodes, 12,000 ticks | 155, 88 | 184, 92 | 192, 93 | 238 to 37 | 0.14 to 0.03% |

These are from before the changes [for real machines](#on-64-machines), with speeds that change within 1 s instead of 2.5. The column "Search" is from before the last tuning, and includes the first round, the rarer maps, the longer speed estimate and the omitted floor cuts, which were not measured apart.
The interchange's gain is partly that of the floor cuts: without them it runs at *k* = 5 with 0.16 halo steps per own step.

| Chosen round against fixed ones | Chosen | 2 | 10 |
| --- | --- | --- | --- |
| City of 650,000 | 153 with 5 | 114 | 78, on 16 owners |
| City of 5 M | 42 with 5 | 39 | 39 |
| Interchange | 51 with 5 | 48 | 46 |
| Metro | 192 with 10 | 121 | 192 |

## What each part gains

City of 650,000, three or four sets of machines, from 146 to 149 ticks/s with 53 owners. Differences under 3 are noise.

| Change | Ticks/s | Note |
| --- | --- | --- |
| 25 sweeps instead of 60; 150 | 140; 145 | 47 owners with 25 |
| No swaps of slow nodes out of dense ranges | 142 | 49 owners |
| No relocation of nodes to a hot spot | 142 | 8.5 peers instead of 8.2 |
| A map's price of 100 ms instead of 20 | 144 | 16 maps instead of 21 |
| Fragments of a range stay | 148 | 8.1 peers instead of 7.6, and 0.97 ghost-heavy nodes instead of 0.56 |

## What failed

- **Enlarging a ghost-heavy range by raising its share,** instead of the weight of its excess: 122 to 137 ticks/s with 43 to 47 owners, and twice the moves.
- **Links between stacked floors that exchange nothing.** They counted as borders, so ranges became columns: 0.35 ghosts per entity in `stacked-floors.yaml`, where the curve had 0.25.
- **Annealing alone left single nodes with a region too many,** because passing it through full neighbours gains nothing until the last move. The weight of a long step time now grows with each sweep.
- **One measured wait ratio for each pair of round lengths.** A run whose wait no round shortens then tried each length in turn. One measured power now serves all.
- **A first round for fine partitions.** The simulator's runs then ended before the events that several tests wait for, and such partitions are not meant to be fast.
- **A lower first estimate for spawn points** made the small city's 95th percentile better and its busiest node worse.

## Contended machines

On the real machines, 11 of 64 lost 18 to 45% of their time to steal, and all others under 8%. That was as high while they owned nothing (27% against 30%), and its correlation was 0.84 after 10 s.
So a node's own report decides, and no trial is needed for its return. The same machines caused 28 quarantines in one series of runs, mostly for round trips of 30 to 39 ms.

## On 64 machines

One series on the same machines, before the changes below; ticks/s, mean and worst 100 ticks. It includes other changes of the same day, to the step and the exchange. No run had a recovery.

| Scenario | Before | After |
| --- | --- | --- |
| City of 650,000 | 55, 36; one run | 94 to 168, 36 to 110; nine runs with chosen rounds or *k* = 5 |
| City of 5 M with a surge | 29, 17; 1,000 ticks | 47 to 50, 32 to 37 |
| Interchange of 5 M | | 30, 18; with *k* = 2, 29 to 36 and 18 to 26 |

| Finding | Change, checked only in virtual time and in tests |
| --- | --- |
| The surge and the interchange went to *k* = 10, where the interchange fell from 40 to 24 ticks/s. Their wait was for saturated nodes, which a halo lengthens | A longer round must pay even if a wait of 0.4 step times grows with the halo. Using that assumption for shorter rounds too cost the small city 4% |
| Nodes stayed at 1.4 to 1.9 times the median task time for seconds, and kept their load. The busiest of each 20 ticks was at 1.8 | A slowdown counts after two of three reports, and a recovery only with the mean. The worst window gains 7 to 9% in both cities, for up to 40% more maps. A shorter mean in both directions lost 3% |
| Each new contended node caused a map at once, seven of them before tick 40, and each search without reports lost owners | Such maps wait for reports and for the map interval |
| A threshold of 12% always left out a fifth of the machines | 16% |

## On 400 machines

The same build ran the surge of 30 M at 15 ticks/s, with 6.6 in its worst window, where an earlier release had reached 28 and 17. The metro of 30 M and its variant each ran at 55 ticks/s once the contended nodes had settled.

- Machines crossed the threshold of 12% 531 times in 130 s, and each crossing caused a map at once. Such maps now wait for the map interval, about 100 ticks there, and a node stays out for at least 24 s.
- A returning owner opened its first tick 0.5 s after the grant (1.5 s at the 99th percentile), for lack of tables and slices, and the window was only 16 to 30 ticks. It is now at least 48 ticks, and a second longer.

Neither change has run on 400 machines. A map could instead name its new owners one window ahead.

## Long runs

By the code, each audit of a run with retention made every node read all of its frame headers while its disk thread waited for the same lock; the longest reads and writes in the metro's tail took 0.3 s.
The scan no longer holds that lock. An inventory had 20 bytes for each region and retained tick, an estimated 400 MB per audit for 30 M agents and 200,000 ticks; repetitions take under a byte for a region that keeps its owner.

## Open

- The leader's audit still expands and checks every retained tick, about four times per wide checkpoint. It took a third of a core at tick 70,000 of the 5 M metro, beside the commit path. At 30 M it should take tens of seconds,
  and delay repairs by that. [large-runs.md](large-runs.md) has the measurement and the bound.
- Nodes that are saturated in turn still make up 79% of the surge's critical path. A map takes effect about 1 s after its reports, and a machine's speed changes within 2 to 4 s.
- On one machine with more threads than cores, a wait is another node's work, and a round trip is the scheduler's queue. The planner takes both for latency, and chooses rounds that only add work. [imbalance.md](imbalance.md#one-oversubscribed-machine) has the fix.
- Single moves do not take a queue of several regions across a border at once.
- The bound on ghosts keeps the small city at *k* = 5 and 53 owners. With 5 M on 400 nodes it leaves 243 owners at the end of the surge.
