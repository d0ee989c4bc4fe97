# Delta format

## Problem

Every tick of every agent is stored twice, and must decode without the model. At 300 M agent-steps/s each byte per
agent-step costs 600 MB/s, so the goal is 0.75 bytes, in a few nanoseconds of the 213 that an agent-step may take.

## Structure

- **Stable order, no IDs.** A region keeps survivors in order and appends arrivals, and the step returns results at the
  input index. A delta therefore needs no IDs and no matching. The alternative, keeping regions sorted by position for the
  step, would have needed a permutation per tick (about log2(n) bits per moved agent); it was not built.
- **One mechanism for three jobs.** A snapshot is a patch of each entity against its predecessor, a delta is a patch
  against a motion prediction, and the ghost stream to a peer is a delta of the set last sent. A ghost is thus a whole
  entity at about the cost of a stored one, and migration needs no second record type.
- **No hidden codec state.** A delta depends only on the previous entities, so a reader, a recovering node and the writer
  cannot disagree about a predictor.
- **Frames per node and tick, not files per region.** The index in memory is one 24-byte entry per frame; region
  directories stay on disk. Reading many regions' chains one region at a time would parse each directory once per region,
  so `read_chains` takes a set.

## Measurements

500,000-agent city with a 200,000 surge, ticks 1,400-1,405, first model version, tiles of up to 12,000 entities, on a
machine under other load (times vary by 1.4x; pairs were run alternately).

Order-0 entropy, in bytes per agent-step: velocity change 0.79 (joint), stall 0.036, heading 0.016, progress 0.016,
z 0.015, cell 0.005. A snapshot is 10.6 bytes per entity, or 0.08 per tick at one in 128.

| Change | Delta bytes | Encode ns | Kept |
| --- | --- | --- | --- |
| Four bits per axis, clamped; the rest as a patch; Zstandard level 1 | 1.15 (tick 1,400 alone) | 29 | no |
| Branchless escape byte instead of a patch | 0.895 | 17 | yes |
| ... with `hashLog` 6 and `minMatch` 7 | 0.879 | 12-19 | yes |
| ... with Huffman only (experimental Zstandard API) | 0.875 | 14 | no: unstable API, for 0.004 bytes |
| ... with order-0 rANS (htscodecs) | 0.898; 1.21 against 1.07 in tiles of 1,000 | 10-14 | no: its tables cost more than fractional bits save |

The wrong guess was that velocity changes rarely exceed 7 mm per tick: 16% do, and each became a branchy patch.

Contexts were evaluated as conditional entropy only: the previous speed gives 0.73, and the previous velocity change
0.68. The second needs a byte of codec state per entity, which the structure above excludes. Predicting half of the
previous change gives 0.74. So the codec is within 0.1 bytes of what a stateless one can reach, and the rest has to come
from smoother velocities in the model.

A 5-multiplication NH hash in place of XXH3-128 for the digest took 7.2-8.2 ns against 8.9-9.8, and was rejected as under 1% of a
step. `committed-step.md` reverses that decision and the one against the experimental API.
