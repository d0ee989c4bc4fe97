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

## Format 3: a bitmap and byte planes

The model had since come to change most steps by multiples of 4 mm. In the surge, 62% of the velocities did not change, and the
four-bit code needed 0.36 escapes per entity. Zstandard decoded 1.36 bytes per entity, with two tables, and the decoder
touched every entity in every tick. Times are from a loaded machine, with old and new at once; the city has 1.1 M agents.

| Change | Bytes per entity | Encode ns | Decode ns | Kept |
| --- | --- | --- | --- | --- |
| Delta of format 2 | 0.643 | 10.9 | 8.5 | |
| A raw bitmap, and one block of the changes; patches as one sparse column per field; a chain in one pass | 0.627 | 9.2 | 4.4 | yes |
| Snapshot of format 2 | 12.4 | 131 | 110 | |
| Byte planes of each field's zigzag differences, one pass per field | 11.5 | 113 | 52 | no |
| Byte planes by 16 x 16 transpositions, with differences only for four fields | 10.9 | 70 | 43 | yes |

The one-pass decoder keeps each position as it would be after the last delta at the current velocity. A change of velocity then
adds its product with the remaining ticks, and an entity without a change costs nothing.

- **Wrong guess: the bitmap would save 0.045 bytes,** as the entropy of the sample said. The motion took 0.548 against 0.545: the
  old code's symbol for two zeros had been as good.
- **Differences make noise larger.** Taking them for all 40 planes has an entropy of 11.5 bytes, for none 12.4, and for the better
  choice of each plane 10.6.
- **The price is in small sets.** A ghost rose from 0.97 to 1.13 bytes.
- **Zstandard has a fixed cost per block** of 4.3 µs to encode and 2.2 µs to decode, and then 1.6 and 0.75 ns per byte. A fixed four-bit
  code for multiples of 4 would avoid it, and was estimated at 0.07 more bytes per agent-step, which the budget does not have.
- A bitmap that depends on whether the agent stood still would save 0.07 bytes, but needs a pass over all entities in each tick.
