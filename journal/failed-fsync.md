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

## Frames of a failed batch in other logs

One batch appends to several logs: state, retained, history and refills, of several runs. A failure discarded the unsynced frames of only the log that failed. The others stayed indexed,
so an audit counted them as copies, and nothing synced them unless the run was written again. A simulator seed ended with a retained tick on one host after a power loss.
A failed batch now discards the unsynced frames of all its stores. Syncing them instead would also work, but needs error handling at two levels, and keeps writing to a failing disk.

## Frames between their append and their fsync

An inventory that ran during a slow fsync listed its frames, so an audit could count a copy that a power loss then took away. A log now indexes frames only when their sync has succeeded.
Nothing read them earlier, because every reader learns of a frame from an acknowledgement. A failed write no longer has anything to remove from the index.
