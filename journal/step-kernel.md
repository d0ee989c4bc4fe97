# The step kernel

## Problem

The whole system has 213 ns per agent-step and core, of which the step was allotted 120. A bare AVX-512 prototype without
walls or routing took 83. The first design took about 210 on an idle AVX2 core, and the second was meant to halve that in
the worst window of the surge. It removed a quarter.

## Design

Pedestrians are sorted into rows 3.07 m high, so the neighbours of a group are three contiguous ranges. A block of 32
shares the search for walls and the work on entities. The kernel steps it in parts of one pedestrian per 32-bit lane: 8
with AVX2, 16 with AVX-512. Each part packs its own candidates, and the two 16-bit halves of a lane take two candidates at
once, which one 32-bit broadcast loads. Pedestrians that stand still, and that nobody disturbs, never enter a block.

The first design (up to commit 4c32bd4) had one pedestrian per 16-bit lane, rows of 4.1 m and one candidate per vector.
A per-agent neighbour list with gathers was rejected without being built.

## Method

The state is that of `generate city --agents 5000000 --surge 2000000 --seed 21` at tick 1,700 (about 90 neighbours) or 200
(about 65), in the reference run's tiles of about 7,000 entities; every 11th or 23rd tile is stepped for 16 ticks. The
machine is a Zen 5 at 3.4 GHz whose cores other work shared, so its speed varied by a factor of 1.6 from minute to minute.
Binaries that run at once on the same core, timed in thread CPU time, agree within 1%, and all gains below were measured
that way. Each change left a hash of all output states unchanged. There are no performance counters: instructions are
counted by callgrind, which lacks AVX-512, and time is attributed by `perf record -e cpu-clock`.

## Roofline

Per agent-step at tick 1,700, where 22% of the pedestrians are at rest and an agent has 136 candidates with AVX2 and 157
with AVX-512. Cycles are from a loaded machine, which took 190 and 144 ns in all; the best runs took 163 and 118. Bytes
are loads and stores with AVX2, estimated from the layout; only about 90 of them go beyond the caches. The floor assumes
four vector operations or six instructions per cycle, and no miss or misprediction.

| Phase | Instructions, AVX2 | Bytes | Floor (cycles) | Cycles, AVX2 | Cycles, AVX-512 |
| --- | --- | --- | --- | --- | --- |
| Read, sort and copy 1.2 entities | 219 | 400 | 37 | 61 | 68 |
| Select those who may move | 61 | 50 | 10 | 30 | 34 |
| Load and store blocks | 91 | 130 | 15 | 37 | 37 |
| Barriers near a block | 39 | 100 | 7 | 23 | 22 |
| Pack candidates, list the near ones | 190 | 950 | 32 | 77 | 34 |
| Sight | 115 | 300 | 19 | 54 | 29 |
| Terms within 3 m: 8.9 iterations of 48 operations | 613 | 430 | 107 | 175 | 100 |
| Near terms and ranks | 151 | 300 | 30 | 48 | 37 |
| Velocity and walls | 66 | 100 | 12 | 36 | 19 |
| Contact test and cell | 67 | 400 | 11 | 24 | 22 |
| Routing | 75 | | | 41 | 43 |
| Vehicles | 67 | | | 34 | 39 |
| All | 1,754 | | 280 without the last two | 640 | 484 |

The step runs at about three instructions per cycle in every large phase, so its instruction count bounds it, not memory.
The terms within 3 m are a third of that count, and 58% of the pairs are in range. With a square part, the best
shape, it would be 65%. Halving the step from here needs cheaper rules, not a better arrangement of these.

## Changes of the second design, each by itself

| Change | Tick 1,700: AVX2, AVX-512 | Tick 200: AVX2, AVX-512 |
| --- | --- | --- |
| Parts of half the size against two candidates at once, rows of 3.07 m, finer columns, wall tests as 16-bit dot products, and rank terms only within 1.5 m, as one change | 6%, 7% | -4%, 1% |
| Reading a mask's bits at their own width, because GCC made a partial register write of the wider read; adding to a table row instead of permuting indices; one pass for two lists; testing for a vehicle's retreat per block | 6%, 2% | 3%, 0% |
| Sorting 16-byte items instead of indices | 0%, 0% | |
| Skipping pedestrians at rest, stepping entities in place, and retrying a step only against the constraints that it can violate, as one change | 7%, 5% | 0%, 1% |
| Finding those at rest from the grid, without reading the walkers' entities | 2%, 5% | |
| One barrier query per 8 rows, and the lanes near a block listed once | 1%, 2% | 2%, 2% |
| Ending a barrier query at a gap of 25 m in a thin crowd | 2% at 3.5 neighbours | 0%, 0% |
| All of it, together with the changes of the same period to rules and routing, and so on another state | 26%, 21% | 9%, 13% |

Skipping those at rest has a price: neighbours are counted only in every 16th step, in which routing needs the count of
everyone anyway.

## Failures and wrong guesses of the second design

| Attempt | Result |
| --- | --- |
| Expecting 20% from the smaller parts | They have 19% fewer candidates, but packing and the set-up per wall and per part take most of that back; at tick 200, all of it |
| Expecting 25% from those at rest | 28% stand, but dominant walkers disturb a quarter of them, finding those costs 5%, and the remaining parts are wider |
| Asking the barrier tree for the surfaces near every dominant pedestrian | Cost nearly all that the skip gained. Only those on connectors need it |
| Splitting the loop over candidates in two, to shorten its dependency chain and avoid spills | 2% on a quiet core; 1% slower on a shared one. Unrolling it: 0% |
| Leaving the normals of unconstrained lanes unmasked, to save two operations | The same results, but a signed overflow in plain C++, which the sanitizer found |
| Input in spatial order | 0% (AVX2) to 1.5%; not worth larger snapshots |
| `-march=x86-64-v3` for the scalar files, `-mtune=znver3`, `-fschedule-insns` | Within 2% |
| Clang 19 | 6% before the changes to scalar code, and 0 to 1.5% after them |
| Link-time optimization over model, routing and world | 2 to 2.5% |

These were rejected by counting operations, without being built:

| Idea | Estimate |
| --- | --- |
| Headway only for candidates within 1.5 m | Saves 5 of 48 operations on 60% of them, and a second list costs as much |
| A cheaper loop for candidates behind all lanes | 3% where directions agree, less 2.5% to classify them |
| Splitting 16 pedestrians by y into two square parts | 2% with AVX2, in deep queues only |
| Rows of 1.5 m read in place, without packing | 12% more candidates and five ranges, for about what packing costs |
| Simpler weights and attention in the rules | 6 operations, or 4%, for a new calibration |
| Updating the velocity only every second tick | Would nearly halve the step and the deltas, but every neighbour must take part in every tick |

## Thin crowds

With 10,000 agents in Monaco, most blocks hold one pedestrian, and the step waits for cache misses in the mesh, the barriers
and the road footprint. The states are Monaco's at tick 400 and that of `generate city --agents 1000000 --surge 400000` at
tick 1,100, with AVX2. Several binaries shared a core of a loaded machine, which makes misses dearer: Monaco took 1,400 ns per
agent-step before the changes. The gain on an idle core was not measured.

| Change | Monaco | City |
| --- | --- | --- |
| Searching the box tree in batches per layer, instead of node by node | 2% | With the next |
| Querying the road footprint per pedestrian in blocks of up to 3, instead of listing capsules | 8 to 11% | -1% |
| Prefetching edges, capsules, tree nodes and barriers; finding adjacent rows without a search; querying the walls of a joined surface once per block; and testing a wall's distance before taking its root, as one change | 20 to 25% | 2% |
| All of it | 24 to 34% | 0.4 to 2%, which is near the noise |

| Attempt | Result |
| --- | --- |
| Expecting most of the gain from the batches, on the guess that mispredicted branches limit the tree search | Cache misses do. The search is still a quarter of the step in Monaco |
| Constructing cached barriers in place, on the guess that their copy waits for stores | 0% in Monaco |
| Separate loops over the parts of a block for the terms, the target and the relaxation, to overlap their divisions and roots | 0.3 to 0.7% in the city, and 0 to 4% slower in Monaco. Not kept |

In the city, no function of routing or vehicles exceeds 2% of the step, and they were left unchanged.

## The first design

Gains marked * were measured as above, in a city of 1 million; the others are profile shares.

| Change | Gain |
| --- | --- |
| A static permutation table instead of `hn::Compress` without AVX-512. GCC copies Highway 1.0.3's table to the stack in every call | The function that contains it fell from 45% of a whole cluster's time (275 ns) to 21% of the step (41 ns) |
| Prefetching entities, a vectorised cell test and branch-free loading, as one change | Block handling 27% to 13% |
| Culling the candidates of a wall by distance, instead of by its shadow from the block's box | 9% in a stadium on AVX-512, 6 to 10% on AVX2 * |
| A branch-free box test in the tree of barriers | 2% * |
| The due tick stored in the spawn point | Under 1% * |
| Row cursors instead of binary searches, cached barrier classes, a vectorised stall test, a shortcut for blocks that stand, and the shadow test, as one change | Nothing. The shadow test, removed later, cost what the others gained |
| Bounding the density of queues (pedestrian-rules.md) | Deep queues have 4.8 instead of 8 persons/m², so 40% fewer neighbours |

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
