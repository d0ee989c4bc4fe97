# Hysteresis of splits and merges

## Problem

Each split or merge starts new snapshots on two hosts and stores a new layout. Trains make a platform's load swing from
zero to several times the threshold every 15 to 90 s, which a gap between two thresholds cannot absorb.

## Options

`benchmarks/partitioning/trains.yaml`, 8 nodes, 3,700 ticks, default thresholds; each row adds to the one before. The
first train of each platform accounts for some splits in every row.

| Rule | Splits | Reversed within 100 ticks | Merges |
| --- | --- | --- | --- |
| Merge threshold at a third of the split threshold | 328 | 46 (14%) | 328 |
| Merge only after 120 ticks under it | 221 | 0 | 217 |
| After a repeated split, wait 1.5 times the last idle time | 96 | 0 | 62 |

The fixed delay meets the target of under 1% by construction, but still splits and merges once per train. A fixed delay
long enough for 90 s would keep every emptied stadium divided for minutes. Learning the delay per cell was chosen.

## Spawn points

The thresholds first counted all entities. A source is thousands of stationary spawn points, so an empty stadium began
at depth 10, and the platforms never fell under the merge threshold: 9 splits in the whole train run, which looked like
perfect hysteresis and measured nothing. Counting only agents would instead let any number of spawn points collect in
one region, and an active spawn point costs three times as much as an agent.

The weight now counts up to four spawn points per agent, and lets 65,536 idle ones split a region. The price is the
first ticks of a surge: one node steps all of the stadium's spawn points until the first split is in effect, at 35 times
the mean load on 1,000 nodes, which made the first 100 ticks the slowest of a run (11.6 ticks/s against 18). So the first map of a
large cluster also splits regions of more than 4 million spawn points over its thread count; the busiest node then starts at 3.4 times the mean.

## The threshold itself

The adaptive threshold follows the population only when it is off by a factor of 1.3, so that a shrinking crowd does not
change it at every plan. Its upper limit, on the 5-million-agent city with 16 nodes of 2 threads (one run each, on a
machine whose repeated runs differ by 10%):

| Threshold | CPU ns per agent-step | Stored bytes per agent-step | Busy cores of 32 | Ticks/s |
| --- | --- | --- | --- | --- |
| 4,096 | 654 | 1.10 | 28.2 | 13.8 |
| 8,192 | 639, 672 | 1.03 | 27.6, 25.8 | 13.9, 12.3 |
| 16,384 | 617 | 0.98 | 27.0 | 14.0 |
| 32,768 | 612 | 0.97 | 26.2 | 13.7 |

Larger regions save CPU time and lose it again to coarser balance. The guess that regions beyond the L2 cache would be
slower was wrong at this step cost. 8,192 was kept; a later pair of runs gave 18.5 ticks/s for it and 17.7 for 16,384.
