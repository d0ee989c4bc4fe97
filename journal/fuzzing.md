# Fuzzing the parsers

**Problem.** The wire and storage decoders had tests that flip random bytes of valid data. Those stop at the first checksum or
parse error, and say nothing about the code behind it.

`scripts/fuzz SECONDS` runs six libFuzzer targets under ASan and UBSan. Their seeds come from the production encoders at
start-up, so no corpus is committed and none goes stale when a format changes.

| Fuzzer | Input | Executions per second | Executions so far |
| --- | --- | --- | --- |
| `scenario` | YAML, JSON, WKT and GeoJSON text | 1,000 | 560,000 |
| `entity` | A snapshot and deltas | 17,000 | over 2 M |
| `history` | History batches and layouts | 14,000 | 3.9 M |
| `segment` | A segment file, or a replica's frame | 1,700 | over 200,000 |
| `exchange` | A peer's entities, into a shard | 1,200 | 660,000 |
| `message` | A control message, into a simulated cluster during a start, a read, a recovery and a repair | 20-45 | about 50,000, field by field |

| Tried | Result |
| --- | --- |
| A checksum stub that returns zero, linked with `--wrap` | Reaches the code behind the checksums, but missed a planted missing bounds check for 80 s: the real checksum was the only code that read the range |
| The stub reads its bytes first | Finds that bug in 3 s. A planted off-by-one in the delta decoder takes 2 s |
| `message`, with a fixed schedule of 4 simulated seconds | 670 executions/s and no finding, because the run never started: 5,600 edges covered. Driven by committed ticks, it covers 25,000 |
| `message`, with libFuzzer's byte mutations | 23,000 executions and no finding; a planted missing length check survived 80 s. Few mutations of a Protocol Buffers message parse |
| `message`, changing one field at any depth | Two findings within minutes, both fixed: durations in a heartbeat overflowed the failure detector's arithmetic, and a frame with an unknown record kind caused an undefined shift |
| Coverage instrumentation in the ASan test build, to save a build | Not tried: it would slow every test. The separate build takes 17 CPU-minutes |

The model trusts the field values of entities, which only authenticated nodes of the same run write. So `exchange` stops before
the next step.
