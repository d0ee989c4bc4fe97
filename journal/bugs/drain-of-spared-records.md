# A node was drained although it had records that a missing fork may share

- **Found by:** a developer (a model), by reading.
- **How it showed:** In the simulator, while nodes of two hosts were missing after a recovery, a holder of a thinned run was drained. A node whose drain
  preceded a restore of etcd was `drained` while it kept the records of a deleted run for a fork.
- **Cause:** A drain copies only the ticks that listed runs retain. Its check covered deleted runs but not thinned ones, and ran only at the request.
- **Fix:** The check covers both, and also keeps a draining node from becoming `drained`.
- **Cost:** While nodes of two hosts are missing, no node of a run with thinned ticks can be drained.
- **Tests:** `UnlistedRunsTest.ThinnedRecordsPreventADrainWhileAForkMayBeMissing`, `ADrainInProgressWaitsWhileRecordsAreKeptForAFork`.
