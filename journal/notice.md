# Nodes that leave, and surplus copies

## Problem

SIGTERM acted like a crash: a rolling restart of 42 processes caused 37 recoveries. With 5 s of downtime per node it also grew the stored state by 49%, because nothing removed a third copy.

## Leaving

| Option | Outcome |
| --- | --- |
| The node requests `cluster drain` for itself | Rejected. The drain is stored in etcd and outlasts the process, so a restarted node would stay out of service |
| A flag in the heartbeats, for the life of the process | **Chosen.** A new leader learns it within a ping, and it needs no etcd |
| Exit when the status says `drained` | Rejected. That needs every run fully repaired and two other hosts, so a node would wait for unrelated repairs, or until its timeout at each shutdown of a whole cluster |
| Exit when an audit finds none of this node's records left to copy | **Chosen.** At first that also held when nothing could be copied, which [lost data](bugs/D3-nodes-exit-with-sole-copies.md) |

The leaving node is the source of its own copies, because it no longer computes and so needs no pauses. It uses four targets, and does not wait for an earlier round of repair.
I did not measure those two by themselves, nor a node with gigabytes.

`benchmarks/machine_loss_benchmark.py --agents 200000 --nodes 63 --ticks 600`, three runs on an idle 32-core AMD EPYC: 7 of 63 nodes exited 0.99, 0.87 and 1.41 s after SIGTERM, with no recovery and no commit gap above 0.06 s.

## Surplus copies

| Option | Outcome |
| --- | --- |
| Remove any third copy, and rewrite the segments | Rejected. Originals share 256 MiB segments with needed records. Two leaders could each remove another copy, so it would need fencing. It would also remove old checkpoints, which let refills run side by side |
| Repair writes segments of its own, and copies rank in a fixed order | **Chosen.** A copy goes only if two that rank before it suffice, so outdated decisions are harmless. After a restart whole segments are surplus, and nothing is rewritten |

A random seed found a fault in the first version. Repair can copy a record to the node whose original is damaged, and a scrub is content with either. Once that repair copy was removed, the node listed
the damaged original again, which ranked first and made another good copy surplus. The node now verifies what it still lists of the removed spans, before an audit counts as complete.

Not removed: third copies of earlier releases, copies of refilled records, and copies in a deleted parent's directory.

## A node fails every 10 s

The target was 90% of the rate, with one node of 64.

| `loss_benchmark churn --agents-per-node 4`: 64 simulated nodes at 34 ticks/s | Rate |
| --- | --- |
| Killed, and restarted after 1 s | 99.2% |
| Silent, and replaced by an empty one after 5 s | 95.0% |
| Given notice, and restarted after 5 s | 99.7% |

The simulator's tasks take the same time for any share of the agents. So I also ran `benchmarks/machine_loss_benchmark.py --agents 500000 --nodes 28 --ticks 4500 --faults none kill` on the idle machine:

| Run | No fault | A kill every 10 s | Ratio |
| --- | --- | --- | --- |
| 1, with a busy host | 102.2 ticks/s | 106.7 | 104% |
| 2 | 120.3 | 114.6 | 95% |
| 3 | 129.9 | 121.9 | 94% |

No commit gap exceeded 0.09 s, and the second after a kill has 15 to 30% fewer ticks. The recovery path met the target as it was, so I changed nothing in it. One of 28 nodes is also a larger loss than one of 64.

Two results were artefacts of the simulator:

- A silent node that returned at its old address cost 74 recoveries instead of 6, and 19% of the rate: each peer found its stale connection at its next message. Real sockets have keepalives after 3 s, which the simulator
  lacks. The benchmark now gives the replacement a new address. A container that returns at its address within about 3 s could still show this; the process IDs in the address book would remove it.
- With the planner's choice of rounds, even notice seemed to cost 5%, because longer rounds have fewer simulated tasks.

The next limit is repair's bandwidth. A lost node's records are on one or two partners, and a node that computes copies 20 MB/s. If machines are lost for good every 10 s, late in a run that keeps every tick, repair falls behind.
