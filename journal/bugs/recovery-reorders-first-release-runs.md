# A recovery changed the order of the runs of e060ed5

- **Found by:** the operator tester (a model).
- **How it showed:** After the upgrade of a cluster with over 32 deleted runs, and a later loss of etcd, up to 70 of 300 runs had another index.
- **Cause:** Such runs have no submission time, so their manifests' indices order them. An index counted deleted entries, which the leader dropped while it wrote the manifests.
- **Fix:** The index is fixed for the leader's term.
- **Second fix:** The first one also skipped deleted entries. Its tester (a model) showed that one deletion then shifted the indices of the next term, while a node that was
  down kept the earlier ones. Deleted entries count again: `UnlistedRunsTest.ADeletionChangesNoManifestOfALaterRun`.
- **Open:** Over 32 deletions still shift them, so a node that was down at the next election can change the order of these runs in a recovery:
  `KnownIssueTest.ManyDeletionsChangeNoManifestOfALaterRun`.
- **Test:** `UnlistedRunsTest.RunsWithoutASubmissionTimeKeepTheirOrderWhenDeletedEntriesAreDropped`.
