# Release review of the code

The question was whether a newcomer finds the architecture in the layout, each piece of logic once, and nothing dead. No
refactoring was allowed to change a digest. Both reviews are a model's.

## First review: mechanical checks, and a quarter of the code

It followed a period of fast work (376 files changed since 1ae6701).

| Check | Method | Result |
| --- | --- | --- |
| Sizes | Line counts of all files and of 3,975 functions | The largest file has 478 lines, and the longest function 60 |
| Dependencies | The includes of each module against the order in `docs/architecture.md` | All point one way |
| Copies | Repeated runs of lines; functions that share token sequences; equal function, type and constant names | Below |
| Dead code | Names that occur once; protobuf fields that are never read or written; unused includes | Two getters and about 25 includes; no field |
| Docs | Links, paths, options and identifiers against the code; the constants of the protocol, partitioning and storage pages | Below |
| Reading | About a quarter of `src/`: the geometry helpers, the pedestrian step, the reports, the local cluster, the read path and the new files; the benchmarks | Below |

Matching runs of lines found almost nothing: of 240 pairs, 239 were alike in shape alone, such as lists of fields. Comparing
names, and searching for each call of a library function such as `from_chars`, found the real copies.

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

## Second review: reading

| Check | Scope | Result |
| --- | --- | --- |
| Reading | At b3c14ad, every file of `src/{scenario,compiler,importer,report,exporter,cli,runtime}`, `python/`, `viewer/`, `packaging/`, `scripts/`, `verification/`, `benchmarks/` and `tests/`. Not the other modules of `src/` | Below. Every test asserts something |
| Files as they are saved | 135 variants of a YAML, a JSON, a GeoJSON and a WKT sample: encodings, byte order marks, line ends and the like | Each is read as the original, or refused with the cause |
| Docs | Every page was read. The commands for one machine were run: run, fork, compare, study, export, a lasting cluster, the HTTP API, the Python client and both packages. Not the benchmarks, systemd or real machines | The commands work |

The mechanical checks had found none of these faults. Each now has a test.

| Fault | Fix |
| --- | --- |
| The import dropped an OpenStreetMap multipolygon that has a node member, such as a label or an entrance, without a message | Members that are not ways are ignored |
| Geometry that declares Web Mercator was taken as metres, so a venue in Berlin was 1.64 times too wide | Refused where the scale error exceeds 1% |
| `export --level` left out flat connectors, which all imported stairs are, and so cut the trajectories on them | They belong to the level on which they start |
| `--output` replaced a symbolic link instead of its target | The link is resolved first. Standard output is refused, since replacing it would discard what a redirection had appended |
| A scenario file with a Latin-1 name gave the run a name that is not UTF-8, so `report --json` of that run always failed | Invalid bytes are replaced |

| Copy or misplacement | Now |
| --- | --- |
| 13 conversions of millimetres to metres and of ticks to seconds | `base/units.h` |
| The road compiler had its own disjoint sets, parallel loop and list of errors | It uses those of the other compiler passes |
| The report, the comparison and the study each listed the measures | `report/measures.h` |
| About 22 integer options repeated their validator, and two lacked it | `add_integer_option` |
| `--close` had its own number parser and time limit; the scenario writer had its own atomic write, without an fsync | Both use the common ones |
| Text helpers and file reading were in the scenario parser; progress and credentials were in the cluster command | Files of their own |

Before and after these changes, the generated city of 60,000 agents and the import of Monaco are equal byte for byte. So are the
world file, 100 ticks of digests, the reports and the three exports of both, of the examples and of the golden scenario.

### The suppression of a ThreadSanitizer report

Commit acb3baf suppresses "unlock of an unlocked mutex" under `send_to_leader`. It was checked independently:

- The fault tests keep their conditions, timeouts and seeds; only an assertion's message changed.
- The disassembly of cpp-httplib's `ClientImpl::stop` shows a call of `pthread_mutex_lock` and a tail jump to `pthread_mutex_unlock`.
  The mutex is used correctly, and the existing suppression of calls from that library hides only the lock.
- The new test fails with the old suppressions, and passes 15 of 15 times with the new one.
- A data race planted in `send_to_leader` is still reported, and so is a bad unlock planted in its caller.

## What was left, and why

| Left | Reason |
| --- | --- |
| Point-to-segment distance in four arithmetics: integers in `spatial`, floats in `routing`, doubles in `model` and in `importer`. Likewise the interpolations, and two sine series | They round differently. Merging them changes digests or the frozen benchmark city |
| Two radix sorts, in the neighbour grid and in the reader | Their keys and buffers differ, and the first is on the hot path |
| The compiler's `SegmentIndex` beside `BoxIndex` | They order ties differently, so a merge changes compiled worlds |
| Three warnings limit their own rate, in two lines each | One runs on the injected clock, and two on the system's |
| `compute_remaining_distance` and `collect_entities` have callers only in tests, benchmarks and the verification | They are short, and their callers would each repeat them |
| The corridor and door experiments exist in C++ and in Python | The first is for calibration and unit tests; the second also drives JuPedSim |
| `report` and `exporter` link GEOS and GeographicLib through `scenario` | They convert coordinates and unite outlines. The daemons load neither library |
| Some headers include a project header only for their users | Removing those adds as many includes elsewhere |
| Geometry in a projection whose unit is the foot is taken as metres | Recognizing it needs a database of coordinate systems |
