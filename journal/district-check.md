# The independent check of districts

A model that had written none of the code repeated the [independent check](independent-check.md) on one overloaded machine. No fault test with processes had households,
hazards or variants, so `tests/promises/districts.py` adds that workload. CI does not run it.

| Promise | Check |
| --- | --- |
| P1 to P5 | The existing clients, faults and disk audit, on six nodes of three hosts, with rounds of 1 to 10 ticks |
| A fork with `--variant` equals the whole run | Its digests, reads and report against `reference --variant` |
| Persons add up | Each `/clearance` of a live run, against the census and against `read --persons` of the reference at that tick |
| Measurements, exits and roads do not depend on the partition | `series` up to a random tick, against the reference's |

## Findings

**A use after free, fixed in baa1c3d9.** Within 10 s of the first fault, nodes crashed or failed with `bad_alloc`, and later a run and the leader's recomputations hung.
A process that [started after a parking was full](households.md) kept a reference to a freed road network. No committed digest was wrong. 139 random forks without faults
had not found it.

The run that hung had no recovery in 110 s. Freed data can make the loading of a table loop for ever, which now [causes one after 20 s](large-runs.md#tables).

The other reports were the tools' own. The first is fixed, and the others remain:

| Report | Cause |
| --- | --- |
| An audit found no copy of a region, and another lost a file while reading | Both read live disks while a node rewrote a repair segment without its surplus copies. The audit now reads a copy of the files, which it repeats if one has changed meanwhile |
| Commits went on with two etcd members paused | Probably one was still in its [trial start](etcd-membership.md), whose child the signal misses. Without a restart before it, the run halted |
| The export of a thinned metro needed the world file | The audit assumes that every 50th tick is kept. Every 100th was, and equalled the reference |

## Results

| Commit | Workload | Requests | Faults | Result |
| --- | --- | --- | --- | --- |
| 493cd6c7 | District | | | The use after free, in three of three records |
| baa1c3d9 | District, seeds 1 to 3 | 8,985 | 28 | The audit's report and the etcd report above |
| baa1c3d9 | Metro of 1 million, 400 ticks, with cost slices and a world file per node | 632 | 6 | No violation |
| ffe5f65d | The same | 987 | 8 | The export above |
| ffe5f65d | District, seed 4; `test_concurrent_runs[moving_nodes]` | 1,966 | 13 | No violation; a first attempt ended at the lost file above |
| 1f9e5509 | District with the address sanitizer, and with the thread sanitizer | 892 | 9 | No violation and no report |
| **90df1c48** | District, seed 1, after the last changes of checkpoints and replicas | 684 | 8 | No violation |

- 340 random districts with two hazards, closures, moved starts and contraflow were forked on 2 to 5 nodes, without faults. Digests, reports and series equalled the whole run's, and the persons added up in every second.
- 237 copies of census, zone and hazard files, as spreadsheets and editors save them, gave the original's result, the intended change or an error. None was misread.
- The commands of the `docs/districts.md` of commit d0949bd0, except `study`, gave its figures. On two zones of Porto Alegre, the persons equalled a separate sum over the census.
- Not covered: partitions, steal time, and a late solver, since no node logged a missing slice. Only the simulator tests the last two.

## Changed tests

No fault test became weaker. Five others did: the planner's lower bound on `max_load` (1.1 instead of 1.4); the round planner's tests, with 10 revisions instead of 5 or 8 and an exact
estimator; the choice between two equal owners; the halo test, which skips foreign car origins after a round's last step; and the cars' bounds in the step of a contraflow change-over.
