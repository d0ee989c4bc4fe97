# A new leader refused to drain a dead node (fixed)

- **Found by:** an operator tester (a model).
- **How it showed:** `cluster drain` exited with 2 and "the cluster has no node" if the node had died before the leader took over.
- **Cause:** A leader knew only the nodes that had registered with its own process.
- **Fix:** The state in etcd lists every node that has registered with a leader. Accepting any ID was rejected, because a mistyped one would be
  reported as drained.
- **Test:** `NodeHandoverTest.ANewLeaderDrainsADeadNodeButNoUnknownOne`.
- **Second fix:** A node that died before a loss of etcd, or before the upgrade, stayed unknown. The nodes now store each other's IDs, and the audit
  collects those in the runs' layouts: `UnlistedRunsTest.ANodeThatDiedBeforeTheLossOfTheMetadataStoreCanBeDrained`, `ANodeThatOnlyALayoutNamesCanBeDrained`.
- **Cost:** About 2 bytes per node ID in each write of the state. A mistyped ID is refused only after a new leader's first audits.
- **Limit:** A node that died under e060ed5 or 6e5e9a0, and is in no listed run's layout, has left no trace, so it cannot be told from a mistyped ID.
  The refusal names `--lost`, which drains any ID: `AnIdleNodeThatDiedBeforeTheUpgradeCanBeDrained`.
