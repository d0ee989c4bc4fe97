# Recovery

## Problem

A failure, a resume on another node count, a fork and a disk that returns old, empty or damaged all ask the same question:
which tick can be restored, and from where? The budget is a commit gap of 2 s, with a goal of 1 s.

## Decisions

- **The catalogue is the nodes' answer, not stored state.** Each node lists the spans of records that it can decode, in its
  reply to `Prepare`. A stored catalogue would have to be kept true through truncations, restores from backup and retired
  directories; an answer is true by construction. The same list drives repair.
- **Two round trips.** A separate load phase with its own acknowledgement was dropped before it was built. A loader that meets
  a corrupt record reports it, the record leaves its list, and the next generation chooses again.
- **Everyone decodes from the page cache.** The design had survivors restore from memory, which needs a copy of the state for
  every tick in the window: up to 128 times 40 bytes per agent, against a budget of 250. Decoding averages 64 deltas. Not built.
- **Every region starts a new chain.** Continuing unchanged chains across generations would save one snapshot (about 11 bytes
  per agent and copy), but availability and repair would have to follow chains through generations. Not built.
- **Generations end in three random digits.** Persisting the highest generation on each node was the plan. It costs an fsync
  per node in every recovery, and still does not stop two leaders with disjoint nodes from using one number after etcd has lost
  a write. Distinct numbers are enough, because both leaders compute the same states. Two leaders collide with probability
  1/1,000 in that case, and reads of the affected ticks then fail their digest check.
- **Liveness is a round trip.** One-way heartbeats miss a node that can send but not receive. The leader pings only nodes whose
  reports have stopped, and counts silence only while it is running itself.
- **Standbys count polls, not seconds,** so a stall of etcd or of the whole machine deposes nobody.

## Commit gap in the simulator

1,000 nodes at 30 ticks/s, with round trips of about 2 ms. These hold the protocol's timeouts and round trips, but not the time
to decode or to write snapshots.

| Fault | Gap |
| --- | --- |
| Node killed | 0.19-0.28 s |
| Node paused | 0.91-0.94 s |
| Leader killed | 1.1-1.3 s |

The pause is almost all timeout, and the rollback of all nodes is about 0.2 s. Replaying only the lost regions would need each
node to log its outgoing messages, and could save at most that; it was not built.

The ping timeout of 0.7 s is longer than the 0.4 s in the design. Three runs of 1,000 processes on 32 shared cores, at load
averages of 240 to 630 and with commit gaps of up to 2.7 s, had no recovery with it. A shorter one was not tried there.

## Takeover on real machines

With 100 nodes and 5 million agents on 25 machines, a paused leader cost up to 3.2 s, against a target of 3 s. The new leader
needed about 0.8 ms per stored tick before it started a generation, and longer when finished runs were listed. Every node sent
every history batch that it had, and the leader decoded each layout twice. Now nodes list checksums and each batch is fetched
once, layouts are decoded once, stopped runs load 2 s later, and a standby waits 10 polls instead of 12. In a local takeover at
tick 1,500, the second decoding was 0.1 s of 0.28 s, and the copies were 8.2 MB instead of 2.9. The time still grows with the
length of the run; a standby that follows the history would remove that.

## The timeout at 1,000 nodes

On real machines, no pause of 3.5 s was detected. The timeout was three times the largest recent round trip of any node, and
each recovery fed it a 2 s stall, probably pings queued behind the region map that the leader sends to every node. Now samples
from the start of a generation decay in 2 s instead of 20, and the slowest 2% of nodes can raise the timeout only to 2 s. The
three oversubscribed runs above predate this change.

On the same cluster, a read of all 4 million agents deposed an idle leader. It had asked all 1,000 holders at once; a read now
has at most 16 requests pending. Standbys also took over, repeatedly, while a leader sent 1,000 nodes the first map of a generation;
they now wait one poll per 20 nodes, which is 5 s there.

## Planted bugs

`tests/simulation/plant_bugs.py` plants each in a copy of the source. Switches in the production code were rejected, because
they would ship.

| Bug | First failing seed | Check |
| --- | --- | --- |
| `commit_on_one_copy` | 0 | P1 |
| `history_on_one_host` | 0 | P1 |
| `skipped_fsync` | 0 | P1 |
| `both_copies_on_one_host` | 0 | P1 |
| `dropped_migrant` | 0 | P5 |
| `duplicate_with_drop` | 0 | P5 |
| `stale_generation_accepted` | 2 | A node rejects the message |
| `narrow_ghost_band` | 1 | P3 |
| `mixed_tick_read` | 0 | P4 |
| `mark_before_watermark` | 0 | P1 |
| `horizon_ignores_commits` | 9 | P5 |
| `repair_to_the_same_host` | 54 | P1 |
