# The independent check

A reviewer who had written none of the code listed the promises from the documents, and wrote `tests/promises` without the
simulator's checker or the cluster tests' assertions. A second such reviewer checked that work, extended it, and repeated it. A third
repeated it on the final code, after the task graph, format 3 and the narrower ghost selection. All three are models.

## Promises and how each is checked

| Source | Promise | Check of the record |
| --- | --- | --- |
| P1 | A committed tick is on two hosts | `regions` never names one host twice. With all processes killed, and at the end, runs are read from the disks without each host in turn. One host alone commits no tick that the others lack |
| P1, protocol | A crash loses no committed tick, and the committed count never falls | No answer has fewer ticks than an earlier one, during faults too; only a status with `is_confirmed` false may, and only during a fault. The disks after a crash have every tick that any client was told of |
| P2 | Each agent once; counts balance | Every row of `digest`; distinct IDs and the row count of `read`; the sum over `regions` |
| P3 | Identical to the reference | Digests, summaries, exit counts and exported ticks, for runs and for forks of forks; the first different tick of `compare` |
| P4 | A read is exactly tick T, or refused | The hash of every answer. The checker applies the box itself. A failure must have status 3 (503) and no output; status 2 only past the end or for a thinned tick |
| P5 | A cut-off side halts | The highest tick on its disks stays within one window, 128 ticks |
| runbook | The run continues by itself; a process restarts with the same command | After each fault, commits resume and every process runs. Every run finishes |
| runbook, protocol | Empty, old and damaged disks are repaired; lost ticks are recomputed; machines can be replaced one by one; a drained node is not needed | After the last fault, every run is readable and has two copies |
| protocol | The scrub repairs damage that nothing reads | After flipped bits and a scrub, the disks are read without each host in turn |
| protocol | `--retain-ticks` keeps the last ticks and every 50th, and only reads of other ticks fail | Every fourth run is thinned, forked and compared |
| cluster | An acknowledged run stays listed; `--resume` works on any node count; the processes end with `run` | `status`; three interruptions of one run; a search of the process table |

Not checked here: commit gaps and the time to repair (benchmarks), access control (`tests/cluster/test_access.py`), hung
fsync (the simulator), and that a drain causes no rollback (`tests/cluster`).

## Method

Four clients call `digest`, `read`, `regions`, `report`, `stats` and the HTTP routes, at committed and uncommitted ticks and
with boxes on agents and region corners. A fifth calls `status`, `submit` and `fork`, so that a run is always in progress.
The load is a generated city of 6,000 agents with a surge of 2,500, at 40 ticks/s, in about 100 regions on 6 nodes, of which every second has worker threads.
`check.py` then compares the record with reference runs.

| Test | Faults | When |
| --- | --- | --- |
| `test_short_schedule` | 17 kinds, in four schedules of about a minute | CI |
| `test_interrupted_run_and_corrupted_records` | `run` killed and resumed; then 17 corrupted records, each of which must be caught under the right promise | CI |
| `test_every_fault` | All 33 kinds of `faults.py`, in a seeded order | `THRONG_FAULT_SEEDS=1,2,3 pytest tests/promises`, as root |
| `test_every_fault`, with `partitions` | Six machines as network namespaces, with TLS: one node, one-way, the leader, a half, one link, the leader's machine lost, a slow link | The same |
| `test_concurrent_runs` | 7 kinds in two schedules, on the [concurrent workload](#concurrent-runs-deletions-and-the-run-list); the long tests use both workloads | CI |

The seed fixes the faults and their order, not their timing. `clients.py` and `check.py` are also scripts, for any cluster.

## Findings

| Finding | Found by | Fixed in |
| --- | --- | --- |
| **Data loss.** The world file was never copied again, nor counted as under-replicated. Replacing machines one by one, as the runbook says, made a finished run unreadable for ever. `submit` could also be acknowledged with one copy | Reading, then a reproducer. A local cluster shares one world directory, which hid it from every test | a440bbd |
| **Wrong answer.** A leader that was cut off answered "the cluster has no run" (400) for its successor's runs, and clients kept choosing it | Reading, then `test_partitions` | 607051d |
| **Wrong answer.** `catalog.bin` and `run.json` had no checksum: 16 of 333 flipped bits in a catalog changed the output of `read`, with status 0 | Ad hoc | 70a8cc0 |
| A restarted coordinator exited with "Address already in use" | `test_every_fault`, seed 8 | 615567e |
| `POST /runs` with a used ID and another definition answered 200 | Ad hoc | 607051d |
| **Wrong committed ticks.** The world file was hashed once and then used through a shared mapping. With bits flipped under a running node, 2 of 4 runs finished with about 360 of 401 digests wrong, and no error | Reading, then a reproducer; now `flipped_bits_in_use` | da0268c |
| **Wrong answer.** History that a coordinator had moved to mapped files was read back unverified: one flipped bit changed a row of `digest` | Reading, then a reproducer | 7a6f445 |
| **Wrong answer.** A finished run directory whose history was damaged in every copy read as a shorter run, with status 0 | 120 damaged copies of a reference run | c284083 |
| **Wrong answer.** `compare` of a thinned and a whole run reported density differences between identical runs | Ad hoc | fb7c4fc |
| `compare` failed for every thinned run and its fork, because it read the first different tick | Ad hoc; now in the record | 1d18111 |
| Builds with equal model versions were said to be compatible, although the encoding of a read had changed between two such builds | Reading | da0268c |
| **No progress.** A node's event loop tested every pair of regions in range to find its peers. With 3,500 regions (`--split-threshold 1`) beside fast roads, a loaded machine missed heartbeats in every generation, and repeated recoveries until it was stopped after 10 minutes | A random scenario | 062bb95 |

The cause of the failed restart is not proven. The port lay in the ephemeral range, where any socket of the machine could take it, and
a killed process releases its lock file before its sockets; 150 immediate restarts did not reproduce the latter. Both are
fixed, and the unchanged test then passed with that seed.

The first version of the check passed on the code that lost the world file: a fork, or a new leader, fetched the file again
before the last copy went. It now gives each process its own world directory, never forks the first run, and replaces the
leader's disk last. That version fails on the old code.

Since 062bb95 the search skips the regions of known peers. In 27 s of that run, a node's event loop takes 0.2 s of CPU time instead of 3 to 5 s.
On overloaded cores, 70 s had 1 recovery and 43 commits instead of 8 and 6. The results are the same, so no test that is independent of timing tells the two apart.

Every command of the command line was also tried ad hoc, with about 130 good and bad argument lists, on the documented
example and on a scenario in degrees near the antimeridian. Outputs and exit statuses were as documented.

## Review of changed tests

| Change | Verdict |
| --- | --- |
| A world directory per process, a first run that is never forked, the leader's disk last | Stricter: each removes a way in which a lost file came back by luck |
| The audit's export went from every 16th tick to every 10th and then 50th, and the final reads to multiples of 50 | **Weaker:** the deltas after the last sampled tick of a chain were not decoded. Runs that are not thinned now export every 7th tick, and read at an offset |
| The simulator scrubs every 30 s, and audits the disks after flipped bits too | Stricter, but a scrub that frequent can hide a missing repair. `tests/promises` keeps the default interval until its last step |
| The simulator lets counts fall once etcd has lost acknowledged writes | Limits only a new check, as the documents do |
| The planted mixed-tick read returns half of a chain instead of dropping one delta in four | Easier to catch. The earlier form was planted again, and is caught at seed 0 |
| `test_retention` bounds all segments by 0.7 instead of the state segments by 0.5, and compares no densities | Follows the new interval; the simulator still checks the exact set of ticks |
| The scrub test waits for new copies on the disks instead of a pending audit | As strict |
| The planted narrow ghost band shrinks the read boxes instead of only the links between regions | Easier to catch. The earlier form is back as `missing_peer`, and is caught at seed 1 |
| The planted dropped and duplicated migrants, and the shard tests, follow the new exchange | As strict; the test of borders-first steps went with that feature |
| Every local fault test ran its nodes with one thread, like the simulator | **A gap** once nodes had a task graph: no test abandoned a tick that workers were stepping. `tests/promises` now mixes thread counts |

No other fault test changed its limits, timing, workload or seed. The new `files_in_use` schedule and the new `compare` request
both fail on the code before their fixes.

Suspicions that proved wrong, each tried through the command line: a fork at a tick that its running parent then thins; a parent
deleted while its fork is queued; a leader killed just after `cancel` or `delete`; segments deleted under running nodes; all node disks
emptied under cancelled runs; and, for the skipped pedestrians and border-first stepping, four scenarios with a split threshold of 25.

## Random scenarios

A throwaway generator made scenarios unlike the tests', each rotated and moved at random, with 70 to 3,800 entities, radii up to 0.5 m, sources, zones, closures
and reopenings: towers of 5 to 10 floors 2.05 to 4.5 m apart, stacked terraces joined by connectors of 0.3 to 3 m, street grids with narrow strips and
speed limits of 2 to 45 m/s, road bridges above them, and halls with 2 cm walls and limited doors. `THRONG_SIMD` varied between and within the comparisons.

| Comparison | c31c4d9 | 0abef21 | Differences |
| --- | --- | --- | --- |
| The whole world in a shuffled order, against shards on 2 to 40 nodes with thresholds of 2 to 150, for up to 700 ticks | 354 scenarios | 103 | None |
| The same, against single entities that were stepped with only the ghosts that a region of 1 mm would read | 12.6 million steps | 3.8 million | None |
| `run` on 2 to 9 nodes of 1 to 4 threads with thresholds of 1 to 300, against `reference`: digests, reads, retention, a fork | 18, and Monaco twice without a fork | 66 | None; one further run stalled, the last finding above |
| 12,000 ticks with 32 to 42 kills, pauses, emptied disks and zeroed segments, then a fork and exports | 3 | | None |
| A hot spot on 40 nodes of two hosts, 29 to 34 of them idle, with kills; then exports without each host | | 1 | None |
| `cancel`, then a killed leader: the reported end of the run stays | | 8 | None |

The stall was at first overlooked: the driver logged only finished runs, and its count of them had stopped rising.

## Results

| Commit | Where | Requests | Result |
| --- | --- | --- | --- |
| a115ae4 | One machine, seeds 8, 21 and 22, and 16 virtual machines; answers could still lag during faults | 30,237 | No violation |
| b72c611 | One machine: `test_every_fault` and `test_partitions`, seed 101 | 7,237 | No violation; the last six findings above were outside that workload |
| b72c611 | 12 virtual machines, 11 runs of 40,000 agents | 7,002 | No violation |
| 2ac1d4f | `test_every_fault`, seed 103 | | Five failed `compare` requests, the known finding. After its fix the same seed passed |
| 64a03ea | One machine: the three long tests, seed 104 | 9,797 | No violation |
| 0d34705 | 16 virtual machines, 9 runs of 40,000 agents | 6,532 | No violation |
| c6aa493 | One machine: the three long tests, seed 105 | 6,692 | No violation |
| 52c491e, the same sources | 16 virtual machines, 9 runs of 40,000 agents | 6,808 | No violation |
| 52c491e | Simulator, seeds 7,000,000 to 7,099,999 | | No failure |
| d9c76ec | 16 virtual machines, 9 runs of 20,000 agents, 16,000 of them in the surge, so that nodes became ghost-heavy and idle | 7,063 | No violation |
| d9c76ec | Simulator, seeds 8,000,000 to 8,099,999 | | No failure |
| 0abef21 | One machine: the three long tests, seed 307 | 11,354 | No violation |
| **1f1ea6e**, the same but for formatting | 16 virtual machines, 16 runs of 20,000 or 40,000 agents, with up to 10 nodes idle. The faults hit the last 7 runs | 11,950, of which 5,422 after the first fault | No violation |
| 1f1ea6e | Simulator, seeds 10,000,000 to 10,059,999 | | No failure |
| **062bb95**, which changes only the search for peers | One machine: the three long tests, seed 308 | 9,844 | No violation |
| **062bb95** | Simulator, seeds 10,060,000 to 10,068,999, and 31,400 seeds from 11,000,000 | | No failure |

The virtual machines had 2 cores and used TLS, with a client on a further machine. Each run had 1,000 ticks at 30 per second. The faults
were three partitions of about 20 s (a half, two machines, one-way); power loss on one machine, on all, and on the three control machines;
each control machine paused; a disk limited to 10 operations per second; and a worker and a control machine destroyed.

These records were checked without fault intervals, so that any lag counted, and none occurred. The cut-off workers stored at most 10 ticks
beyond the count reported at the cut, while the other side committed 270 or more; for 1f1ea6e the sample of the two cut-off machines missed the running run, and the
longest pause of the reported count was 6.9 s, in a power loss of 4 s. The disks were audited only on one machine, and
the long tests did not run on d9c76ec, which changes only the capacities that placement uses, and was not adopted (placement.md).

## Concurrent runs, deletions and the run list

A fourth reviewer, also a model that had written none of the code, checked the release with concurrent runs, on one machine.
Random faults again found nothing. Every finding came from reading the code, and then aiming a fault or a request at it.

| Source | Promise | Check |
| --- | --- | --- |
| cluster | An acknowledged submission survives the loss of a host | The leader's host loses all disks as `submit` or `fork` returns |
| protocol | P1-P5 hold for each concurrent, moved or suspended run | Four unfinished runs of three worlds on six nodes; a node fails as it changes runs |
| protocol | Congestion tables are the same on any partition, and after forks and refills | `queues.yaml`: a build that ignores the tables differs from tick 161 |
| protocol | A deletion is final and spares forks; a cancelled run keeps its ticks | Parents are deleted just after a fork; a host returns with a disk from before. No answer may follow a deletion |
| protocol | Lost ticks are refilled | Two hosts are emptied, and the leader is killed 3 to 4 s after commits resume |
| runbook | The run list can be rebuilt, and is never empty in silence | All etcd data is removed under load |
| protocol | A fault or a moving node costs other runs no rollback | Ad hoc: 3 kills, 3 recoveries of the one run and none of the other; 5 short runs beside them, none |
| protocol | A node with a slow link is evicted, and returns | Ad hoc, at 512 kbit/s: evicted after 3 s, and back 4 s after the limit ended |
| studies | A study on a cluster survives faults | Ad hoc: 48 runs and 7 faults gave the local `study.csv` |
| http-api | No request halts other runs; the leader's memory is bounded | Ad hoc: 19 extreme submissions and 1,005 ordinary ones beside a run; 200 slow readers of 500,000 agents, 419 MiB |

| Finding | Found by | Fix |
| --- | --- | --- |
| **Data loss.** With etcd's data from before a fork, as after the loss of the two current members, the nodes removed the records that the fork shares with its deleted or thinned parent | Reading; reproduced with processes for a deletion, and in the simulator for both | Nothing is removed until the nodes have reported their runs, nor while one awaits recovery |
| **Wrong answer.** Between the start of an empty etcd and the recovery, reads, `cancel` and `delete` answered "has no run" (400) | Reading, then `metadata_loss` | 503 for such a run |
| On the default three nodes, 100 ticks of a scenario waited for the end of a long run of it (over 25 s; now 0.3 s) | Reading, then an ad hoc run | Priority by scenario, last tick and rate |
| With 995 listed runs and four unpaced ones, etcd's database reached 620 MB at about 50 writes per second. A machine with faster writes could reach the quota of 2 GB | Reading, then an ad hoc run | Compaction every 10 s instead of every minute: 120 MB |
| A scenario's name was cut within a UTF-8 character | Reading | Cut between characters |

The first fix of the wrong answer was itself wrong: a run without a reachable manifest, which no recovery lists, stayed unavailable
for ever, and a lost node's manifest stopped all removals. One batch of simulator seeds never ended, and seed 7,500,359 failed.

| Changed test | Why |
| --- | --- |
| The simulated operator also recovers the run list before it waits for submissions | A fork of a lost run was refused, and now waits for that step. Not yet reviewed by another reader |
| `test_runs_are_queued_cancelled_and_deleted` queues a paced run, and adds an unpaced one | It relied on an unpaced run waiting behind paced ones |
| The new workload reads no tick that a cancelled fork's parent had thinned | The new check was wrong; seed 72 found it, and passed afterwards |

| Commit | What | Requests | Faults | Result |
| --- | --- | --- | --- | --- |
| ede2dc4 | The earlier workload, seed 71; 2,000 simulator seeds from 7,100,000 and 7,200,000 | 8,563 | 34 | No violation |
| Before 21083ae | The concurrent workload, seed 72 | 11,994 | 39 | The wrong check above |
| 29bb344, c8fb039 | Both workloads, seeds 73 and 72 | 26,379 | 80 | No violation |
| **f317808** | Both workloads, seed 74; 5,000 simulator seeds from 7,600,000, and 1,600 more on 1c9c9ea | 26,648 | 80 | No violation |

Not fixed, and from reading only: a run that makes nodes run out of memory is restarted on others, because a dead node does not count as
the run's failure. Generations have 32 bits and a stride of 1,000, so a cluster has 4.3 million. The leader builds the models of starting runs
one at a time: 1,000 runs of a small hall took 128 s.

## Libraries against their documentation

| Subject | Result |
| --- | --- |
| etcd: a write that times out may have been applied | Repeated unchanged, and a conflict is resolved by reading the value |
| etcd: space quota of 2 GB | With 990 listed runs and unpaced commits, the database stops growing at 508 MB. A member then uses 2 GB of memory |
| etcd: a reconfiguration needs a majority | A restarted member is always removed and added. Until it has joined, the loss of another member halts commits. Bursts of restarts always recovered |
| etcd: the gateway cannot authenticate by common name | Not used; the certificate authority decides |
| cpp-httplib: `select` fails from descriptor 1,024 | Debian's build uses `poll` |
| Asio: one outstanding write per stream; buffers outlive their operation | Kept by the per-stream queue |
| OpenSSL: `SSL_get_error` needs an empty error queue | **Mismatch, fixed:** the HTTP server's threads did not clear theirs between connections |
| SQLite: with URIs enabled, a name that starts with `file:` is one | **Mismatch, fixed:** the export passes an absolute path. Every status code is checked |
| PROJ: a context belongs to one thread; `proj_trans` reports failure as `HUGE_VAL` | Each converter has its own context, and checks the range. **Fixed:** the archive, which has no `proj.db`, printed an error at any log level |
| GEOS: a context belongs to one thread; failure is a null result; constructors take ownership | A thread-local context; each geometry is checked, and released when it is passed on |
| libyaml: no limit on nesting or on the expansion of aliases | The event parser is used, with limits on both; 3 million `[` are refused in 0.05 s |
| libosmium: a name may be a URL or `-`; only `close()` reports late errors | An absolute path, and an explicit `close()`; a truncated extract is refused |

## Limits that remained in release 6e5e9a0

- A flipped bit that nothing reads stays until the next scrub, up to a day. Errors of memory or processors are not detected.
- Ticks with no copy are refused for 30 s or more before they are recomputed.
- Regions within a vehicle's range of each other are linked in pairs, so thousands of tiny regions beside a fast road step at a few ticks per second. The search for
  peers is still quadratic, at a lower cost, if some other node is out of their range.
- etcd disks restored from a backup on a majority of members lose the runs submitted since.

## Rounds, zones and transfers

Eight histories on six nodes in three zones, at commits e5507140 and 0f9ac2dd, had 48,073 requests, 142 faults and 300 runs with pedestrians and vehicles, rounds, retention,
downloads and uploads. The faults were losses of zones, SIGTERM, and failures and losses of leaders and etcd. No answer or digest differed from the reference. The check found
[lost copies of uploaded runs](run-transfer.md), now fixed, and two transfers that exited with status 2 where repeating them worked. It did not cover partitions, power loss, the
memory budget, wide checkpoints, cancellations, deletions or more than nine nodes.

The second reading of changed tests found the fault tests as strict as before, and three others weaker: the two-lane roundabout's third exit is tested at a radius of 20 m instead of
30, where some rotations miss the limit; `VehiclesReturnToAReopenedRoad` allows two more cars; and the zone test accepts two zones in the first map instead of three.
