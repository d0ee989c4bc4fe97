# Baseline

The baseline is commit **1ae45ed**, the first with the whole main job and all of its tests. The benchmark city's generator
has been frozen since 8b126b0. Later versions are timed against it with

```sh
benchmarks/cluster_benchmark.py --agents 5000000 --surge 2000000 --nodes 16 --seed SEED
```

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
