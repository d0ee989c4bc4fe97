# Moving an upgraded cluster off a full disk lost the first release's definitions (partly open)

- **Found by:** the operator tester (a model).
- **How it showed:** A cluster of commit e060ed5 was upgraded with `disk_full` nodes, and then copied to a larger disk. A run's seed and closures were unknown, and its fork was unlisted.
- **Cause:** A copy of etcd is discarded once this release has started on it, because the nodes have the manifests. Full nodes had got none. They had
  stored the fork's reference, which the recovery took for an announcement, so it inferred no manifest.
- **Fix:** While a run of the first release has no holders, nodes of three hosts store its manifest without the files, which fits in the disk's reserve.
  The recovery infers every run that lacks both a manifest and an announcement.
- **Cost:** The field `StoreManifestRequest.omits_files`.
- **Rejected:** Importing a copy's values until all runs are announced. The etcd wrapper would have to interpret the run list, and the members of a successor would have to agree on one import.
- **Open:** If etcd starts under this release and is copied before any node has stored the manifests, the definitions remain only in `member.replaced`.
- **Tests:** `test_a_cluster_that_was_upgraded_on_a_full_disk_can_be_moved`, and `test_a_fork_with_a_reference_and_no_announcement_is_inferred`.
  `test_a_cluster_whose_nodes_stored_nothing_since_the_upgrade_can_be_moved` is expected to fail.
