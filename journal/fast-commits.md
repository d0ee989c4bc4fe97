# Commits at 1,000 ticks per second

## Problem

A whole evacuation has 150,000 to 860,000 ticks, so its bulk needs 250 to 500 ticks/s and its tail 1,000. Four limits were counted in ticks, and each became a limit on the rate:
a table had to be committed within 100 ticks, a group had at most 16, the window 128, and a checkpoint was due every 280.

## Changes

A prototype in the simulator, with 400 nodes without peers, showed that no change helps alone:

| Ticks/s with disk operations of | 4 to 8 ms | 30 to 60 ms |
| --- | --- | --- |
| Before | 1,063 | 426 |
| Groups by time, a window of 1,024, rare checkpoints | 611 | 423 |
| **The same with early sums** | **1,292** | **1,333** |
| That with a window of 128; with a rollback of 600 ticks | | 464; 655 |

On one loaded machine, with four nodes of one thread and 20,000 ticks; three alternating runs each. The second row includes a faster step and the choice of one owner.

| Walkers | Ticks/s, eac698f | Now | CPU µs per tick, eac698f | Now | Commits, eac698f | Now |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 7,140 to 8,980 | 18,100 to 20,700 | 125 to 135 | 51 to 54 | 630 to 687 | 45 to 49 |
| 900 | 2,290 to 2,540 | 4,080 to 4,500 | 492 to 532 | 243 to 251 | about 1,350 | about 210 |

| Commit gap, s; 8 nodes at 20 ticks/s, four faults each | Node killed | Node paused | Leader killed | Leader paused |
| --- | --- | --- | --- | --- |
| eac698f | 0.07 to 0.10 | 0.43 to 0.63 | 0.49 to 0.63 | 1.21 to 1.31 |
| Now | 0.10 to 0.11 | 0.46 to 0.71 | 0.55 to 0.58 | 1.24 to 1.38 |

[docs/protocol.md](../docs/protocol.md#cost-at-scale) has 400 simulated nodes. Their rate first stayed near 900 ticks/s, and I suspected the tables. A trace showed each table 40 ms early and
the horizon 600 ticks ahead; shorter simulated links gave 2,390.

**Early tables.** A table from wrong sums would now reach the nodes before the check of its tick fails, and they kept tables across generations by index alone.
`Prepare` therefore lists the checksums of the stored tables, and a node drops all others. Sending the tables again would have put their delivery and load into every commit gap.

**The rollback limit delays commits, not grants.** A limit in time cannot be enforced at a grant, because the granted ticks may become slow. The age of a checkpoint counts from the grant of its tick,
so the bound holds whatever the commit latency is. Nodes also keep computing for a window while a checkpoint is late.

**Reports.** Fixed-width columns would be 176 bytes per node and tick, or 70 MB/s into the leader at the target. The changed values, as varints, take about 27.
Adding them up is a fifth of the leader's time for messages; the rest is per message.

**Revoking grants.** A window of 1,024 ticks is a second while everybody waits at home, and many minutes on one owner once they all leave. A handshake that lowers the horizon would have to undo
scheduled maps and the ticks that idle nodes have skipped. A new generation already does that, so the leader starts one when a map would wait 10 s too long.
My first version looked only at maps that were not granted yet, and missed one that had been scheduled just before the slowdown.

**Batches in flight.** At 2,390 ticks/s with slow disks, a killed node gave a gap of 1.21 s instead of 0.25. The new generation had started before its predecessor's last batch was durable,
and then recomputed those 147 ticks with a window that was still growing. A generation now waits for pending batches of more than 16 ticks. That benchmark was not repeated; a test with four nodes bounds the gap.

## What failed: tables as differences

I expected consecutive tables to be mostly equal. They are sparse lists of noisy samples, so zstd with the previous table as its prefix finds next to nothing. Mean bytes per table:

| Run | Raw | zstd | zstd after the previous table |
| --- | --- | --- | --- |
| `metro` of 20,000, whole | 702 | 507 | 455 |
| `metro` of 100,000, whole | 998 | 799 | 771 |
| Interchange, 400 ticks | 23,862 | 14,472 | 14,480 |
| Cars, 28,720 ticks | 7,755 | 6,411 | 6,395 |
| Monaco, 2,000 ticks | 1,586 | 1,205 | 1,199 |

So each table is stored as one compressed block, and stays readable without a chain. The figures are of level 3; the blocks use the records' faster parameters, whose gain on tables I have not measured. Five times the agents gave `metro` tables 1.4 times as large; I have not measured them at 30 million.
Differences by field might gain more, but belong to each section's own format.

## The leader's memory

In a run of 860,000 ticks, the leader's heap stayed under 8 MB and a node's under 7 MB, and the history took 76 MB. But each 256 KiB of history was a memory mapping, twice, and Linux allows 65,530.
Large tables would have reached that, so the chunks now grow to 16 MiB.

## Allocation

Finished runs have computed for no time under a new leader, so the rule that lets short jobs go first gave their recomputations the whole cluster. They now rank last. Without a quota of their own they would starve
beside a long run, and with them the drains that wait for their copies.
