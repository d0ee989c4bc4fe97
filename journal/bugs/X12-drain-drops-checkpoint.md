# A drain dropped the third copies of the last checkpoint

- **Found by:** the storage tester (a model).
- **How it showed:** Two losses after a drain rolled back all 975 ticks.
- **Cause:** The audit required two hosts for every record.
- **Fix:** It requires three for the last checkpoint of an unfinished run, if a third host can store. A missing copy counts as under-replicated, so a
  drain waits for it.
- **Remains:** A repaired third copy is on any third host; the distance of ten IDs returns with the next checkpoint.
  A new leader also [forgot the checkpoint](leader-forgets-checkpoint.md), which is fixed.
- **Test:** `DiskFaultTest.ADrainKeepsTheThirdCopyOfTheLastCheckpoint`.
