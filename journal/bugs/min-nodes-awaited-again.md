# A new leader awaited `--min-nodes` again

- **Found by:** the second cluster tester (a model).
- **How it showed:** Runs were submitted with `--min-nodes 4` to four nodes, and some were queued. After one node was retired and the coordinators
  were restarted, those stayed queued for good.
- **Cause:** [The wait](H15-min-nodes-ignored.md) counted only the registrations with the current leader.
- **Fix:** The run's entry records that the count was reached.
- **Test:** `NodeHandoverTest.ANewLeaderDoesNotAwaitTheMinimumNodeCountAgain`.
- **Tester's check:** The manifests lacked that record, so the wait returned after `cluster recover`. They now have it
  (`UnlistedRunsTest.ARecoveredRunDoesNotAwaitTheMinimumNodeCountAgain`).
