# A recovery changed the order of the runs of e060ed5

- **Found by:** the operator tester (a model).
- **How it showed:** After the upgrade of a cluster with over 32 deleted runs, and a later loss of etcd, up to 70 of 300 runs had another index.
- **Cause:** Such runs have no submission time, so their manifests' indices order them. An index counted deleted entries, which the leader dropped while it wrote the manifests.
- **Fix:** The index counts only listed runs, and is fixed for the leader's term.
- **Test:** `UnlistedRunsTest.RunsWithoutASubmissionTimeKeepTheirOrderWhenDeletedEntriesAreDropped`.
