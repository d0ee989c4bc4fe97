# A directory of another cluster made unknown runs unavailable for good

- **Found by:** an operator tester (a model).
- **How it showed:** Unknown runs got 503 for nodes that never existed, even after that directory was emptied.
- **Cause:** The leader stored the node IDs that any node remembered on all nodes.
- **Fix:** It passes on only the IDs in etcd, to which only a registration or a recovery adds.
- **Test:** `UnlistedRunsTest.TheNodesOfAnotherClusterAreForgottenWithItsDirectory`.
