# Scaling out to 1,000 nodes

## Problem

The simulator ran 1,000 nodes at 30 ticks/s. On 100 two-core machines, 5 M agents ran at 8.7. Hardware and method are in
[docs/scaling.md](../docs/scaling.md).

## Options

| Option | Ticks/s: mean, worst window | Ticks per map | Bytes per ghost | Stored bytes per agent-step |
| --- | --- | --- | --- | --- |
| Commit e2f2f18 | 8.7, 6.8 | 5 | 2.4 | 1.59 |
| A window of at least 8 + nodes / 50, and a threshold for early maps of 1.5 + 0.003 per node | About 10; stopped after tick 1,000 | 10 | | |
| **The same, and the nodes of a host share their median speed** | 11.6, 9.7 and 11.3, 9.5 | About 25 | 1.5 | 1.34 |

The last row also has a newer model, and its first run had the two outdated machines described below. The second row was not run
long enough to separate its two changes.

- **The window stayed at 8.** It is the rate times the leader's own commit latency, but the loop from a grant to a commit took about
  1 s: nodes drift apart by several ticks, and group their reports for 100 ms. A small window gave a low rate, which kept the window
  small, while the machines were 35% idle. I expected the larger window to be the whole fix; it gave about 15%.
- **Measured speeds were noise.** With ten nodes on two cores, wall time is mostly waiting for a core. Some node was always 1.5 times
  over the mean, so every plan became a map: the leader sent 35 MB/s, the busiest node had 6 times the mean number of agents, and each
  node held about 450 sockets. Pooling costs a rack that is labelled as one host the distinction between its machines, unless one is five
  times slower.
- **What remains is the cost of messages.** A machine spent 25% of its time in user code and 39% in the kernel. Fewer, larger nodes avoid it:
  64 nodes on 64 machines reach 27.5 ticks/s in the worst window.

## What only the large runs found

| Symptom | Cause | State |
| --- | --- | --- |
| Digests differed from the reference from tick 33, and two references from each other | Steering compared vertices by address, and racing threads could build two copies of a patch | Fixed in 7206fcc; all runs were repeated |
| Digests differed again, without an error | Two machines had an older build with the same model version | Nodes compare only that number, so it must change with every change of the model |
| No pause of 3.5 s was detected, and two longer ones cost 10.4 and 10.6 s | The ping timeout followed the slowest round trip of 1,000 nodes, including those during recoveries, and reached 5.8 s | Since 56b2c27, 20 of 20 pauses were detected within 2.5 s |
| Standbys deposed a working leader: three times during a read of a whole tick, and twice in a recovery, with no commit for 14 s | Probably bulk traffic, which delayed the leader's write to etcd by over 1 s | 56b2c27 bounds a read's requests, and bda3d48 lengthens the takeover with the node count. No takeover in 21 recoveries and one such read afterwards |

My first pause test was wrong: it resumed each node after 3.5 s, so it measured the pause rather than the detection.
