# A restored etcd lost cancellations, and recovered runs were out of order

- **Found by:** the operator tester (a model).
- **How it showed:** A cancelled run computed again, also after `cluster recover`. Recovered runs followed later submissions.
- **Cause:** The leader overwrote the manifests from the older entry, and the recovery skipped listed runs and appended the others.
- **Fix:** A node keeps a cancelled manifest and says so, and the leader cancels the run again. A cancellation is answered once the holders have it,
  or after 2 s. Recovered runs are inserted by their submission time.
- **Test:** `UnlistedRunsTest.ACancellationSurvivesTheRestoreOfAnOlderMetadataStore`, `RecoveredRunsPrecedeLaterSubmissions`.
