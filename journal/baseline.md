# Baseline

The baseline is commit **1ae45ed**, the first with the whole main job and all of its tests. The benchmark city's generator
has been frozen since 8b126b0. Later versions are timed against it with

```sh
benchmarks/cluster_benchmark.py --agents 5000000 --surge 2000000 --nodes 16 --seed SEED
```

## Figures

An idle 32-core AMD EPYC without AVX-512; seed 23; the two commits alternately, three runs each, in the order shown. Every run's
digests equal its reference's, and none had a recovery.

| Measure | Baseline, 1ae45ed | 5c2acd7 |
| --- | --- | --- |
| Seconds to the first tick | 1.19, 1.22, 1.09 | 1.09, 1.18, 1.12 |
| Ticks/s, mean | 17.43, 17.48, 17.50 | 17.53, 17.77, 18.12 |
| Ticks/s, worst 100 ticks | 13.58, 13.87, 13.78 | 13.32, 13.41, 13.78 |
| Commit gap, p99 (s) | 0.152, 0.147, 0.151 | 0.119, 0.119, 0.120 |
| Million agent-steps/s per core | 2.48, 2.51, 2.52 | 2.48, 2.56, 2.64 |
| Memory per agent (bytes) | 473, 472, 484 | 557, 544, 548 |
| Ghost bytes per agent-step | 0.056, 0.056, 0.059 | 0.057, 0.058, 0.058 |
| Stored bytes per agent-step | 0.723, 0.723, 0.725 | 0.715, 0.716, 0.716 |
| Neighbours per agent | 81.2 | 82.6 |

The optimizations between the two commits gained nothing measurable end to end on this processor, and memory grew by 16%. The
cause of the growth is not measured; the route cache per cell and the batching of small regions came in that interval.

## After the work on the step and the shard

The same machine type; seed 47, which no change was tuned on; alternately, in the order shown. The baseline ran 16 nodes, and ab1be73 its
default of 2 nodes with 16 threads. Every run's digests equal its reference's, and none had a recovery.

| Measure | Baseline, 1ae45ed | ab1be73 | Ratio of the medians |
| --- | --- | --- | --- |
| Seconds to the first tick | 1.13, 1.11, 1.15 | 1.47, 1.46, 1.55 | 1.30 |
| Ticks/s, mean | 17.13, 16.89, 17.79 | 22.56, 24.16, 22.56 | 1.32 |
| Ticks/s, worst 100 ticks | 13.56, 13.06, 13.68 | 17.83, 19.89, 18.93 | 1.40 |
| Commit gap, p99 (s) | 0.147, 0.153, 0.141 | 0.096, 0.087, 0.089 | 0.61 |
| Million agent-steps/s per core | 2.45, 2.41, 2.60 | 3.11, 3.32, 3.13 | 1.28 |
| Busy cores | 27.9, 27.9, 27.3 | 29.1, 29.2, 28.9 | 1.05 |
| Memory per agent (bytes) | 479, 477, 484 | 250, 250, 252 | 0.52 |
| Stored bytes per agent-step | 0.725, 0.725, 0.726 | 0.654, 0.654, 0.654 | 0.90 |
| Neighbours per agent | 81.0 | 76.6 | 0.95 |

The rules changed too and pack crowds less densely, so a part of the gain is 5% fewer neighbours. A part of the gain in memory is the lower
node count: before any other change to the allocator or to routing, four nodes took 355 bytes. The first tick became later in the interval
in which the compiler got a fixed trim threshold; that cause was not isolated.

## After the work on thin crowds and allocations

The same machine type, method and node counts; seed 61, which no change was tuned on. Every run's digests equal its reference's, and none
had a recovery.

| Measure | Baseline, 1ae45ed | c6aa493 | Ratio of the medians |
| --- | --- | --- | --- |
| Seconds to the first tick | 1.14, 1.17, 1.11 | 1.82, 1.65, 1.57 | 1.46 |
| Ticks/s, mean | 17.59, 18.40, 18.04 | 23.93, 25.00, 24.82 | 1.38 |
| Ticks/s, worst 100 ticks | 13.84, 14.11, 14.63 | 19.16, 19.61, 19.90 | 1.39 |
| Worst 100 ticks as a share of the mean rate of counted work | Not reported | 0.749, 0.733, 0.700 | |
| Commit gap, p99 (s) | 0.141, 0.139, 0.133 | 0.085, 0.086, 0.080 | 0.61 |
| Million agent-steps/s per core | 2.51, 2.71, 2.59 | 3.30, 3.44, 3.39 | 1.31 |
| Busy cores | 27.7, 26.8, 27.5 | 28.9, 29.0, 29.2 | 1.05 |
| Memory per agent (bytes) | 516, 520, 505 | 254.5, 250.0, 247.5 | 0.48 |
| Stored bytes per agent-step | 0.743, 0.744, 0.742 | 0.664, 0.664, 0.664 | 0.89 |
| Neighbours per agent | 80.7 | 76.4 | 0.95 |

The baseline's rates are 4 to 6% higher than with seed 47, so much of the difference from ab1be73 is due to the seed or the host. Relative to
the baseline, the worst window is unchanged (1.39 against 1.40), and the rate per core rose by 2%, which is less than the range of the runs.
The first tick became later again; the cause was not measured.

## After the redesign of the pair terms and the task graph

The same machine type, method and node counts; seed 89, which no change was tuned on. Every run's digests equal its reference's, and none
had a recovery.

| Measure | Baseline, 1ae45ed | 1f1ea6e | Ratio of the medians |
| --- | --- | --- | --- |
| Seconds to the first tick | 1.26, 1.14, 1.14 | 1.62, 1.65, 1.62 | 1.43 |
| Ticks/s, mean | 17.30, 17.54, 18.32 | 37.25, 39.14, 40.87 | 2.23 |
| Ticks/s, worst 100 ticks | 13.65, 13.50, 14.10 | 28.54, 32.17, 32.41 | 2.36 |
| Commit gap, p99 (s) | 0.142, 0.134, 0.132 | 0.057, 0.059, 0.054 | 0.43 |
| Million agent-steps/s per core | 2.42, 2.52, 2.71 | 4.75, 4.99, 5.20 | 1.98 |
| Busy cores | 28.4, 27.6, 26.8 | 31.4, 31.4, 31.5 | 1.14 |
| Memory per agent (bytes) | 472, 485, 491 | 223, 225, 226 | 0.46 |
| Stored bytes per agent-step | 0.721, 0.723, 0.724 | 0.701, 0.702, 0.701 | 0.97 |
| Neighbours per agent | 80.2 | 76.5 | 0.95 |

Both commits became 10 to 12% faster from their first run to their third, so that spread is the host's. With seed 73, f3232c3 had 4.96 to 5.11 M
agent-steps/s per core against 3.40 to 3.70 M for b3c14ad. That build had a buffer overrun (fixed in c3acb60), but equal digests.

The peer benchmark then gave only 4.34 M with seed 1, so that seed was timed too. 1f1ea6e had 5.03, 4.85 and 4.89 M, alternating with 213dffc at
4.94, 4.70 and 4.70 M. The worst windows were 23.4, 29.6 and 31.7 ticks/s, and 29.7, 29.0 and 29.6. The only change of the sources between the
two shortens the search for peers; the cause of the 4% between their medians, and of the one slow window, was not found.

The earlier tables' share of the mean work rate is the least of any window. It fell to 0.712, 0.648 and 0.674, under the 70% that it had
just met. That window turned out to be ticks 50 to 150, with the fewest neighbours, and not the worst window of the surge: cheaper pairs
raise the mean work rate and help those ticks least. The benchmark now reports both. The slowest window has 1.005, 1.085 and 1.044.

## Acceptance run

At 0f242b5, seven commits earlier, on 32 AVX-512 cores that other work kept at a load of 60-80, so only the CPU figures mean
anything. 5 M agents, 2 M in the surge, seed 1, 16 nodes: all 1,901 digests equal the reference's.

| Measure | Value |
| --- | --- |
| Agent-steps/s per core, all processes | 2.67 M, at 81 neighbours per agent |
| Stored and ghost bytes per agent-step | 0.74 and 0.075 |
| Splits, merges, greatest depth, recoveries | 252, 11, 10, 0 |
| Agents present at tick 1,800 | 92.6% |

A city of 20,000 with a surge of 8,000 ran to its end on 4 nodes: 19 splits, 37 merges, back to one region, nobody left.

Commits before 7206fcc have a race in routing that can change headings between runs. It showed from d9e0323 on, and not in
this run, but a digest mismatch in a baseline run would be that fault.

## Commit f860fcad

The city of 5 M with seed 137, for only 600 ticks, in three alternating pairs on an idle machine of 32 cores with AVX2. Each run has the digests of its own commit's reference.

| | Baseline | f860fcad |
| --- | --- | --- |
| Ticks/s | 23.0, 23.1, 23.4 | 41.7, 44.6, 42.0 |
| CPU seconds | 699, 688, 680 | 436, 418, 438 |
| Bytes of memory per agent | 410, 420, 434 | 406, 381, 416 |
| Neighbours per agent | 66.9 | 61.1 |

The ratios are worse than the earlier ones. These ticks end before the surge's peak, so they neither show nor exclude a regression.
