# A node's execution path: overlap, wake-ups and packets

## Problem

On 64 two-core machines the nodes were 70% idle, and rounds of 1, 2 and 5 ticks were equally fast ([rounds-on-machines.md](rounds-on-machines.md)). The guess was that
dependencies inside a node serialise the work, and that slack would cure it.

## What slack can gain

A replay of real traces answers that without a new build. It keeps each node's task time per tick and each message's transit time, and changes only the dependencies:
a node may do *lead* ticks of work before an exchange's messages arrive, and *lag* ticks after it has sent its own. The batches alone give a lag of 0.1 to 0.2, measured, and a lead of about 0.4.

| Ticks/s | Real | No overlap | Lead 0.4, lag 0.1 | Lag 0.7 | Also lead 0.8 | 5 and 5 | The slowest node alone; the mean node |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Surge of 5 M, mostly k = 10 | 38.7 | 38.0 | 40.3 | 42.1 | 42.9 | 50.9 | 64; 80 |
| The same after the planner's changes | 43.0 | 40.2 | 41.5 | 42.7 | 43.4 | 50.7 | 55; 74 |
| City of 650,000, k = 5 | 167 | 150 | 160 | 171 | 177 | 203 | 290; 417 |
| The metro's tail, k = 2 | 105 | 113 | 128 | 144 | 154 | 184 | 368; 468 |

Only slack of several ticks gains over a fifth, and the replay does not charge for it. Replacing the machines with over 8% steal time gave the first and last rows 17% and 63%, which is as much or more.

A second model charged for the work: 64 nodes with six neighbours, speeds that vary by 18% for about a second, and pauses of 8 ms for 6% of the time. Its first column matches the real rates of that day.

| Ticks/s at k = 1; 2; 5 | Rounds | Border first, a whole round, at no cost | A deeper halo, so that a message is needed one round later |
| --- | --- | --- | --- |
| 78,000 agents per node | 31; 36; 36 | 45; 47; 42 | 39; 38; 29 |
| 10,000 | 61; 99; 135 | 67; 112; 134 | 102; 130; 91 |

**The probe's exchange of slack does not carry over.** The probe needed no halo for it. Here it takes the halo of a round three times as long, and is then no faster than the best plain round.

## Borders first: built and removed

The commit "Step a batch's border before its interior" divided the step to an exchange. It stepped the entities that a peer may need, sent them, and then stepped and merged the rest.
It was skipped where the border had 60% of a batch, and on a node that stayed later than all its peers. "Step each batch whole again" removed it.

| 64 machines, one run each: ticks/s, CPU ns per agent-step | With | Without, and with default time slices |
| --- | --- | --- |
| Surge, k = 2 | 43.7, 313 | 40.0, 301 |
| Surge, planned k | 47.2, 323 | 47.9, 303 |
| Interchange, k = 2 | 28.7, 524 | 36.1, 470 |
| City of 650,000, planned k | 104 to 168 in five runs | 94 to 146 in three |

The machines' noise exceeds these differences, but the traces show why little can be expected. The lag rose to only 0.2 to 0.55 ticks, because bands are deep and vehicles link most of a batch at a decision,
and the planner chose rounds of 5 or 10 ticks. That is 2 to 7% of a round, for 3 to 11% more CPU time at k = 2. [scale-out.md](scale-out.md#why-64-machines-wait) found the same at k = 1; I expected more from machines with pauses, and was wrong.

| Not built | Reason |
| --- | --- |
| The border of a whole round first | It reaches 2 k steps deep, so the lag is at most 1.5 ticks in the surge |
| Stepping that border twice, without a merge | 26% more steps even in the thin metro, for at most a fifth |
| Omitting empty messages | Only 7 to 16% are empty |
| Encoding records after the exchange | They are 7% of a large node's work, and it would keep every tick of the round in memory |

## What was kept

| Change | Gain |
| --- | --- |
| Workers wake the event loop directly, and it opens the ticks that reuse a plan. Before, results went through the compute thread, which also built the plans of new maps | Three wake-ups per tick became one. 16 local nodes of 6,000 agents: 948 to 867 ns per agent-step, in one simultaneous pair. On 64 machines, a message's wait for the event loop fell from 5 to 3% of the small city's critical path, and from 3.4 to 1% of the surge's |
| Time slices of 10 ms for workers | Waking a thread on a busy core: p99 3.9 to 0.3 ms. On 64 machines, together with the event loop's slice below, a busy receiver's extra transit time fell from 0.6 to 0.2 ms. No visible change of the rate |
| `TCP_CORK` around a TLS write. Each record of 16 kB was a packet | Not measured by itself |
| A codec for peers that predicts the round's motion and has two code tables | At k = 5, 44% less time and 17% fewer bytes, or 4% of a small node's work. At k = 1 it takes 15% more time and 9% more bytes, 1% of that work: the stored format is vectorised, and both wait for the previous set in memory |
| A region's read boxes are computed once per search for peers | They were a third of a plan's time, and a tenth of the event loop's in the small city; the result was not timed |
| A map's batches are formed again only if their sizes were misjudged by half | It saves the second set of plans; not timed |
| Routing buffers stay while every tick needs them large | 1% of the interchange at k = 5 |

| Tried | Result |
| --- | --- |
| Keeping the cores awake by spinning | Slower: 46 against 70 ticks/s in the small city, and 28 against 30 in the surge |
| Groups of 80 ms instead of 36 on 64 nodes; the runs with borders first and their controls had them | The disk thread fell only from 1.2 to 1.0% of a machine. In the simulator, pings replaced the saved reports, and the commit gap after a pause rose from 0.63, 0.63 and 0.77 s to 0.73, 0.69 and 0.81 s. Reverted |
| A time slice of 0.5 ms for the event loop | It adds nothing to the workers' long one. On a machine with four to seven times more threads than cores, the mean commit gap of 6 to 8 pauses was 0.67, 0.70 and 0.78 s with it, 0.63 and 0.69 s without, and 0.51, 0.61 and 0.64 s before all these changes. That is near the noise, but it was removed |
| 1, 2 or 8 batches on a node of 6,000 agents | 325, 354 and 362 ns at k = 1; 517, 546 and 547 at k = 5. Only a single batch gains, and it leaves a thread idle |

## On one machine

An idle 32-core AMD EPYC, at commit 2738c50c. The digests were equal on 2 and 64 nodes.

| | Result | Target |
| --- | --- | --- |
| Dense city of 5 M, 600 ticks, default options | 28.3, 29.3 and 32.2 ticks/s, against 27.3, 30.0 and 32.1 for the third release in alternation. Equal ghost bytes, 12% more memory | Not slower |
| Large thin city: ns per agent-step on 64 and 2 nodes | 571 and 425; 492 and 368: 1.34 | 1.5 |
| Interchange | 862 and 456; 723 and 428: 1.89 and 1.69 | 1.5 |

The 64 nodes of the interchange sent 465 MB of ghosts. With a quarter of it on 16 nodes, a step took 508 ns at k = 1 and 743 at k = 5, so the length of the round decides that ratio.

## What stands in the way

In the surge, the mean node's tasks would allow 74 ticks/s, the slowest node's 55, and the waits between them leave 43. So a lasting imbalance costs more than all short-term noise.
On good machines a task's wall time is still 1.2 to 1.4 times its CPU time, because messages and their tunnels share the two cores.

On 400 machines, the median owner opened a map's first tick 7 ms after its grant, so all were waiting at the horizon and nothing could be prepared. A node that returned from idling
opened it after 0.5 s (p90 1.1 s, of 69 returns), because it lacked its tables and slices. Either the window must keep nodes that far behind the horizon, or a map with new owners must start later than the next tick.
