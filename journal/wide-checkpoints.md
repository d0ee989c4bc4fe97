# The loss of a third of the machines, without labels

## Problem

A run can continue only from a tick of which every region survives. A random third of 400 nodes takes all three copies of about seven pairs' regions, so the run nearly always restarted from tick 0.
The goal: a rollback of at most 6,000 ticks in 99% of the cases, for under 10% more disk.

## Arithmetic

The regions of one owner are lost together, with probability about 3^-k for k copies. For 400 owners, 1% needs k = 10. A copy of one tick is its chain: a snapshot and 40 deltas on average, so at most as
large as 80 ticks of one copy.

| Option | Further copies of a chain | Disk, with one tick in 4,000 | Code |
| --- | --- | --- | --- |
| Ten copies | 8 | At most 8 x 80 / (2 x 4,000) = 8% | A rule in the audit |
| Disjoint sets of eight nodes | 7 | At most 7% | The same, and sets that follow the membership |
| Reed-Solomon over about 20 + 40 nodes | 3 | At most 3% | A library, a stored format, and a second path for repair and for recovery |

Ten copies meet the goal, so the code was not built. Repair makes them instead of the checkpointer: it already retries, follows nodes that come and go, and needs no state in etcd, because the tick follows from the count.
Its copies are also removable, so only one wide checkpoint stays, and its share of the disk falls as the run goes on.

Nothing waits for the copies. A limit on the commits would make the 6,000 ticks strict, but would halt a run behind any long repair. So the bound holds if the copies take under 2,000 ticks.

The history stays on three hosts, which a third takes in 3.7% of the cases. The leader and its standbys have it in memory and store it again, so they would have to be lost too.

## Measurements

`loss_benchmark third --nodes 400 --agents-per-node 12 --rate 50`, in the simulator, with a tenth of the interval:

| | |
| --- | --- |
| Holders, 103 ticks after the checkpoint | 200 sets of at least 10 nodes, because partners share their targets |
| Random thirds that it outlasts | 99.74% of 100,000 |
| One such loss, at tick 502 | The run continued at tick 401; commits stopped for 5.3 s, of which 2 s wait for the nodes to return |
| Disk | 27.7% of 503 ticks, which is 3.4% of 4,100 |

A city of 20,000 agents on 18 local nodes, with seven copies: 2.8 MB beside 144 MB at tick 4,702, or 2.0%.

Under retention the share is larger at first: eight snapshots beside two of every 200th tick are 20% at tick 4,000, and 10% at tick 8,000.
Ticks before the checkpoint still lose a ninth of their regions, and are refilled before the run counts as finished.
