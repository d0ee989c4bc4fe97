# Retired nodes counted as missing after a loss of etcd

- **Found by:** the recovery tester (a model).
- **How it showed:** A local cluster had shrunk from five nodes to three. After a recovery, each unknown run got status 503 for good.
- **Cause:** The node IDs that each node stores only grew.
- **Fix:** A node removes the IDs of draining nodes. It also stores its own ID, which a node that serves its retired directory reports.
- **Test:** `UnlistedRunsTest.DrainedAndRetiredNodesAreNotMissing`.
- **Further case:** Restoring etcd from before a drain undid the drain, so those nodes counted as missing after a later loss. `cluster recover` now
  [restores the drain](restore-undoes-drain.md).
