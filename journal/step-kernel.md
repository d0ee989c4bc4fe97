# The step kernel

## Problem

The whole system has 213 ns per agent-step and core, of which the step was allotted 120. A bare AVX-512 prototype without
walls or routing took 83.

## Design

A block of 32 nearby agents fills the 16-bit lanes, and each candidate is broadcast against all of them. Agents are
sorted into rows 4.1 m high, so a block's candidates are three contiguous ranges. Walls are culled per block. A per-agent
neighbour list with gathers was rejected without being built, and so were two candidates per vector with blocks of 16: by
count that saves 23% of the pair operations and doubles the cost per block.

## Roofline

Shares of the step in a city of 1 million at tick 300, with 70 neighbours and 180 candidates per agent, on AVX-512. The
times scale them to the best run, 154 ns. The floors are estimates from operation counts at 2.6 GHz, with four vector or
four scalar operations per cycle and no miss or misprediction; this virtual machine has no performance counters.

| Phase | Share | ns | Work per agent | Floor (ns) |
| --- | --- | --- | --- | --- |
| Read and sort | 13% | 20 | 1.2 entities of 40 bytes, 8 passes, about 110 operations | 11 |
| Load and store blocks | 10% | 16 | Two copies of 40 bytes, about 80 operations | 8 |
| Barriers near a block | 6% | 9 | A tree query per row, a scan per block | 2 |
| Gather candidates | 3% | 5 | 0.6 vectors of 25 operations | 2 |
| Sight | 6% | 9 | 3 pairs of a candidate and a wall | 5 |
| Terms within 3 m | 25% | 38 | 5.6 iterations of 52 operations | 28 |
| Near terms and ranks | 6% | 9 | 1.5 iterations of 35 | 5 |
| Velocity and walls | 4% | 7 | 0.07 vectors of 200 | 2 |
| Contact test and cell | 5% | 7 | 2 iterations of 5, and 6 edges per cell | 2 |
| Routing, vehicles, births, others | 22% | 34 | | |

The floor of the pedestrian phases is about 65 ns against 120 measured. No phase is more than a quarter, and the largest
is within 40% of its floor. Blocks are 73% full, and a candidate is in range of 39% of the lanes that it is broadcast to.

## Changes, each by itself

The machine's speed varied by a factor of 1.5 from minute to minute. Two binaries run at once on the same core, timed in
thread CPU time, agree within 1%; rows marked * were measured that way, and the others are profile shares.

| Change | Gain |
| --- | --- |
| A static permutation table instead of `hn::Compress` without AVX-512. GCC copies Highway 1.0.3's table to the stack in every call | The function that contains it fell from 45% of a whole cluster's time (275 ns) to 21% of the step (41 ns) |
| Prefetching entities, a vectorised cell test and branch-free loading, as one change | Block handling 27% to 13% |
| Culling the candidates of a wall by distance, instead of by its shadow from the block's box | 9% in a stadium on AVX-512, 6 to 10% on AVX2 * |
| A branch-free box test in the tree of barriers | 2% * |
| The due tick stored in the spawn point | Under 1% * |
| Row cursors instead of binary searches, cached barrier classes, a vectorised stall test, a shortcut for blocks that stand, and the shadow test, as one change | Nothing. The shadow test, removed later, cost what the others gained |
| Bounding the density of queues (pedestrian-rules.md) | Deep queues have 4.8 instead of 8 persons/m², so 40% fewer neighbours |

## Failures

| Attempt | Result |
| --- | --- |
| Software-pipelining the loop over candidates in three stages, on the guess that its 50-cycle dependency chain limits it | 0% * |
| Precomputing ranks in the radix sort, on the guess that loads wait for stores | 3.45% to 3.25% of the step: noise |
| Splitting the sight test into terms per lane, per candidate and per pair | 24.6% to 23.1% for the enclosing function, within noise, for 35 more lines |
| Hiding candidates that are wholly in a wall's shadow without the pair test | None: curved walls consist of short segments, whose shadows are nearly all partial |
| Skipping walls that no lane faces within 3 m | 0% * |
| Querying barriers 40 instead of 100 m ahead | 0% * |
| Rows of 8.2 m | 5 to 7% faster at 16 to 26 neighbours on AVX-512, but 1% (AVX-512) to 10% (AVX2) slower at 43 *. Not kept |

The first estimate for the whole step was 95 ns. It counted vector operations correctly, and underestimated the scalar
work per agent and per block about twofold.

## Not done

Updating the velocity only every second tick would nearly halve both the step and the deltas. It was rejected because every
neighbour must take part in every tick.
