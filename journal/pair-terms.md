# Cheaper pair terms

## Problem

The neighbour passes took about 360 of the 800 cycles of a committed agent-step, and the goal allows 520. Their largest part
was one loop over all candidates within 3 m, of 48 vector operations (69 instructions with spills) per two candidates. Two
rounds of tuning had left the rules alone (step-kernel.md). The aim was half the cost, with every visible neighbour within
3 m still in every step. The result is about 30% less.

## Method

The states are those of `generate city --agents 5000000 --surge 2000000 --seed 21` at ticks 200, 900 and 1,700, computed
with the old rules; a sample of their tiles is stepped for 16 ticks. Old and new binaries ran at once on one core of a loaded
Zen 5, and the least time of each tile and tick counts. Instructions are from callgrind, with AVX2, at tick 900.

## Design

| Set | Candidates per part of 8, tick 1,700 | Operations per two candidates | Terms |
| --- | --- | --- | --- |
| Within 3 m | 163 | 12 | The count and the first moment of the offsets. They are rotated into the walker's frame once per walker |
| Front disc | 49 at a radius of 1 m | 33, and 4 to pair them | Headway, evasion, and the sums for the stall rule |
| Within 0.78 m | 32 | 22 (28 with unequal radii), and 4 | Repulsion and constraints |

Only neighbours ahead matter for headway and evasion. A disc that touches the walker from ahead reaches 1.9 m with the area of
an isotropic range of 0.95 m, provided that the walkers of a part have similar directions. Its weight is zero at the walker, which
removes the tests for "ahead" and "self".

The constraint test rounds both products up, by negating the step. A zero normal then satisfies a limit of zero, so the lane's
own entry needs no mask, and the limit is one saturating subtraction.

## Gains

Time of the whole step, routing and vehicles included, relative to the old rules:

| Stage | Tick 200: AVX2, AVX-512 | Tick 1,700: AVX2, AVX-512 |
| --- | --- | --- |
| Three loops, a front disc of 1.16 m, and a second radial weight in the 3 m loop | 0.93, 0.98 | 0.87, 0.90 |
| No second weight, 1.06 m, the 3 m loop unrolled, a byte table for packing, and no mask at the end of a window | 0.85, 0.91 | 0.83, 0.90 |
| The final rules, against a base whose other phases had become faster | 0.82, 0.86 | 0.85, 0.86 |

Each change by itself, in instructions per agent-step:

| Change | Before | After |
| --- | --- | --- |
| Moments and the front disc instead of the one loop | 548 | 348 |
| No second radial weight, and the 3 m loop unrolled four times, which also hides GCC's copies of the accumulators | 187 | 135 |
| Radius 1.16 to 1.06 m | 161 | 146 |
| Radius 0.95 m, and no clamp on the lateral offset | 146 | 124 |
| Constraints rounded up, and a variant for equal radii | 100 | 83 |
| Byte table, no end mask, and a range that GCC cannot fold (it compiles a comparison with a constant to two instructions) | 273 | 255 |
| Listing ranked candidates in a pass of its own, only if there are any; the front list took its position in the shared pass | 21 | 37 |
| The pedestrian step from the blocks on, in all | 1,192 | 913 |

Neighbours are now counted exactly only in every 20th step; the rules use the weighted count.

## Calibration

About 50 measurements were fitted at once: corridors, wide streets, doors, counterflow, opposed crowds, queue density, velocity entropy,
RiMEA 5 and 12, single file, stairs, spreading over parallel routes and the clearing times of ten jam layouts. One evaluation takes 1 to
2 s. Each iteration regressed the logarithms of all measurements on the constants, from 32 to 48 mirrored pairs of samples, and took a
damped Gauss-Newton step. The loss fell from 327 to about 50 in three iterations. Losses are comparable only within one group of rows.

| Variant | Loss | Outcome |
| --- | --- | --- |
| With a second weight (1 − *d*²/9)², to tell a narrow corridor from a thin crowd | 45 | Dropped: the front weight does that |
| Without it | 46 | Kept |
| The old headway cone | 56 | Kept |
| Headway *x* + 2.5 \|*y*\|, four operations fewer | 78 | Dropped: wide streets came out too fast, and stairs slower |
| No moment, so 8 operations within 3 m; the imbalance from the count less the front weight | 380 | Dropped: the 5 m door passed 2.16 (limit 2.35) and opposed crowds 0.69 |
| Lateral offset clamped at 0.3 m | 56 | Dropped |
| Not clamped | 52 | Kept; the fit also shrank the disc from 1.02 to 0.94 m |

The fits drove a quadratic slowdown, the front weight's share of the imbalance and an offset of the closing speed to about zero.

The first fitted rules passed every test and missed three verification checks: the last of six gates got 7.4% of the people (limit
8.3%), and the city had 3.5% more neighbours. The old sidestep had spread crowds from 3 m away, which no fitted measurement showed. The
lateral moment had been dropped as having no effect; with it back, the gate gets 10%. A suspected cause, a noisier test for opposed crowds,
changed nothing.

RiMEA 5 failed in 9 of 400 seeds (11 before), and one was among the ten of its first check. In most failures the walker stood in a pocket
between a person and a wall or another person. Ranked walkers in a thin crowd now try each side for 2 s, which made it 3 or 4 of 400, and 0.9%
instead of 1.8% in 3,600 other runs. Slowing them during the detour made it 9%, because they then stall further.

## Costs

The new rules stored 3.8% more, so the quantum of a change of velocity rose from 4 to 5 mm per tick. By itself, that took 4.4% off the
stored bytes, and 0.01 m/s off the speed in thin corridors. The table includes it.

| Measure | Old | New |
| --- | --- | --- |
| Stored bytes per agent-step; reference run of 1 M agents, 1,900 ticks | 0.646 | 0.641 |
| Its mean neighbour count | 73.0 | 74.0 |
| Its share of walkers at tick 1,900 (with the old quantum) | 55.3% | 55.6% |
| 1,000 against 1,000, four seeds: flow; peak density | 0.93 to 0.94; 5.8 to 6.2 | 0.88 to 0.90; 6.1 to 6.4 |
| 3,000 against 3,000 | 0.48; 6.4 | 0.41; 6.5 |
| Single file at 1.7 per metre, in m/s; the measured band is 0.07 to 0.38 (old quantum) | 0.26 | 0.36 |
| Largest error of a corridor speed, in m/s | 0.10 | 0.12 |
| Clearing time of a two-way door with deep crowds, extrapolated from 120 s (old quantum) | 520 s | 280 s |

## Failures and wrong guesses

| Attempt | Result |
| --- | --- |
| Expecting half from the operation counts | The two lists cost as much as half of the 3 m loop, and packing did not get cheaper. Both wait for a chain from a mask through a table to a store |
| Blaming that on loads that wait for the addresses of earlier stores | A test loop showed no such wait |
| Leaving the sums uninitialized with an implicit constructor, to avoid a `rep stos` per part | GCC on aarch64 refuses to inline the vectors' constructors into it. An explicit one works |
| `-fno-tree-pre`, against GCC's copies of accumulators | 1% fewer instructions, and no time |

These were rejected by counting operations, without being built:

| Idea | Estimate |
| --- | --- |
| 8-bit offsets | A resolution of 64 mm would blur the range by 90 mm, and so shorten it. With an exact 16-bit distance, 24 operations against 33 for the old terms simplified |
| Headway and evasion within an isotropic 1.5 m | 38% of the candidates instead of 24% for walkers with one direction |
| One list and one loop for the front disc and the near set | Their union is 12 to 16% larger than the front list; about 17 instructions more per agent-step |
| Repulsion that ends at 0.66 m, with constraints listed by each part's greatest step | 16 instructions, or 1% of a committed step, for another calibration |

## What remains

With AVX2 at tick 900, at commit f3232c3. The floor assumes four vector operations or six instructions per cycle, and no misprediction.
Times are shares of a profile of 146 ns.

| Phase | Instructions | Floor (cycles) | Time (ns) |
| --- | --- | --- | --- |
| Pack candidates, list two sets, and the velocity | 251 | 42 | 20 |
| Within 3 m | 135 | 27 | 12 |
| Front disc | 124 | 24 | 11 |
| Near terms and ranks | 120 | 22 | 12 |
| Contact test | about 35 | 6 | 4 |
| All | 665 | 121 | 59 |

The old floor was 207 cycles. No loop dominates any more. In the front and near loops about a fifth of the pairs are in range, because a
part is 2.4 m high and the discs are under 2 m wide; smaller groups of lanes would need more lists than they save.
