# Why one node takes twice the mean

## Problem

On 400 machines the 30 M surge committed 43 ticks/s, where its tasks would allow 146. [time-trace.md](time-trace.md) concluded that the slowest node changes faster than a map can follow. That was half wrong.

## Replay

The replay keeps each node's task time per round and its real peers, and changes one cause at a time. The traces are of commit b1756d67, in rounds of 10 ticks, so they precede the rarer maps.

| Ticks/s | 30 M on 400 machines, 330 ticks | 5 M on 64, 590 ticks |
| --- | --- | --- |
| The mean node alone | 64 | 76 |
| As measured | 33.6 | 43.7 |
| Only the lasting part: each node's median under each map | 36.3 | 48.5 |
| Only the noise: each map perfectly balanced | 41.7 | 54.5 |
| Without the variation of preemption and steal time | 36.7 | 50.0 |
| Without the solvers' searches | 34.5 | 47.3 |
| Without the extra work of a map's first rounds | 34.4 | 45.4 |

- **There are two causes of about equal size, and each hides the other.**
- **The imbalance lasts.** On 400 machines, 5% of the nodes needed over 1.4 times the mean processor time, some for the whole trace and across six maps. The autocorrelation is 0.7 after one round, and 0.5 after 12.
  Others jumped from the mean to twice that with one map, and stayed there.
- **The noise has a heavy tail.** A round's wall time is 1.15 times its processor time at the median and 1.8 times at the 99th percentile, and each node waits for 10 peers. Processor time itself varies by 8% from round to round.
- The first step of a new area takes up to five times as long. Snapshots, the disk and large batches are no cause.

## The lasting part

| Cause | Evidence | Change |
| --- | --- | --- |
| Every change of a region's cost was extrapolated, by 15 report intervals | Real reports of 650,000 agents on 8 nodes, for 150 ticks ahead from tick 70 on: a logarithmic error of 0.14 per node, and 0.56 at the 99th percentile. No forecast at all had 0.08 | A trend counts only as far as the weight changes with it: 0.03, and 0.09. Before tick 70, a cost that grows at a constant weight is now underestimated |
| The leaves of a planned split ignored their parent's reports until the map took effect | In virtual time without any noise, a tenth of the nodes were above 1.4 times the mean, all in the growing arena | They follow the parent, and a forecast starts from the tick of its cost |
| A map was balanced for the middle of its lifetime | A few overloaded nodes slow all, and a few underloaded ones nobody | Growth counts to its end, and a decline to its start |
| The smoothing of speeds grew with the cluster, to 200 ticks on 400 nodes | | At most that of 64 nodes |
| A node's speed included its location's error of the counted cost. A node in a cheap location seemed fast, and was chosen for dense ones | Between two scenarios on the same machines, 11% of the deviation stays with the machine, and about 12% with the location. On one loaded machine, ranges differed from 0.74 to 1.58 | The power 0.6 of a node's time per cost stays with its regions |
| A new owner got a full share at an unknown speed, and two maps pass before a correction | Three of the 12 slowest nodes were new owners | 85% of a share |
| One node with a speed near zero made a single owner seem faster | 20 M agents moved to one node, which caused the window of 6.8 ticks/s | The comparison uses the balanced step time |

`planner_benchmark` now has the measured noise, machines that become contended and return, the real window, the time of a search, and a cost error of 15% per location. Its costs are exact otherwise, so it cannot show the first change.
These are the first 1,100 ticks of the 30 M surge on 400 nodes at *k* = 10, with one set of machines. Differences under 2 in the mean and 5 in the worst window are noise.

| Virtual time | Ticks/s, mean and worst | Greatest lasting load over the mean |
| --- | --- | --- |
| Before | 50.6, 40.1 | 1.88 |
| The forecasts and the shorter smoothing | 55.0, 44.9 | 1.81 |
| Also the locations' factors | 54.3, 42.2 | 1.60 |
| Also 85% for new owners: the result | 55.3, 48.5 | 1.57 |

So the factors lower the greatest load, but show no gain of the rate. On 64 nodes the 5 M surge is unchanged (60.4 and 49.9 before, 60.8 and 50.5 after), and the worst window of the small city rose from 118 to 126.

| Not kept | Ticks/s on 400 nodes | Reason |
| --- | --- | --- |
| No trend at all | 45.7, 32.1 against 55.7, 47.9, over 650 ticks | The arena's ranges grow by a tenth per 100 ticks |
| Maps twice as often | 55.8, 44.2 | The window's delay remains |
| *k* = 5 | 53.3, 46.6 | It saves 13% of the work, and waits more |
| Moves at three times the price | 56.5, 43.8 | 15 to 35% fewer moves, for more peers; within the noise |
| Contended machines as owners | 58.5, 51.6 | The model's pauses last 12 ms, and the real ones up to 500. It needs a comparison on machines |
| A region's cost from its measured processor time | Not built | Machines differ as much as locations, so it only moves the error |

## The noise

A solver searched at normal priority on both cores, and a tenth of the nodes spent about 25 to 60 ms per round on that, in bursts. A round with over 120 ms of searches lost 59 ms at the median instead of 18.
Searches now have a nice value of 7 where the workers can occupy all cores. On a machine that several nodes share they keep their priority, because [they starved there](distributed-routes.md). The replay predicts 3 to 8%.

## On 64 machines

With all changes above and a cheaper step, three runs of the 5 M surge committed 46, 51 and 53 ticks/s, and 27, 40 and 44 at worst. That is no gain over the earlier 51 and 44, as virtual time predicted for this size,
although these machines had more steal time. The window of 27 has two commit gaps of 1.1 s in all within one round, just before a machine was found contended. No node searched for lack of a slice, and tables stayed at 0.4% of the critical path.

## One oversubscribed machine

With more threads than cores, a node's wait is another's work, but the planner took it for latency and chose long rounds. Nodes with fewer workers than cores now report their processor time,
and above 1.4 times that in wall time the round with the least work is chosen. A node that has all cores of its machine never reports it, so steal time cannot cause this.

One run each of 600 ticks and 5 M agents, on an idle 32-core AMD EPYC. The last digest was equal in each row's three runs.

| CPU ns per agent-step; ticks/s | 2 nodes | 64 nodes, before | 64 nodes, after | Ratio of the CPU times; the target is 1.5 |
| --- | --- | --- | --- | --- |
| Interchange | 330; 28.0 | 573; 15.1 at *k* = 5 | 492; 16.7 at *k* = 2 | From 1.74 to 1.49 |
| City with a surge | 226; 41.5 | 326; 25.7 at *k* = 5 | 314; 25.7, mostly at *k* = 2 | From 1.44 to 1.39 |

The ratio of wall to processor time was 1.46 to 2.65 on 64 nodes, and at most 1.16 on 2.

## What stands in the way

With a perfect balance, the replay reaches two thirds of the mean node's rate. The rest needs slack of several ticks, which [costs a deeper halo](pipeline.md), or fewer peers.
A map takes effect 2 s after its reports on 400 machines, so a source that starts at once still overloads its owners for that long.
