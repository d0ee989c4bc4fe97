# Frames whose fsync failed

**Problem.** Found by reading. After a failed fsync, Linux marks the pages clean, keeps them, and reports the error once. `FrameLog` dropped the frames from
its index but left them in the file. The next process synced the file without an error, verified the frames through the page cache, and counted them as a copy.

| Option | Result |
| --- | --- |
| Truncate to the synced size | Built. It misses a truncation that fails, and a process that is killed during the slow, failing fsync |
| Evict the file's cached pages after the first sync of a later process | Built, for those two cases. The kernel may ignore the advice, so it does not replace the truncation. A restarted node and a local fork read their first records from the disk |
| Store the synced size beside each segment | A second fsync per write on the commit path |

The simulated disk now loses the bytes of a failed sync but keeps returning them. The first version of the test erased the node's whole disk, and passed without
the eviction: the first failed write was of history, and the node then got no state records. It now erases only those, and `plant_bugs.py` catches the omission.
