# Release review of the code

The question was whether a newcomer finds the architecture in the layout, each piece of logic once, and nothing dead. The
review followed a period of fast work (376 files changed since 1ae6701), and had to leave every digest as it was.

## What was checked

| Check | Method | Result |
| --- | --- | --- |
| Sizes | Line counts of all files and of 3,975 functions | The largest file has 478 lines, and the longest function 60 |
| Dependencies | The includes of each module against the order in `docs/architecture.md` | All point one way |
| Copies | Repeated runs of lines; functions that share token sequences; equal function, type and constant names | Below |
| Dead code | Names that occur once; protobuf fields that are never read or written; unused includes | Two getters and about 25 includes; no field |
| Docs | Links, paths, options and identifiers against the code; the constants of the protocol, partitioning and storage pages | Below |
| Reading | About a quarter of `src/`: the geometry helpers, the pedestrian step, the reports, the local cluster, the read path and the new files; the benchmarks | Below |

The compiler, the importer, the scenario reader, most of routing and the vehicle rules had the mechanical checks only.

Matching runs of lines found almost nothing: of 240 pairs, 239 were alike in shape alone, such as lists of fields. Comparing
names, and searching for each call of a library function such as `from_chars`, found the real copies.

## What was fixed

| Finding | Fix |
| --- | --- |
| `--split-threshold 010` meant 8, and so did a leading zero in `--nodes`, `--retain-ticks` and others. CLI11's `check` discards the text that a validator normalizes | The options use `transform`; a test covers it |
| Two headers defined `kRetreatRangeMm` in one namespace, as 1,500 and 10,000. No file included both, so it compiled | One is `kLaneRetreatRangeMm`. `Segment` had two meanings too |
| Seven copies of "parse all of this text as a number" | `base/number_text.h` |
| Four loops summed a catalog's cohorts; two `parse_message`; two `--threads` options and three limits for them | One of each |
| `PlaneVector` was a copy of `FloatVector` | Removed |
| The parallel loops were in `spatial`, `copy_array` in `runtime`, and `Box2` in the header of the box tree | Moved to `base` and `geometry.h` |
| Benchmarks and tests repeated the city's generation, the work directory, commit gaps, memory and CPU time readings, and scenario helpers | Shared |
| Eleven files of the model were not formatted, so the lint failed | Formatted |
| The docs counted neighbours every 16 ticks instead of 20, and omitted an option of `POST /runs` | Corrected |

The golden digest holds, and a city of 20,000 agents has equal digests for 1,500 ticks before and after the change of the vector type.

## What was left, and why

| Left | Reason |
| --- | --- |
| Point-to-segment distance in four arithmetics: integers in `spatial`, floats in `routing`, doubles in `model` and in `importer`. Likewise the interpolations, and two sine series | They round differently. Merging them changes digests or the frozen benchmark city |
| Two radix sorts, in the neighbour grid and in the reader | Their keys and buffers differ, and the first is on the hot path |
| A directory's reader and the leader each assemble a history from batches | The leader also keeps the batches, and drops those after a gap in a generation's sequence. A merge would change recovery |
| Three warnings limit their own rate, in two lines each | One runs on the injected clock, and two on the system's |
| `SegmentStore::read_chain`, `decode_frame`, `compute_remaining_distance` and `collect_entities` have callers only in tests and benchmarks | They are short, and their callers would each repeat them |
| The corridor and door experiments exist in C++ and in Python | The first is for calibration and unit tests; the second also drives JuPedSim |
| `report` and `exporter` link GEOS and PROJ through `scenario` | They convert coordinates and unite outlines. The daemons load neither library |
| Some headers include a project header only for their users | Removing those adds as many includes elsewhere |
