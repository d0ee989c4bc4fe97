# A node that is newer than a restored backup hides ticks until they are recomputed (fixed)

- **Found by:** an operator tester (a model).
- **How it showed:** All disks were restored, and a run finished again. A node that the backup lacked then started with its data, and ticks got 503 until they were recomputed.
- **Cause:** Its history has higher generations, which name records that the restore removed.
- **Fix:** None was tried: the highest generation must win in every other case. The runbook says to empty such nodes.
- **Test:** `KnownIssueTest.ANodeThatIsNewerThanARestoredBackupHidesNoTicks`.

**Final fix:** [the cluster ID and the incarnation](../cluster-id-and-incarnation.md). A restored cluster starts an incarnation above the lost ones: `ANodeThatIsNewerThanARestoredBackupHidesNoTicks`.
