# When an etcd member is replaced

**Problem.** A member with an empty or old disk can form a quorum with a lagging one and lose acknowledged writes. The first
answer was to replace the member at every start at which the others had a quorum. That made two new faults:

- The restart deleted intact data first. If another member died within 200 ms, the cluster had no quorum although one machine was down.
- Replacement trusted `--index`. A new machine with the default index removed the healthy member 0, and the quorum was lost for good.

## Telling an old disk from a current one

| Option | Outcome |
| --- | --- |
| A marker with the directory's inode and birth time | Not built. It misses disk snapshots, and a cluster that moves to another file system would have no member left that may vote. |
| Parsing the log's last index, and comparing it with the leader's `/debug/vars` | Not built. It depends on two internals of etcd, and misses a damaged database. |
| A permanent supervisor that reacts to etcd's exit | Not built. The process that users signal would no longer be etcd. |
| A barrier write and a trial start (kept) | Below. |

The distinction is not needed for safety. If the other members commit a write while this one is stopped, a majority without it
has every acknowledged write, so no later election can lose one, whatever this member has forgotten. The barrier is a deletion,
because a put fails during a NOSPACE alarm.

It is needed for liveness: etcd panics when the leader's commit index is beyond its log, and exits on damaged data or a removed
ID. So the member first runs as a child until it serves a linearizable read. If it does, the child is killed and `throng etcd`
becomes etcd, with the same ID. If it exits by itself, the data is renamed and the member is replaced. The ports and the free disk space are
checked first, so that their errors do not count against the data. Without a quorum the trial lasts 0.5 s. A first version skipped it there, and
one damaged directory then made every `cluster up` fail, because all members start before any quorum exists. A restored disk without a quorum of the others still cannot be recognised.

## Proving the index

etcd's `--strict-reconfig-check` refuses to remove a member that the quorum needs, but it allows removing any one of three healthy
members, and refuses to add one while another is down. So it stays off. Instead the process binds its ports, connects to the
member's URL and must receive its own random token. That proves that the member is not running, and it works behind address translation.

## Losing the majority

`--recover` runs etcd once with `--force-new-cluster` and exits. As a flag of a normal start it could stay in a service file, and
split the cluster at the next power loss. The others join with the member list that etcd returns, not with `--members`. A member
that is registered as the second of two joins without a barrier, because the first has no quorum until then.

The first version passed its tests and still left members with different values. `--force-new-cluster` drops the log's entries after
the last commit index that it has stored, but the database has already applied them; and a young cluster has no snapshot, so the new
members replayed the shortened log. A test over TLS read an acknowledged key from a new member and did not find it. The recovery now
writes until etcd has taken a snapshot, so that the others copy the database.

## A full disk

Nodes stopped at 4 MiB, and etcd exits when it cannot grow a file, so a run could not be deleted. Polling the free space would
race with fast writers, so the daemons' file system checks a reserve at every append (one `statvfs`). Against other programs,
each member holds a 16 MB file that it deletes when it starts on a full disk.

The recovery that this entry describes was replaced; see [cluster-id-and-incarnation.md](cluster-id-and-incarnation.md).
