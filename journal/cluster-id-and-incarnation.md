# A cluster ID, an incarnation, and one way to recover

**Problem.** Each remaining way to lose or deny a run began with etcd losing writes: a recovered member discarded a quorum's writes, two recovered members served
separate stores, a foreign directory was adopted, a restored backup reused generation numbers, and a new leader denied an acknowledged run. The guards tried to keep
etcd from losing anything. For that they parsed its database and appended to its log, and two cases stayed undecidable: a recovered member cannot know what stopped members have written.

**Decision.** Let etcd lose writes. The nodes already hold every acknowledged fact, so the leader merges them into whatever store serves, and the etcd layer only has to converge on one store.

| Change | What it removes by itself |
| --- | --- |
| 64-bit terms and generations, with the incarnation in the high half | The limit of 4.19 million generations |
| The incarnation is at least the Unix time | A node that a backup lacks no longer hides ticks |
| The leader lists runs without being asked | A store that lacks a run, whether from a recovery, a second store or a backup |
| The cluster ID | Foreign runs, drains and stores |
| "No such run" needs all hosts but one | The denial of an acknowledged run |
| A copied etcd directory never votes | Members with files of different moments, and with them the reason to parse those files |

## Ordering after a restore

A restore of all disks leaves no trace, so the restored cluster draws the numbers that the lost timeline used. A node that only the lost timeline had then returns
with higher history batches, which name records that no longer exist.

| Option | Outcome |
| --- | --- |
| Raise the incarnation by one in `--recover` | Misses the case: nobody runs `--recover`, and the lost timeline may have raised it too |
| Raise it by one at each cold start | The lost timeline had more cold starts |
| Rewrite the history above the returning batches | Not built. Needs no clock, but changes which batches a reader of the directories must prefer |
| At least the Unix time in seconds (kept) | A wrong clock gives the earlier behaviour: 30 s of refused reads, then a recomputation. No result depends on it |

The first frame layout took the incarnation from the high half of the payload size. That limited a frame to 4 GiB, and broke every tool that walks a segment by its sizes.
It now takes half of the prefix's checksum instead.

## Why not a majority of the nodes

The proposal was that a majority of the stored membership fences an incarnation, and that announcements reach a majority. Both cost availability that the product promises: runs and
submissions work on any two hosts, also after a cold start, which begins an incarnation. An acknowledged run is on two hosts, so silence of at most one host is the exact condition for a
safe denial. It needs no stored list of awaited nodes. Its cost is that a mistyped ID gets 503 while two undrained hosts are down; the message names them.

A first version counted a node that had answered earlier in the term. That is wrong with two stores: the node may since have followed the other leader, and stored its run.

Two leaders on two stores are allowed, since ticks are deterministic and all other facts merge. They only must not depose each other in turn. A node therefore reports whether its leader
has a lease. A validity of 2 s for that report failed in the simulator, because an idle node is pinged only every 3 s.

## What is undecidable

| Case | Why | Behaviour |
| --- | --- | --- |
| Two hosts are down, and a client names an unknown run | The answers are equal whether or not those hosts hold it | 503, naming the nodes to start or drain |
| All holders of a run joined after the backup, are down, and no running process has heard of them | Equal to a cluster that never had them | 400 until one returns |
| etcd and all coordinators are empty, and equally many nodes have two IDs | Either may be the foreign one | No ID is adopted; the log names the step |
| A directory of an earlier release has runs, and its node is unknown | It has no ID | Ignored until `cluster recover` |
| Such a directory is foreign, and has a known node's number | Equal to that node's own | Its runs are listed. Its drain list counts only if etcd lacked the nodes |

An ID that is drawn at the first election would split a cluster whose control machines are all replaced: the new leader would refuse every node. So the ID is drawn only with the first
run or drain, and until then the nodes' ID is adopted. A coordinator stores the ID only when a node shows it, so that a foreign store cannot mark it.

At first the leader stored the ID before it told the nodes. In the simulator, a second store then drew another ID in the cluster's first seconds and prevailed, although no node had that ID,
and nothing led the nodes again. A store now holds only a proposal until a node shows it. Two stores that each give their proposal to some nodes, behind a partition and before the cluster has
any ID, are two clusters; the log names the step that merges them.

## Copies of etcd's directories

`etcd-membership.md` rejected a marker with the directory's creation time, because a cluster that moves to another file system would have no member left that may vote. That objection
is gone: copies of one store bootstrap an empty successor, whose token derives from the old store's ID (and, since [J6](bugs/J6-restores-lose-etcd-quorum.md), from a random value). It gets a quorum exactly if a majority are copies, which is when the old store can have none.
A disk snapshot keeps the creation time, and counts as intact; the monitor still replaces a member that diverges or stalls.

| Option for the old values at `--recover` | Outcome |
| --- | --- |
| `--force-new-cluster` in place, as before | Needs the log writer, or drops acknowledged entries; keeps etcd's cluster ID, so the recovered member tells a working quorum that it is removed |
| `etcdctl snapshot restore` | Needs a second program, and a restored store is stale anyway |
| An empty store; import by a range request only from a directory of an earlier release (kept) | The first release stored seeds nowhere else. The old directory is archived |

A value that is damaged on all members is now deleted by its reader and restored from the nodes, which replaced two scans for damaged values.

## Returning holders of the last mark

After a loss of etcd, a run that was loaded without the holders of its last mark kept its lower count until it had recomputed the ticks: 57 instead of 221 in
the simulator, 5 s after their return. A running run was reloaded only if the run list showed lost history, and the list had been lost too.

| Option | Outcome |
| --- | --- |
| Compare the manifests' marked counts | Not built: a manifest does not follow each commit |
| Reload at any unknown batch | Not built: an ordinary change of leader can leave an unacknowledged batch, which would interrupt the run |
| Reload at an unknown batch that ends an earlier incarnation (kept) | The count is back within 5 s. After a cold start, a late node with an unacknowledged batch costs one needless reload |
