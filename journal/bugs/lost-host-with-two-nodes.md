# One lost host counted as two missing holders after a loss of etcd

- **Found by:** the final cluster tester (a model).
- **How it showed:** Unknown runs got 503, and the drain of the host's two nodes was refused because they "may hold the only copies of a run".
  Submissions and deletions worked.
- **Cause:** `describe_missing_holders` counted nodes, not hosts.
- **Fix:** The nodes store a checksum of each known node's host. A node whose host is unknown counts as a host of its own.
- **Test:** `UnlistedRunsTest.TheNodesOfOneLostHostAreNotTheOnlyHoldersOfARun`.
- **Cost:** About 10 bytes per node of the cluster, in a file of each node.
