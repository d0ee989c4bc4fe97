# What grows with nodes and ticks in a run of 30 million

**Question.** Only the first 260 s of the metro of 30 M had run on 400 machines, and a surge there had committed 6.8 ticks/s in its worst window. What would spoil a whole run?

Unless they name machines, figures are CPU times on a 32-core AMD EPYC with a load average of 75 to 190. No change here had run on real machines when this was written.

## Recoveries without a failure

**Wrong guess: that the three recoveries made the worst window.** By the leader's log, a recovery of 400 nodes is cheap:

| Cause, in ms from the detection | Prepared | Started | First commit |
| --- | --- | --- | --- |
| Round trips of 281 ms | 103 | 141 | 438 |
| No heartbeat for 1.36 s | 41 | 64 | 434 |
| Round trips of 91 ms | 49 | 66 | 326 |
| A killed node of the metro, on 200 nodes | 64 | 71 | 257 |

The window was lost to a map with **one owner for 20 M agents,** which the planner chose twice, because it compared a single owner with the slowest node's estimated step time.
Commits nearly stopped for 8 s. Each of the first two recoveries followed such a map, presumably from the load on that owner. The planner now compares with the balanced step time.

That leaves quarantines for round trips of 56, 82 and 91 ms in three surges. Each costs its gap and the uncommitted ticks, about 1 s, where the target allows 2.2 s for 100 ticks. A map takes about 4 s,
in which each round is longer by half of the delay. So the two cost the same when the delay equals a round, and a shorter one now makes its node contended. Small runs keep the quarantine: their recoveries take 0.1 s.
The failure timeouts were not changed.

| Commit gaps in s; 1 M agents at 25 ticks/s on 48 nodes of an idle machine, six faults each | Killed node | Paused node |
| --- | --- | --- |
| Third release, eac698f | 0.09 to 0.13 | 0.46 to 0.71 |
| With these changes | 0.09 to 0.14 | 0.47 to 0.73 |

**1,000 nodes.** The surge of 5 M ran on 1,000 processes of one machine, with one node paused and one killed. Its first 850 ticks, up to 3.9 M agents, had the reference's digests, with two recoveries.
It was then stopped at 52 GB of memory. With a load average over 300, the longest gap was 4.1 s, two leaders were replaced before tick 0, and the planner kept only 55 to 366 owners, since it takes the scheduler's queue for latency.

## Audits

Each wide checkpoint causes about four audits, and a run ends with one. Each listed and checked every retained tick. In a tail at 400 ticks/s that is more than the leader's thread for two runs can do.

| `audit_benchmark`, 4,500 regions on 400 nodes; CPU s | 70,000 ticks | 200,000 ticks |
| --- | --- | --- |
| All ticks | 1.5 | 4.1 |
| From the previous wide checkpoint | 0.39 | 0.34 |

The earlier estimate of tens of seconds was too high. An audit now omits the first ticks, in which the previous one found nothing to do, and keeps their part of its catalog. Every event that could change that, and any change
in the set of nodes that answer, still causes a whole audit. Without the second condition, a run could finish while a loss was not yet detected.

**Failed at first:** the range never shrank. A wide checkpoint's copy that lands on a node with the following ticks stays surplus for ever, because they depend on it. Copies that have outlasted a removal no longer count.

## Tables

A node decoded the rows of the whole world. They are now in pages of 512 passages, decoded on their first read.

| A synthetic table of 1.95 MB with a million passages; ms | Before | After |
| --- | --- | --- |
| Loading it, and reading a 200th of the passages | 15.1 | 0.28 |
| Reading all pages | 17.2 | 14.1 |

The rest of the 30 ms per table is mostly the search of the roads, about 45 ms with every twelfth table, and the slices. The searches for tolls take about 1.5 times as long per tick as at 5 M, since their period is four times as long.
The leader's sums follow the agent-steps per second, so its thread should stay about as busy as the measured 19%. Neither was changed.

Reports and `digest` made the leader decompress each table under the history's lock, only to drop it. They now skip it. That gain was not measured.

A table whose load loops counted as hung only after 10 minutes, like any busy task. It now does after 20 s of processor time, so a thread that only lacks a core is not blamed.

## The start

Of the 88 s before tick 0, 38 were the compilation and 47 the distribution. None of these three changes was timed by itself:

- The leader compressed the world anew for each of five receivers, on one thread: 4.7 s each, at 256 MB/s, for 476 MB. A chunk is now compressed once, while the previous one is sent, and a node keeps the chunks that its children still fetch.
- The start waited for slow nodes for twice the median's time. It now also ends 3 s and a tenth of the elapsed time after nine in ten have answered.
- A node that changed to the fork closed the world, and then copied and hashed it again. Those preparations took 7 s, of which the model is about one. The world now stays open.

The compiler was left alone. Its largest item, the queries of box trees, is a third of its CPU time, but runs in parallel. Each node still passes over the world three times after its last chunk: to decompress it, to store it and to copy it to memory.

## What was checked and left

| Grows with the ticks | Estimate for two runs of 30 M | Basis |
| --- | --- | --- |
| A node's disk | 1.5 GB, and 1.5 GB per history that it holds | The 5 M metro took 1.4 GB per node on 64 machines |
| The leader's disk | 6 GB | It maps two copies of each history from files |
| Wide checkpoints | 5 MB per node, run and 4,000 ticks | Eight further copies of a snapshot |
| `compare --wait` after the last tick | 15 s | 8 s at 5 M; 1.5 times the density cells. It took 2.7 s after 210 ticks of 30 M |
