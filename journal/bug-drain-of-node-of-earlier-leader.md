# A new leader refused to drain a dead node

- **Found by:** an operator tester (a model).
- **How it showed:** `cluster drain` exited with 2 and "the cluster has no node" if the node had died before the leader took over.
- **Cause:** A leader knew only the nodes that had registered with its own process.
- **Fix:** The state in etcd lists every node that has registered with a leader. Accepting any ID was rejected, because a mistyped one would be
  reported as drained.
- **Test:** `NodeHandoverTest.ANewLeaderDrainsADeadNodeButNoUnknownOne`.
- **Cost:** About 2 bytes per node ID in each write of the state. A node that died before the upgrade, or before a loss of etcd, stays unknown.
