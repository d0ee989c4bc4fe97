# A committed count that never falls

## Problem

In a partition of 8 against 8 real machines, clients saw the committed count fall from 1,177 to 790. The three holders of the history were
on the old leader's side. After 10 s the new leader loaded what it could reach, began to recompute the rest, and answered reads from that
shorter history. The independent check saw two smaller cases: answers one tick behind just after a takeover, and the old count from a deposed
leader. No tick was lost and no state was wrong, but a client cannot tell that from the answers.

## Options

| Option | Result |
| --- | --- |
| Report the watermark, which etcd has anyway | Rejected: a reader of the directories would not find those ticks after a crash |
| **Report only the marked count that etcd holds** | One more write of latency. At high rates it shares the next watermark's write |
| Confirm leadership through the nodes while etcd is down, so that reads continue | Rejected on paper: a restarted node forgets its term, and a node that the old leader never saw cannot be asked |
| A write to etcd for every read | Exact, but adds a write to each request |
| **A lease of 0.8 s from each write, and a write when it has run out** | Free in normal operation. Reads of an unfinished run now wait during an outage of etcd, and clients see a successor no sooner than 0.85 s after the last write. The successor computes and commits meanwhile |

The status must work during an outage of etcd, because it says what is wrong. It is therefore marked as unconfirmed instead of refused.

The simulator asks every coordinator for its status and a view every 100 ms, and compares each answer with the most that was reported before
the request. Two planted bugs, a count shown before it is stored and a view without the lease, test that check.

Standbys now also hold the history ([recovery.md](recovery.md)), so the original partition recomputes summaries only if the standby has just started.

## What the simulator found

Finished runs were exempt from the lease, because no successor can have more of their ticks. One seed showed that the exemption also let a successor
show the run's end while its predecessor's lease was running. It now applies only after that lease.

| Commit | Seeds | Failures |
| --- | --- | --- |
| 904473c | 100,800 | 6: a damaged frame that no scrub met ([recovery.md](recovery.md)) |
| 2890e8b | 101,000 | 1: a damaged world file in use ([model-version.md](model-version.md)) |
| da0268c | Stopped at its first failure | The one above |
| 1345405 | 43,000 | None |
