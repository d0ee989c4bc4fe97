# State deltas or replay

## Problem

The step is deterministic, so a region's next state follows from its snapshot and from what entered it: ghosts and
arrivals. Storing only those would replace the delta codec by the model, and the stored bytes would grow with the
regions' borders instead of their populations. At 30 M agents each byte per agent-step costs 600 MB/s.

## The two designs

- **State deltas** (`delta-format.md`): every entity's change, decoded without the model.
- **Replay**, commit 87a8eee, removed by 3ad0dee. A record holds the region's bounds, the change of the ghosts that its
  step read (the codec of the peer streams), the arrivals and the digest. A reader repeats up to 127 steps from the
  snapshot and checks the digest. Each region is stepped alone, because it must be replayed alone. Live reads, directory
  reads and recovery all work; a node replays only runs that it has stepped, and ghosts keep all their fields.

## Measurements

The city of 1 M agents with a surge of 400,000 (seed 17, 73 neighbours), 1,900 ticks, 4 nodes on an idle 8-core AMD EPYC.
State deltas are commit 3ad0dee. The two ran alternately, and the digests of every throughput and recovery run equal the
reference run's.

| | State deltas | Replay |
| --- | --- | --- |
| Million agent-steps per CPU second | 4.30, 4.11, 4.21 | 4.03, 3.94, 3.70 |
| Ticks/s | 37.4, 35.4, 36.7 | 40.9, 39.7, 36.0 |
| Stored bytes per agent-step, regions of up to 8,192 agents | 0.646 | 0.446 |
| ... of up to 65,536 agents (one run each) | 0.567 | 0.175 |
| ... and million agent-steps per CPU second there | 3.89 | 4.24 |
| Memory per agent, bytes | 495 | 518 |
| Commit gap after a node is killed, at 10 ticks/s | 0.25, 0.22 s | 0.65, 1.14 s |
| ... paused | 0.64, 0.56 s | 1.43, 1.34 s |
| A 100 m box, 2 clients at 1 request/s: median, maximum | 20, 58 ms (42 reads) | 157, 335 ms (30 reads) |
| After a change of the model | everything stays readable | only snapshots, digests, counts and density; the other 127 of 128 ticks need the old build |

The commands are `cluster_benchmark.py --agents 1000000 --seed 17 --nodes 4`, `commit_gap_benchmark.py` with
`--hosts 4 --faults 4 --targets node`, and `read_benchmark.py` with `--clients 2 --workloads http-crowd`.

## Wrong guesses

- **Replay would save CPU time, because it skips the delta.** At the default region size it costs 4 to 12% more: a ghost
  needs a hash lookup and arrives as a whole entity, and regions stepped alone read more ghosts than batches do.
- **Replay would store almost nothing.** Ghosts keep entering and leaving the 3 m band, at about 11 bytes each. It takes
  regions of tens of thousands of agents to reach a third of the bytes, and then a read replays that many.
- **Its higher ticks/s are not due to the format.** One region per batch left shorter idle tails in the parallel loops
  (7.1 cores busy against 6.1).

## Decision

State deltas. Replay saves 31 to 69% of the disk, which the goal of 0.75 bytes does not need. It makes a read eight times
slower, so two clients already miss the 200 ms that twenty must get. It adds 0.4 to 0.9 s to a recovery, and the model
version changes with every edit of the rules. `--retain-ticks` saves more space than replay does.
