# D14: after an upgrade or a restore, the leader ignored nodes with data

- **Found by:** the operations tester (a model).
- **How it showed:** After the restore of a backup without a cluster ID, nodes that were added since were ignored, and their runs denied. In an upgrade from e060ed5, all nodes with runs were ignored if an empty node started 5 s earlier.
- **Cause:** The restored nodes outvoted the added ones, so the leader drew a second random ID. And `adopt_cluster_id` took a cluster for new if no node had reported data, although etcd listed runs of an earlier release.
- **Fix:** The ID is a hash of the first run's ID and submission time, so a second upgrade of the same store derives the same one, whenever the added nodes start. A cluster is new only if all its runs were submitted to it.
  A store with runs and no ID may be a backup too, so its first leader awaits the expected nodes.
- **Rejected:** Letting any node with an ID outvote those without. One misconfigured node would then merge an upgraded cluster with its own, and a late node would still be ignored.
- **Cost:** After an upgrade, the status is unconfirmed until the nodes of all hosts but one have reported. Copies of one cluster of an earlier release get the same ID, as copies of an upgraded one have.
- **Regression:** The tester of the fix (a model) gave the first runs of two clusters of e060ed5 the same `run`. That release stored no submission time, so both got one ID and admitted each other's nodes.
  Such a run now counts with the time of its first commit, as after `cluster recover`, and not at all without a commit. The ID waits for that run to load, until 10 s after the election.
- **Remains:** The IDs differ if release ea1c0f74 drew the first one, or if the backup's first run was deleted before the upgrade. For e060ed5 they also differ if that run had no commit, or did not load in time.
- **Tests:** `DerivedClusterIdTest`. `KnownIssueTest.NodesWithARandomClusterIdRegisterAfterTheRestoreOfABackupWithoutOne` shows the remainder, and is expected to fail.
