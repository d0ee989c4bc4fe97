# L7: the removal of surplus copies stopped commits

- **Found by:** the tester of limits (a model), in 2 of 2 attempts on release ea1c0f74: a node is killed at tick 450,000, and returns after the repair.
- **How it showed:** About half a minute later, commits stopped for about 3 s, and healthy nodes were quarantined for slow writes. So was the returning node.
- **Cause:** A reading thread built an index under a mutex that the disk thread needs. There were three such indexes:

  | Index | Built | State before this fix |
  | --- | --- | --- |
  | `SpanIndex` | After a start, and after each dropped segment | Fixed with L1 and L5, without a test |
  | `FrameLog`'s extents | After a start | It blocked writes, and the first write built it itself |
  | The history's keys | After a start | It blocked writes of the history |

- **Fix:** Each is built under a mutex of its own. A write needs only the names of the stored segments, and the frames that it syncs meanwhile join the index at the end, so their order stays. Reading a history batch takes the lock only if the batch is missing.
- **Cost:** A frame that is written before the index exists keeps its prefix in memory until then.
- **Remains:** Thinning runs on the disk thread, and waits for the first index of the state log, whose size the retention bounds.
- **Tests:** `ConcurrentIndexTest` has another thread write whenever a listing opens a file, and counts the writes that are blocked. Only the case of the dropped segment passed before.
