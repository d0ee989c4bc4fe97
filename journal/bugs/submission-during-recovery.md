# A run that was submitted during `cluster recover` was listed before older runs

- **Found by:** the core tester (a model).
- **How it showed:** The last of 31 submissions was listed at index 20 to 26.
- **Cause:** The recovery ordered runs by the manifests that it had collected at its start, which lacked the new run's.
- **Fix:** A recovered run precedes each run that was neither listed nor held by a node at that start.
- **Test:** `UnlistedRunsTest.RecoveredRunsPrecedeASubmissionDuringTheRecovery`.
