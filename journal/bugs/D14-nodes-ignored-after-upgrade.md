# D14: after an upgrade or a restore, the leader ignores nodes with data (open)

- **Found by:** the operations tester (a model).
- **How it shows:** After the restore of a backup without a cluster ID, nodes that were added since are ignored, and their runs denied. In an upgrade from e060ed5, all nodes with runs are ignored if an empty node starts 5 s earlier.
- **Cause:** In `ClusterFence::choose_cluster_id`, nodes without an ID outvote those with one. `adopt_cluster_id` takes a cluster for new if no node has reported data, although etcd lists runs.
- **Fix:** none was attempted.
- **Test:** `KnownIssueTest.NodesAddedAfterABackupWithoutAClusterIdRegisterAfterItsRestore` and `AnUpgradeAdmitsNodesWithDataThatStartAfterAnEmptyNode`, expected to fail.
