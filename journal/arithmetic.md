# Arithmetic: the same bits on every processor

## Problem

A tick must be bit-identical however the agents are grouped into regions, in whatever order they are stored, and on
AVX-512, AVX2, SSE4 and NEON. Float sums depend on their order, FMA and approximate reciprocals differ between targets,
and a position relative to a region's corner rounds differently in each region. The starting model needed a square root
and three divisions per pair.

## Options

| Option | Assessment |
| --- | --- |
| Floats per pair, truncated to integers before summing | Exact, 16 lanes with AVX-512. Needs a conversion per sum, and a square root and a division unless the terms are rewritten. Not built |
| Neighbours sorted by ID, float sums | A sort per agent. Not built |
| 16-bit fixed point per pair, floats per agent | 32 lanes, no conversion, and sums are order-independent by construction. Built |

The choice was by operation count, not by a measured comparison: with 32 lanes, the candidates of a block are shared by
twice as many agents, which at 1.5 persons/m² gives 4.9 instead of 7.4 loop iterations per agent.

## What 16 bits required

- **Offsets.** Positions are relative to the block's centre, times 4. Their difference is exact and so independent of
  the centre; it saturates only beyond 8 m. That limits a block to 10 m. Unscaled offsets would resolve the 3 m range to
  11 mm; times 4 it is 0.7 mm, and the threshold is set so that nobody beyond 3 m is ever seen.
- **No division.** The headway x + 3.3 y²/x became max(x + |y|, 5|y| − x), which is within 10% of it up to 45 degrees.
  The repulsion f(d)/d became the fourth power of a linear function of d². The lateral weight 1/(1 + (y/0.9)²)² became
  (1 − |y|/4.1)⁴.
- **No square root in the contact test.** A step may approach a neighbour by (d² − R²)/4d, a lower bound on half the
  gap. The limit has a margin of three units, and at contact it is −1 rather than 0. With 0, rounding would let two
  bodies creep into each other by 0.1 mm a tick.
- **Sums.** Signed sums wrap and non-negative sums saturate; both are associative. `MulFixedPoint15` differs between x86
  and NEON only for −32768 × −32768, so one operand is always bounded.

Sight is decided in exact 32-bit cross products, which fit because no wall is longer than 32 m. Culling must never change
a result, and with exact tests a conservative cull provably does not.

Per-agent floats come from integer differences and use only + − × / and the square root, under `-ffp-contract=off`.
Rounding adds 1.5 × 2²³ instead of calling `NearestInt`, whose scalar version is a different algorithm.

## Result

One digest on AVX-512, AVX2, SSE4, SSSE3, scalar and NEON, with GCC 12 and Clang 19, at the first attempt. A test repeats
2,000 steps of random buildings with shuffled groups of 1 mm to 1 km and the smallest legal halo.

## Wrong guesses

- **Walls are one-sided.** True for sight, false for bodies. The side of a stair has no thickness, and from in front of
  the stair's mouth its free end is back-facing, so bodies entered it: 3 of 12 random buildings had an overlap or a wall
  crossing. Obstacles now count from both sides.
- **Occluded neighbours can be ignored, or must all be kept, in the contact test.** Ignoring them allows an overlap round
  the end of a wall, and keeping them lets a crowd act through a thin wall. A near pair without sight now collides only
  if a flood fill of the mesh connects the two near their midpoint. It is rare enough to be scalar: 0.3 to 0.6% of the
  step.
- **A floating-point relaxation reaches its target.** After rounding to millimetres it stops up to 1.6 mm short, and
  after quantising, a walker at 0.05 m/s never starts. Slow and lone walkers now change by at least 1 mm.
