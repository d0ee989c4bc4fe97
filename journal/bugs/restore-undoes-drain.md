# A restore of etcd undid a drain

- **Found by:** a developer (a model), by reading.
- **How it showed:** In the simulator, a drained node was live again.
- **Cause:** Only etcd stored the draining nodes.
- **Fix:** Each node stores that list with a version, and `cluster recover` restores the latest.
- **Test:** `UnlistedRunsTest.ADrainAndItsUndoSurviveTheRestoreOfAnOlderMetadataStore`.
- **Limit:** The list has a version only from the first drain or undo under this release. A drain between the restore and the recovery supersedes the lost list.
