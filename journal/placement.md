# Placement of regions

[A search on the regions' graph](placement-search.md) has since replaced the ranges of the curve and the minimum range per location.

## Problem

In lockstep the slowest node sets the rate. The surge adds 1,100 agents per tick to one stadium: 0.6% of a node's load
per tick with 16 nodes, and a whole node's load every 4 ticks with 1,000.

## One range per node

The first plan allowed several ranges per node, to avoid shifting every cut. One range has the fewest peers and
ghosts, and moves turned out to be cheap: a moved agent costs about one snapshot, and rebalancing moves 0.2 to 0.3 agents
per 100 agent-steps. So placement has two stages: choose the order of the nodes (the current one, or one in which surplus
nodes move to where load is missing a node; whichever moves less), then the cuts nearest to the current ones.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| An overloaded node passes half of its excess each way, not all of it forward; slack grows with region coarseness | 1 of 100 nodes lost | 25% of agents moved | 11% or less |
| After a loss, accept the imbalance that would be tolerated anyway | The same | 11% | Under 10% |
| Act every 10 ticks instead of 40, on the extrapolated cost, with a least slack of 1% instead of 2% | 500,000 agents, 16 nodes, threshold 1,000 | Busiest node 1.089 x mean, 0.216 moves per 100 agent-steps | 1.033, 0.239 |

The three parts of the last row were not measured separately. The first plan's trigger of 1.15 would cost 15% of the rate
where regions are fine enough for 1.02, so the trigger is relative to the best achievable balance.

## Cost

Step times of 360 tiles of the 500,000-agent city against counted work, as the time-weighted relative error:

| Terms | Error |
| --- | --- |
| First guess: 80 per entity, 20 per ghost, 0.33 per pair | 31% |
| Fitted, with spawn points apart: about 140 per agent, 450 per spawn point, 50 per ghost, 0.4 per pair | 26% |
| Also vehicles and pedestrians on lanes | 23% |
| Also SIMD blocks (another sample) | 25% |
| Also agents off the ground level, instead of blocks | 15% |

The second row was chosen, because it needs no extra counting. Stadium tiers are what the counts miss; the guess that
half-empty SIMD blocks explain them was wrong. The error that remains goes into the node's measured speed, which is
correct while its range is stable and takes up to 80 ticks to follow a move.

A new fit after the step began to skip pedestrians at rest lowered the error only from 18.5% to 16.9%, so the terms were kept.

Timing each region would remove that error, but would charge a slow machine's slowness to its regions, and so mislead
the next owner by the same factor. It would also put a clock into code that runs under the simulator. Not built.

## Speed

A mean of recent reports lets one pause move a node's whole range. The estimate is the interquartile mean of 16 reports,
and changes only by more than twice its standard error. A test with 10% noise and a 30-fold pause in one report of 200
allows at most 10 maps in 2,000 ticks on 50 nodes. Two consecutive reports that are off threefold replace the estimate,
so a node that drops to a tenth of its speed is relieved 10 ticks later, plus the delay of a map.
Ten nodes on two cores defeated this filter, so the nodes of a host share their median ([scale-out.md](scale-out.md)).
Even the hosts' medians spread fivefold (2.5 to 12.5 ns per unit of cost) where their processors differ twofold, because wall time there is mostly queueing.

| Speed of a shared host | Nodes | p95 load, median over the run | Healthy nodes without regions |
| --- | --- | --- | --- |
| Its median, unsmoothed | 160 | 1.7 to 3.2 in five runs | Not counted |
| Smoothed over 300 ticks | 1,000 | 1.16 and 1.24 | 4%, as false outliers |
| Its square root, and outliers relative to the host | 1,000 | 1.12 and 1.13 | 0.1% |

With one node per machine, neither a faster estimate (6 reports) nor a pessimistic one (the 60th to 90th percentile of 64) changed the rate of 64
machines beyond the noise: means of 38.6 and 39.9 ticks/s, against 36.7 and 39.2.

## A throttled node

A node that was stopped for 45 of every 50 ms lost its regions, and got them back within 17 s. One small region fits into the 5 ms in which it
runs, so it measures as fast, although it still delays every peer by 45 ms. Its own reports cannot settle this, so it gets no
regions at all for a time that grows with each relapse. A node with over 2% of the cluster's speed is too valuable for that, and keeps its share.

## Small nodes

The placement limited only the busiest node, so a node could keep a fraction of its share, or nothing after it rejoined a large cluster.
A small range has a long border, and those were the nodes with more ghosts than entities. Two tests exposed it: raising a node's
capacity moved nothing to it. A node under 85% of its share now pulls its cuts outwards, and one that still has too many ghosts gets a larger share.
The two were measured only together ([keys-and-cell-shape.md](keys-and-cell-shape.md#columns)). Moves rose from 0.31 to 0.37 per 100 agent-steps.

## Idle nodes instead of larger ones (not adopted)

Enlarging one node in 30 could not help where more had too many ghosts, and the enlarged nodes were the busiest. The benchmark had hidden
that cost, because its load reports had no ghost counts. In commit d9c76ec a node that stays ghost-heavy for 40 ticks becomes idle, and no node is enlarged.
Cost and load are medians over the run; the load is over the mean of all nodes, idle or not.

| Case | Rule | Longest ghost-heavy period, ticks | Ghost-heavy nodes, mean | Busiest node's cost, µs | p95 load | Idle nodes, mean |
| --- | --- | --- | --- | --- | --- | --- |
| City, 500,000, 160 nodes, 2,600 ticks | Enlarge | 495 | 14.9 | 966 | 1.11 | 0.1 |
| | Enlarge and idle | 95 | 6.6 | 838 | 1.21 | 18.6 |
| | Idle | 95 | 6.5 | 736 | 1.23 | 19.8 |
| The same, 100 nodes, 1,900 ticks | Enlarge | 0 | 0 | 976 | 1.11 | 0.1 |
| | Idle | 60 | 0.2 | 953 | 1.11 | 0.2 |
| Stacked floors, 40 nodes, 600 ticks | Enlarge | The whole run | 34.1 | 1,745 | 1.10 | 0 |
| | Idle | 100 | 4.9 | 3,834 | 2.84 | 20.3 |

On stacked floors the bound on ghosts doubles the busiest node's cost, because a ghost costs only about a third of an agent.
A least idle time of 80 ticks instead of 200 gave about the same cost and period up to tick 1,400. Without the exemption of runs
of up to 2,048 entities, a simulated run stopped using the link that its test had blocked.
At 1,000 nodes on 100 machines the longest period up to tick 5,500 fell from 829 ticks to 139, and the busiest node's median load in the surge from 2.0 to 1.24.
The guess that this would raise the rate was wrong: the worst window fell from 16.7 to 14.0 ticks/s. The cause was not measured. Ten nodes share
a machine there, so one node's load matters little, and there were more maps: 65 by tick 1,340 instead of by tick 1,880.
The rule was not adopted for that reason. Both rates are from one run on the same machines; the means were 19.4 and 18.1 ticks/s.
With 36 faults between ticks 2,030 and 3,990, a median of 12, 24 and 39 nodes were ghost-heavy before, during and after them. After them 190 nodes were idle,
and the p95 load was 1.10 among the active nodes and 1.36 over all. The digests were compared with the reference up to tick 2,812, and are equal.
The rule bounds the period per node, not per location.

## A minimum range per location

After the [exact remedies](ghosts.md#why-nodes-received-more-ghosts-than-they-owned), what remains is geometry: 3,000 agents on four crowded floors fill a square of 14 m, whose band
holds as many. Both earlier rules attached the remedy to a node, so the location stayed ghost-heavy under its next owner. The idle rule's extra maps have a plain
explanation in the code, though it was not measured: a node that became idle still had regions, so the imbalance was severe and did not wait for the interval.

Now each report gives its regions an estimate of the break-even cost, the node's cost times the square of its ghost ratio. Placement divides a region's cost by the growth that it needs, and otherwise works as before.
The test for a severe imbalance uses the divided costs, so no map comes early. The estimates keep their maximum, because the next cuts give a range another shape.

The rows are from fixed dumps with the real planner, node speeds that wander by 15%, and maps delayed by 40 ticks. Loads are by speed, over all nodes.

| City of 500,000, tick 3,050, 100 nodes, 800 ticks | Longest ghost-heavy period | Ghost-heavy nodes, mean | Load, p95 / busiest | Idle nodes | Maps |
| --- | --- | --- | --- | --- | --- |
| No rule | 640 | 8.8 | 1.18 / 1.27 | 0 | 72 |
| Planned at 1.25 times the minimum | 75 | 0.62 | 1.42 / 1.87 | 2 | 66 |
| 1.4 times | 70 | 0.21 | 1.53 / 1.90 | 6 | 58 |
| 1.6 times | 40 | 0.09 | 1.69 / 2.17 | 11 | 63 |
| 1.4 times, estimates that halve in 350 ticks instead of 900 | 50 | 0.65 | 1.46 / 1.85 | 4 | 74 |
| 1.4 times, in 3,500 ticks | 40 | 0.10 | 1.59 / 2.04 | 8 | 56 |

The choice is 1.33 and 1,200 ticks. It left the p95 load far above 1.25 wherever over 5% of the nodes are enlarged: the two targets conflict there. The busiest nodes set the rate, so
the others can grow at little cost, and fewer nodes send fewer messages. Loads here are over the nodes in use.

| Dump | Common growth | Ghost-heavy nodes, mean | Load, p95 / busiest | Idle nodes | Ghosts per agent | Agents moved per map |
| --- | --- | --- | --- | --- | --- | --- |
| 500,000, tick 3,050 | No | 0.20 | 1.41 / 1.79 | 5 | 0.59 | 2.7% |
| | Yes | 0.12 | 1.20 / 1.45 | 22 | 0.54 | 3.0% |
| 5 M, tick 3,050, 1,000 nodes | No | 1.8 | 1.21 / 1.93 | 0 | 0.49 | 1.9% |
| | Yes | 1.2 | 1.17 / 1.70 | 55 | 0.48 | 2.4% |
| 5 M, tick 1,850 | Either | 0.5 | 1.13 / 1.50 | 0 | 0.45 | 1.4% |

- Taking the common growth from one percentile made it jump whenever a hot spot was near 5% of the cost: 15 maps in 1,500 ticks of a constant load. It is now the mean from 3% to 6%. Idle nodes still return one map at a time.
- Counting a very slow node's regions at its own share made all ranges grow because of that node. They count at the mean share.
- With fewer regions than nodes, the balance tolerates any placement, so a last pass extends every range that is under its minimum.

In the stepped benchmark (the same city to tick 6,100) the longest period fell from 995 ticks to 30, and the mean number of ghost-heavy nodes from 7.6 to 0.04, with 464 maps instead of 572.
The busiest node's median cost rose from 1,116 to 1,298 µs, all of it after the surge; in the surge it is 961.

On 100 machines with 1,000 nodes, one run each:

| | Enlarged nodes (8dbf9fe) | Idle nodes (d9c76ec) | Minimum range (0abef21, with a faster step and fewer peers) |
| --- | --- | --- | --- |
| Longest ghost-heavy period after the surge | 1,500 ticks, with faults | 139, with faults | 74, and 260 with a fault every 4 s |
| Ticks/s over the surge: mean, worst window | 18.7, 16.6 | 18.1, 14.0 | 22.5, 14.7 |
| Maps by tick 1,900 | About 65 | 65 by tick 1,340 | 64 |

The worst window is again below the first column's. It is a dip of 4 s at tick 1,700, with two maps in it as usual, 6 idle nodes and no unusual load; I did not find the cause, and could not repeat the run.
The dumps had predicted 55 idle nodes at tick 3,050. There were about 180, and 433 by tick 6,000; I had no dump that late. The first 70 became idle within two maps, and the rate
then fell to about 8 ticks/s for 3 s. Limiting how many become idle per map might avoid that; not tried.

Cuts chosen by estimated ghosts could lower that price: the curve's ranges have roughly a quarter more border than squares. Not built.

## What is left

On an idle 32-core virtual machine, with 5 million agents on 16 nodes of 2 threads, nodes were busy for 86% of the wall
time. In a typical 5-tick report the slowest node was 12% above the mean, and it was a different node each time; the host
withheld 2 to 3 cores' worth of time. Single route searches of up to 170 ms stall all nodes. Four threads per node, to
let the scheduler fill the gaps, gave 18.8 ticks/s against 18.5, which is within the noise.

Over all 1,900 ticks on a quieter host, nodes were busy for 93% of the wall time and 29 of 32 cores were in use. The rate
fell from 25 to 13 ticks/s as the crowd grew and became denser, while the slowest node stayed 9% to 14% above the mean.
