# A moment without file descriptors marked intact records as lost

- **Found by:** the second review tester (a model), with `prlimit` on both holders for 0.06 s.
- **How it showed:** After three reads had failed, 145 records counted as missing although they read correctly. Both nodes were then `drained` without copying them, and the ticks were lost.
- **Cause:** `FrameLog::read_frames` took every error for damage. The store then removed the record from its spans until the process ended, and with it the deltas that depend on it.
- **Fix:** `is_transient_error` names the errors that say nothing about a file (EMFILE, ENFILE, ENOMEM, ENOBUFS, EAGAIN, EINTR). They fail the operation, and change no index.
- **The same mistake elsewhere:**

  | Where | Effect |
  | --- | --- |
  | Indexing a segment | The inventory omitted the segment until the next disk check |
  | Syncing the segments of a killed process | Frames that were only in the page cache counted as copies |
  | `read_message_file` | A manifest, the tombstones or the node's identity seemed absent, and the tombstones could be overwritten |
  | A read during the removal of surplus copies | The old segment was gone, so a record that had moved was marked as lost. The read now starts again |
  | EIO that passes | It still counts as damage, because nothing tells it from a bad sector. A scrub reads the marked records too, and lists those that verify. So does an audit after a failed read, during a drain or departure, or while ticks are lost |

- **Rejected:** Reading the marked records again for each inventory. A bad sector can take seconds, and would delay every audit. The audits above stop after four records that still fail, and start at another each time.
- **Cost:** A scrub reads the damaged records again. `InventoryRequest` has a further field.
- **Remains:** On a disk that also has four or more lastingly damaged records of the run, an audit may miss a record whose error has passed. The next scrub lists it.
- **Tests:** `TransientErrorTest`, `DiskFaultTest.AShortageOfDescriptorsLosesNoRecordInALaterDrain`, `AScrubRestoresARecordWhoseReadErrorHasPassed`,
  `AReadErrorThatHasPassedOnBothHoldersLosesNoRecord` and `LeavingNodesCopyARecordWhoseReadErrorHasPassed`.
