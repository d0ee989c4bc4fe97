# A small leader key that fences one key per run

**Problem.** The leader's state was one value, which each renewal and each commit wrote and compared. etcd keeps 5,000 entries in memory, each with the list twice, so a member held
540 to 600 MB with 500 runs listed, and about 2 GB with 1,000.

**Decision.** The key `state` has the leader, a checksum of the other keys, and the counts of the running runs. The lists of nodes and each run have their own key, which
the same transaction writes when it changes. `RunTable` still edits one message; `StateLayout` finds the difference.

| Option | Outcome |
| --- | --- |
| Compare a revision instead of the value | Halves the entries, which still grow with the list |
| A base list and a difference in the head | The base is still rewritten every few submissions |
| One key per run, with its counts | Each commit changes the list, so a standby would read 2,000 keys at each poll, and could lose every race to replace a leader that commits |
| **One key per run, and the running counts in the head** | A commit writes one key. A standby reads the others only when the checksum changes |
| Order the runs by a link to the previous one | One damaged value would break the order. Positions with gaps need no other key |

With 1,000 runs listed, one of them committing 10 ticks/s, and three members, the highest resident memory of a member was 68 MB over 5 minutes (`VmHWM`).

A checksum that does not match means that a damaged key was deleted. The state then `may_lack_writes`, and the nodes restore the run. A head without a checksum is of an
earlier release and has the whole state; the first write divides it in one transaction, for which members start with `--max-txn-ops=8192`.

The extra read shifted the simulator's seeds, and crowd seed 9 then split a new cluster: etcd was lost just after a leader had offered its proposed ID, and the next term offered
another before the nodes had shown the first. A leader now offers or adopts an ID only 1.2 s after its election.

## Size

`src/runtime/etcd` was expected to shrink, since the nodes now restore whatever etcd loses. It went from 2,084 lines to 2,164. What could still go keeps a single old, copied or damaged
member from losing writes or the quorum: the barrier write, the trial start, the monitor and the checksums. Without them each such fault would become a loss of etcd, and an unconfirmed
status while two hosts are down. They stay.
