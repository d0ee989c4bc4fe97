# Goals on one machine, and where the first release stood

These are the goals that steered the work, beside the figures of the first release (e060ed5).
[docs/performance.md](../docs/performance.md), [docs/responsiveness.md](../docs/responsiveness.md) and [docs/runbook.md](../docs/runbook.md#what-a-failure-costs)
have the commands and the hardware, and [baseline.md](baseline.md) has the single runs of the committed step.

| Measure | Goal | Figure | Commit |
| --- | --- | --- | --- |
| 5 M agents on 32 cores: mean ticks/s | 30 | 39.1 | 1f1ea6e |
| Million agent-steps/s per core | 4.7, which is 213 ns or 520 cycles each | 4.99; with seed 1, 4.70 to 5.03 in six runs and **4.34** in a seventh | 1f1ea6e |
| Counted work per second in the worst 100 ticks, of the mean | 70% | 104%; the least share of any 100 ticks is **67%** | 1f1ea6e |
| Memory per agent; stored bytes per agent-step | 250; 0.75 | 225; 0.701 | 1f1ea6e |
| Scenario file to first tick | 10 s | 1.6 s | 1f1ea6e |
| Rate with AVX2, of that with AVX-512 | 0.5 | 0.69 | 6646ef6 |
| Rate per core, over LAMMPS; over JuPedSim | 2; 20 | 4.9; 37 | 0da0b51 |
| A venue of 1,000 agents; its reference run | 3 s; 1 s | 0.56 s; 0.21 s | 0da0b51 |
| Commit gap when an exit closes | 0.5 s | Up to 0.35 s within a run. A fork's first tick: 0.34 s on one machine, **0.73 s** on four | badb10c, 1f1ea6e |
| p99 of reads | 200 ms | Up to 134 ms over HTTP. `throng read`: **314 ms** on four machines, and **241 ms** in one of three runs on one | badb10c, 1f1ea6e |
| Slowdown of the run by twenty readers | 5% | 0 to 4% | badb10c |
| Time and memory over 36,000 ticks | Flat | Time and nodes are flat; **the coordinators grow from 26 to 37 MB, and etcd from 100 to 129 MB** | 0da0b51 |
| Commit gap after the fault of a node or host, p95 | 1 s, and at most 2 s | 0.74 s, 0.90 s | 062bb95 |
| The same for the leading coordinator; the etcd leader | At most 3 s | 1.34 s; 1.59 s | 062bb95 |
| Time until two copies exist again | At most 60 s | 5 s | 062bb95 |

Bold figures miss their goal.

## Single runs

- **The slowdown by readers is hard to measure.** Single phases scatter by 5 to 10 points, and sometimes by 30. On one machine a run has 11 or 12
  phases with readers, and the medians of single runs ranged from -2% to 7%. The run on four machines had only 4 such phases, and gave 1%, -2%, -3%
  and -11% for the four rows of the table, so the docs omit it. Its twenty `throng read` processes shared 4 cores with the coordinator ([reads.md](reads.md)).
- **The coordinators' growth is mapped pages.** In a smaller run, the leader's anonymous memory stayed between 5.0 and 5.8 MB from tick 4,000 to
  20,000, while its mapped pages grew by 2.4 MB.
- **etcd** reached 153 MB in an earlier run of six minutes.
- **Route tables** took about 130 MB per node process in the city of 5 million, before [route-choice.md](route-choice.md) replaced them.
