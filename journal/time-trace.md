# Where the time goes

**Question for 64 machines.** They were 70% idle, and one machine cannot show what they wait for: its nodes share cores, and have neither tunnels nor steal time.
What is on the critical path of the three scenarios with targets at that size, and where does the time of the whole main job of the 5 M metro go?
Fewer machines would not answer it, because the wait for the slowest grows with their number.

## The trace

Each process records its tasks, messages and processor times ([runbook](../docs/runbook.md#find-where-the-time-goes)). A task's ready time equals the end of the
dependency that released it, so the critical path follows from the times alone, and no message carries anything new. The offsets of the clocks come from the fastest
messages in both directions. Sums in the nodes' reports were rejected: they cannot say which node the others waited for.

## Before the changes

Commit 60d5c0c8 on 64 two-core AMD EPYC machines and a leader of 8 cores, one run each. All digests equal the reference's, the metro's for 1,900 ticks.

| Percent | City of 650,000 | Surge of 5 M | Interchange of 5 M | Metro of 5 M: peak | Its tail of 340,000 |
| --- | --- | --- | --- | --- | --- |
| **Ticks/s,** mean and worst | 70, 38 | 30, 20 | 12.8, 10 | 50 in the faster of two runs | 96 |
| Without the ten machines with the most steal time | 82, 48 | 38, 24 | 16.4, 13.9 | | |
| **Processors:** shard tasks | 11 | 28 | 20 | 50 | 11 |
| Event loop, tunnel and kernel | 14 | 11 | 9 | 9 | 11 |
| Steal: median machine, 90th percentile | 5, 23 | 2, 28 | 3, 25 | 2, 21 | 6, 29 |
| Idle | 62 | 49 | 58 | 31 | 62 |
| **Critical path:** computing | 7 | 9 | 8 | 13 | 7 |
| A task preempted, or behind others on its node | 36 | 65 | 45 | 85 | 40 |
| A message in transit, or waiting for the event loop | 54 | 13 | 17 | 2 | 51 |
| Horizon and tables | 3 | 12 | 31 | 1 | 1 |
| **End of a tick** after the first node, in ms: half, 90%, last | 31, 52, 63 | 93, 181, 220 | 140, 349, 393 | | 24, 45, 56 |

The metro's baseline took 1,260 s for 124,357 ticks. Its variant was cancelled after 1,400 s, at about half of its ticks, because its tail had the rate of the last column.

- **The last nodes are those with steal time, however little they own.** At any time a tenth of the machines lose 25 to 40% of their time, in pauses of up to 500 ms, even
  when nearly idle. One with 5% of shard tasks was 16% of the surge's critical path. Which machines these are changes over tens of seconds.
- **In large runs, one node at a time is saturated** while the others wait. Latency is a small part.
- **In small runs the path picks the slow messages:** 10 ms per message, where the median is 1.4 ms. Sending costs more processor time than stepping.
- **Wrong guess: that halted virtual processors wake slowly.** With a spinning process of idle priority on each core, the two cities reached 46 and 28 ticks/s.
- One recovery followed a pause of 0.7 s. All others were quarantines for round trips of 30 to 75 ms, 18 of them of one machine in the metro.

## After the first changes

**Question for 64 machines.** The new placement, the exclusion of machines with steal time and border-first steps were chosen in virtual time. What does each gain on
the machines, and what is on the critical path then?

| Commit b1756d67; ticks/s, mean and worst | City of 650,000 | Surge of 5 M | Interchange of 5 M |
| --- | --- | --- | --- |
| Commit 60d5c0c8 on the same machines | 55, 36 | 29, 17 (1,000 ticks) | |
| Defaults | 116, 168, 104, 104, 155; 39 to 110 | 47, 33 | 30, 18 |
| Rounds of 2; of 5 | 118; 164 | 44, 27; 50, 32 | 29, 18.5 (rounds of 2) |
| Without border-first steps and time slices | 94, 146, 123 | 48, 37 | 36, 26 (rounds of 2) |

The placement, the exclusion and a cheaper step came together, and were not timed singly on machines. Border-first steps gained nothing, and were [removed](pipeline.md).

## 400 machines

**Question.** On 64 machines the cause of the remaining miss is known. They cannot show what grows with the cluster: the distribution of a world of 1.2 GB, the leader's
maps and tables, the solvers' traffic, and a recovery of 200 nodes. Where does the time of the 30 M surge and of the first minutes of the 30 M metro go?

Commit b1756d67, with a threshold of 12% steal time for a contended machine.

| Percent | Surge of 30 M | Metro of 30 M with its variant, near tick 11,000 |
| --- | --- | --- |
| **Ticks/s** | 14.8, and 6.6 at worst; two recoveries | 55 each, at 10 to 13 M agents |
| **Processors:** shard tasks | 14 | 45; 56 on the median machine |
| Event loop, tunnel and kernel | 7 | 11 |
| Steal: median machine, 90th percentile | 5, 12 | 4, 22 |
| Idle | 72 | 34 |
| **A node waits** for peers; for the horizon | 28; 34 | 18; 5 |
| **End of a tick** after the first node, in ms: half, 90%, last | 129, 511, 982 | 131, 245, 308 |

- **The surge was half as fast as the third release's record, because of the new exclusion.** Nodes crossed the threshold 482 times, 88 of them while the world was distributed, and each
  crossing forced a map. The horizon then stayed just ahead of the nodes, so a new owner's tables, slices and connections had no lead: it opened its first tick 0.5 s late.
  64 machines hid this, since the crossings grow with their number. [placement-search.md](placement-search.md) has the change.
- **The metro made 1.35 billion steps per second,** with a fifth of the machines left out. It took 64 s to compile and submit, and 24 s more to its first tick. A killed node stopped commits for 0.26 s.
  Both runs were cancelled after 260 s.

**Second question for 400 machines:** does the surge still lose its time to maps, now that a changed steal time no longer forces one? 64 of the machines then stay for the
targets of that size and the whole main job.

It does not. At commit ffe5f65d the surge committed 28.9 and 42.8 ticks/s in two runs, and 6.8 and 29.8 at worst. The first had three recoveries: a pause of 1.4 s, and round trips
of 91 and 281 ms; two of them [followed a wrong map](large-runs.md). The 64 machines were a new cluster instead, since large clusters delay a node's first packet to a peer.

## After the changes

Commit ffe5f65d. The 64 machines had little steal time, and some lacked AVX-512.

| Percent | City of 650,000 | Surge of 5 M | Interchange of 5 M | Surge of 30 M on 400 |
| --- | --- | --- | --- | --- |
| **Ticks/s** of the traced run, mean and worst | 158, 120 | 51, 44 | 30, 20 | 43, 30 |
| **Limit:** the mean if shard tasks, with their halos, had all cores | 570 | 105 | 61 | 146 |
| **Processors:** shard tasks | 28 | 49 | 49 | 29 |
| Event loop, tunnel and kernel | 15 | 14 | 12 | 10 |
| Steal | 1 | 1 | 2 | 3 |
| Idle | 52 | 31 | 29 | 54 |
| **A node waits** for peers; for the horizon | 31; 1 | 34; 1 | 26; 7 | 50; 1 |
| **Critical path:** computing | 7 | 12 | 9 | 7 |
| A task preempted, or behind others on its node | 78 | 83 | 81 | 84 |
| A message in transit, or waiting for the event loop | 15 | 4 | 3 | 8 |
| Horizon and tables | 1 | 1 | 8 | 0 |
| **End of a tick** after the first node, in ms: half, 90%, last | 31, 50, 53 | 71, 120, 141 | 115, 216, 249 | 369, 631, 829 |

**What stands in the way.** Nine tenths of the critical path now lie on a node that has work queued, while the mean node is idle for 30 to 54% of the time. On 400 machines those are
ordinary nodes, with 1 to 5% steal time and the mean load, and no node is over a tenth of the path. So the slowest node changes faster than a map can follow, which comes every 4 to 6 s there.
Messages, the leader and tables are no longer the limit. What remains is a cheaper step, or a way to move work between neighbours within a fraction of a second, without a map. [imbalance.md](imbalance.md) later found that half of the loss is a lasting imbalance.

**On these quiet machines the third release is nearly as fast:** 47 and 35 ticks/s in the surge, and 116 and 61 in the small city, in one run each and without a reference. The doubling
against commit 60d5c0c8 was measured on contended machines. So most of the gain in dense crowds is tolerance of noise.

### The whole main job

The metro of 5 M with its variant, on the same 64 machines: **962 s.** The limit is about 390 s: 204 billion agent-steps on 128 cores, at the 240 ns that shard tasks took at the peak.
Of the 962 s, 13 precede the runs and 8 follow them. The baseline ended at 793 s and the variant at 954 s; its last 7,000 agents took 37,000 ticks, but only 15 s.

| Percent | Peak: twice 2.6 M agents at 66 ticks/s | Tail: 230,000 and 340,000 at 290 ticks/s |
| --- | --- | --- |
| **Processors:** shard tasks | 66, at 240 ns per step | 47, at 380 ns |
| Event loop, tunnel and kernel; disk | 10; 1.5 | 17; 1.7 |
| Steal; idle | 2; 19 | 2; 29 |
| **A node waits** for peers | 18 | 29 |
| **Critical path:** on a node with work; in messages | 99.5; 0.5 | 87; 13 |
| **End of a tick** after the first node, in ms: half, 90%, last | 54, 88, 94 | 8, 13, 16 |

The machines are mostly busy, so the job is at 2.5 times its limit for want of a cheaper step at the peak, and of thinner halos in the queues of the tail. The last nodes are last for their work, not for faults.

## The final build

**Question for 64 machines.** A replay of the traces of 400 machines shows a lasting imbalance and heavy-tailed noise, of equal cost. The cures were chosen in virtual time and
on one machine, which has neither steal time nor tunnels. Do they hold on real machines, and is the build safe for a run on 400 that cannot be repeated?

**Question for 400 machines.** The metro of 30 M has run for only 260 s. How long does the whole main job take with a machine killed every 6 minutes, and where does its
time go? And what is the surge's worst window now? Both targets are stated for this size, and 64 machines have met theirs for the metro.

### 64 machines

Commit a50aa6a5. The surge is unchanged, and the small city reaches 159 to 166 ticks/s; [imbalance.md](imbalance.md#on-64-machines) has the details. No run had a recovery or a local search, so the build went on to 400 machines.

### The whole main job on 400 machines

Commit 4f6e6298, built with profile feedback. The metro of 30 M with its variant took **1,321 s,** and three machines were destroyed meanwhile. The limit is about 270 s:
1,271 billion agent-steps on 800 cores, at the 168 ns that shard tasks took at the peak. So the job is at 4.9 times its limit.

| Phase | Ends at second | Note |
| --- | --- | --- |
| Compile and submit | 61 | One machine; 400 wait |
| First tick and fork | 72 | |
| Over 3 M agents per run | 650 | Four fifths of the steps |
| Queues at the parks, down to 100,000 agents | 1,215 | 124,000 ticks of the variant, at 135 to 330 ticks/s |
| The last agents | 1,297 | 69,000 ticks; one owner commits over 1,100 per second |
| Comparison | 1,321 | |

The columns of the metro are traces of 8 s.

| Percent | Metro at second 97: 2 M agents per run | 297: 16 M | 697: 2 M in queues | Surge, third run |
| --- | --- | --- | --- | --- |
| **Ticks/s** | 157 | 76 | 154 | 50, and 32 at worst; the limit is 156 |
| **Processors:** shard tasks | 23 | 53 | 20 | 32 |
| Event loop; tunnel and kernel; disk | 3; 7; 1 | 3; 10; 1 | 3; 11; 1 | 2; 12; 1 |
| Steal: mean, 90th percentile | 6, 16 | 5, 12 | 7, 23 | 6, 17 |
| Idle | 59 | 28 | 55 | 45 |
| **A node waits** for peers | 36 | 21 | 47 | 36 |
| **Critical path:** computing | 10 | 9 | 8 | 8 |
| A task preempted, or behind others on its node | 60 | 89 | 52 | 85 |
| A message in transit, or waiting for the event loop | 7 | 1 | 29 | 5 |
| Tables | 22 | 1 | 11 | 2 |
| **End of a tick** after the first node, in ms: half, 90%, last | 71, 109, 133 | 132, 202, 249 | 42, 74, 89 | 242, 426, 572 |
| **Why the last were last** | Tables and work | Work | Steal time of 16 to 43% | Of the six longest on the path, three for work and three for steal time |

**What stands in the way.**

- **Half of the job is a tail with a fifth of the steps,** and its rate is set by latency. At second 697 the six nodes with most of the critical path all had over 16% of steal time, although the machines were 55% idle.
  At most a fifth of the nodes may be left out, and nodes became contended 1,338 times in the first 15 minutes. A run that needs few cores should choose its owners by their steal time. That is not built.
- **The surge's mean rose from 43 to 47 to 54 ticks/s, but its worst window only from 30 to 31 to 38.** The two sets of machines differ, so this is no alternating comparison. Of all windows of 100 ticks, 38, 7 and 23% were under 45.
  In the traced run only 258 to 303 of 397 machines owned regions, and the worst window came when they were fewest. Virtual time had predicted 55 and 48; its pauses last 12 ms, and commits here stopped for up to 1 s.
- **80 ticks/s needs another design.** Even a perfect balance leaves a third to noise ([imbalance.md](imbalance.md)), and the step has no cheap gain left that keeps its digests ([node-step.md](node-step.md)).
- **Wrong guess:** from the first 260 s of an earlier run I expected 30 minutes or more. The peak made 2.4 billion steps per second, not 1.35.

**An open question about the model.** The baseline had 15 agents left at 16,000 s, and the last one left at 22,554 s; the capacity calculation gives 13,174 s. The variant has such a tail too. Only digests and counts were kept,
so it is unknown whether these agents walked far or were held up.

## The landed build, with late faults

**Question for 64 machines.** The code above was refused, and has since lost its features and gained the fixes of recovery and of the pedestrians' routes. Where does the time of the
whole job of 5 M go now? And what do the loss of the leader, SIGTERM to a tenth of the nodes and a partition of a third cost late in the runs, where ea1c0f74 halted for 212 s?
One machine cannot step 5 M agents to the end in the time available, and has no tunnels or steal time.

**Second question for 64 machines.** That run showed three costs that are now changed: the second run's history after a takeover, refills that outlast a partition, and `compare`.
The queues' rules, the allocator and the audits have changed too. What does the job take with the optimized build and only the required faults, and do those changes hold at this size?

### Method

`benchmarks/evacuation_benchmark.py --agents 5000000 --retain-ticks 1000` on 64 virtual two-core machines with TLS, three coordinators of four cores, and a client of eight that read a box of 300 m twice per second.
Each column is one run, on its own machines, whose speeds differ. Machines' shares are from `/proc/stat`, and the rest from traces of 6 to 8 s. The full size of 400 machines was not run with this code.
All digests of both jobs, 296,990 and 293,016, equal those of `throng reference`.

**The limit** is the job's agent-steps at the shard tasks' cost at the peak, on all 128 cores. It leaves out the start, the comparison, the network and the order of the ticks.

| | First job: e0b53429, default build, seed 4127 | Second job: d33c382b, optimized build, seed 5303 |
| --- | --- | --- |
| Faults | Two machines destroyed, the leader's power cut, SIGTERM to 7 nodes, 21 nodes cut off for 60 s | Two machines destroyed, the leader's power cut |
| Ticks of the baseline; of the variant | 120,344; 176,644 | 130,210; 162,804 |
| **Scenario file to comparison** | **980 s**; about 950 without SIGTERM and the partition | **839 s**; 840 are required |
| **Limit** | 325 s: 203 G steps of 205 ns. The job took 3.0 times that | 297 s: 201 G steps of 189 ns. The job took 2.8 times that |
| Ticks/s with 300,000 agents left: baseline, variant | 235, 291 | 243, 315; 300 are required |
| `compare` | 34 s | 27 s; 10 are required |
| Reads: typical, slowest 1%, slowest | 0.09, 0.19, 2.0 s. Of 1,633, 12 were refused during the partition | 0.08, 0.16, 2.1 s. None of 1,435 was refused |
| Statuses: typical, slowest 1% | 0.07, 0.14 s | 0.07, 0.11 s |

No repeated read differed, and no confirmed tick count fell. The 950 s are an estimate, from the second job's rate at the same agent counts. The second job's variant is 8% shorter, which explains about 35 s of the difference,
and another seed would miss the required time. ea1c0f74 took 2,060 s with faults like the first job's.

### Where the second job's time goes

The nodes of a run move in step, so within a phase the times to half, 90% and the last machine are those of one tick, after its first node.

| Phase | Seconds | Half, 90% and the last machine | Node's process | Network and kernel | Disk wait | Steal | Idle | What a node waits for | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Compile, submit, first tick | 0 to 14 | First tick at 12.7, 12.7 and 15.4 s | 10% | 4% | 0% | 1% | 84% | The client's compilation, for 11 s | One machine began 2.7 s late; the cause was not traced |
| Over 400,000 agents in each run | 14 to 505 | 60, 105 and 112 ms | 65% | 8% | 0% | 1% | 24% | Peers, for 22% of the time | Work at that moment: 94% of the critical path is tasks and their queue. Its nodes have the mean load, and no node is over 34% of it |
| Both runs in the parks' queues | 505 to 720 | 9, 18 and 20 ms | 44% | 11% | 1% | 2% | 43% | Peers, 37% | Tasks and their queue 64%, preemption 18%, messages 18% |
| The variant alone | 720 to 811 | 6, 9 and 12 ms. The machines' last work ends at 760, 807 and 810 s | 20% | 8% | 1% | 1% | 70% | Peers, 24%; half of the machines own nothing | The ticks are sequential: 50,000 of them, at 390 to 900 per second |
| `compare` | 811 to 839 | | 2% | 4% | 2% | 1% | 91% | Requests | The client's 8 cores for 12 s, and then the leader's event loop |

### Late faults

| Fault | ea1c0f74 | First job | Second job |
| --- | --- | --- | --- |
| A machine destroyed: the longest commit gap | Under 1 s | Under 0.7 s | Under 0.7 s |
| The leader's power cut, beyond tick 63,000: the gaps of both runs; 3 s are required | 4.1 and 23 s | 2.4 and **5.3 s** | 1.1 and 1.5 s, after [a fix](bugs/second-run-waits-for-its-history.md) |
| A third of the nodes cut off, beyond tick 61,000; 30 s are required | 191 and 212 s | 7.3 s, with 959 ticks recomputed and no election. [Refills then slowed the run](bugs/refills-outlast-the-loss.md) | |
| SIGTERM to 7 nodes | All exited after 14 s | No recovery. Two exited after 21 and 24 s, and five after 42 s, because they awaited the first two's return | |

The interchange of 5 M (seed 4128) then committed 30 ticks/s on the first job's 62 machines, and 22.6 in its worst 100 ticks, with the reference's digests.

**The last agents** of the second baseline walk at 0.6 m/s, and the very last one came 4 km to its park without turning back. **The densest cell** of the first job had 10.6 persons/m²:
[people who make way for a car](bugs/yielding-packs-against-wall.md), against a wall.

### `compare`

On the client's 8 cores, for two copies of the first baseline in directories, with byte-identical pages: 23.2 s and 110 CPU s before, 15.2 s and 77 CPU s after. The changes were timed only together;
the shares are of each build's profile, and the first profile is of a comparison through the cluster.

| Change | Share before | After |
| --- | --- | --- |
| The floor's edges are sorted along a Hilbert curve before their tree is built | 21% | 6% |
| A row's cells are one array, which is extended once per batch | 17% | 18% of the smaller total |
| Runs of columns are sorted instead of cells | 11% | 12% of it |
| Hot spots and maps visit only their rows | 7 s on one core | About 2 s |
| The next batch of samples is read while one is reduced | 5 of 8 cores busy | 7.8 |

**Wrong guess: that the client was the only limit.** Through the cluster it fell only from 34 to 27 s. In its second half the leader's event loop is 90% busy: each of 1,470 samples is a request to about 45 nodes, and a lookup for each region, the empty ones too.

### What stands in the way

- **At the peak, noise.** Tasks take 63% of the cores, and the tunnels and the kernel 8%. With every idle moment used, the first 505 s would still take 390. The slowest node changes with every few rounds, and more slack [costs a deeper halo](pipeline.md).
- **In the queues, the depth of the halo.** The variant made 290 ticks/s on 40 owners while the baseline made 255 on 11, with two thirds of the agents. On forks at tick 80,000, rounds of 2 ticks gave 254 ticks/s on 60 owners,
  rounds of 10 gave 168 on 18, and the planner's own choice 164 and 256. Those ran for only 1,100 to 1,900 ticks, including their first maps, and their digests were not compared with the reference. So the queues' 306 s hold a sixth of the steps, and no further machine shortens them.
- **Twice the limit is therefore out of reach while both runs keep pace:** 390 s for the peak and 306 for the queues are 2.3 times the limit already. It needs fewer ticks or a shorter reach in calm queues, which are changes of the rules.
- **`compare`** needs one request per node for many samples, or a reduction on the nodes. Neither is built.
- **Not changed:** smaller or larger batches in the tail ([2% in an earlier test](pipeline.md)); giving the variant more nodes early, which gains up to 85 s if it is the longer run and loses as much otherwise.
