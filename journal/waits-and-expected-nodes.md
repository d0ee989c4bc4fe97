# Waits that name their nodes, and the nodes that a leader expects

## Problem

Several waits ended only when the whole cluster was quiet, so they never ended on a cluster whose machines come and go. And after etcd had lost writes, a leader
confirmed a list that the reachable nodes could not vouch for.

| Wait | Before | Now |
| --- | --- | --- |
| Loading a run, listing lost runs, denying a run | 1.2 s without a new ID | 1.2 s from the first registration, and an answer or a timeout of the nodes that came by then |
| Adopting the nodes' cluster ID | 1.2 s without a new node | 1.2 s without a new cluster ID |
| `drained` | All audits current at one instant | One clean audit per run, kept until a later one finds something to copy |
| A standby's takeover, the ping interval | Grew with every ID ever seen | Count the running nodes |

Extending the first wait for each *known* node that returns was rejected: 400 known nodes that return at intervals of 0.7 s would halt a leader for 280 s.
A late node costs little, because a run whose watermark is not found is loaded again, and unknown batches cause a reload.

## When is the list complete?

Every acknowledged change is on two hosts. So the list is complete if etcd has lost nothing, or if the nodes of all hosts but one have reported.
`ClusterState.may_lack_writes` is set at the start of an incarnation, and cleared in the same write that stores what the nodes have brought. Before, the flag lived in
the leader's memory, ended when the *running* nodes had reported, and was lost with a change of leader.

| Option | Outcome |
| --- | --- |
| Set the flag only for a proven loss: an empty store, or a later term on a node | Misses a snapshot of one term, which leaves no trace |
| A witness on the coordinators' disks | Needs an fsync per commit, and is restored together with etcd |
| Set it at every start of all coordinators (kept) | After a power loss from which two hosts do not return, the status stays unconfirmed until `drain --lost`. It names the nodes |
| Also compute nothing while it is set | Rejected. It halts runs after every such power loss, and what it prevents, the computation of a deleted run, changes no result |

A draining node used to be exempt from the start of its drain, when it may still have the only copy. It is now exempt from the end, and again expected when it stores
records for lack of other hosts. Lists of earlier releases have no unfinished drains, and keep their meaning.

IDs expire on the same evidence as a drain ends. Merely forgetting them does not work, because the nodes and the coordinators remember IDs for the time after a loss of
etcd; so the last 4,096 expired IDs travel with the list of drains. An older one that a returning node brings back is expected, and expires again.

## What is undecidable

- **Holders that nothing running has heard of.** Two nodes join after a backup, and acknowledge a run while all others are down. Then etcd and the coordinators' disks are restored, and only the others start.
  Every reachable byte equals that of a cluster to which the two never came, where 400 is the documented answer. Letting a new node count only once two old hosts know it
  would decide that, but refuses all submissions after the old machines are lost. The operator must start all nodes after a restore.
- **A cancellation while at most one host answers** is only in etcd and on that host. Refusing it would keep users from cancelling a run that waits for nodes.

## Failures

- The first test of joining nodes after a loss of etcd and of the coordinator's disk showed an older hole: an empty node registered, the nodes with the cluster's ID
  were still waiting for its adoption, and the leader denied their run. They are now expected from the adoption on, and nothing is denied before it.
- Without any wait, the first returning holder of a lost run had it listed and loaded at once, and reads were refused for 3 s until an audit found the other holders.
  A listing now starts 1.2 s after the last new node that came before it.
- The flag was first cleared once the nodes had reported. In seed 3909 both holders of a lost run stopped between their report and its listing, and the status was confirmed without it.
  The nodes must now still answer when the flag is cleared.
- A leader without an ID on an empty store counted as a new cluster's. In seed 3919 a standby had not stored the ID when etcd and the power were lost, and confirmed an empty list
  before the first heartbeat of a running node. Such a leader is now unconfirmed for 1.2 s, which a new cluster's start also waits for.
- The simulator allowed any confirmed status to lack a run after a loss of etcd. It now allows that only after disks were damaged, or within a lease of the loss.
