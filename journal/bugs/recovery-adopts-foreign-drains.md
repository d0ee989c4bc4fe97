# A recovery adopted the drains of another cluster (fixed)

- **Found by:** the recovery tester (a model). It was a regression of e5dd901.
- **How it showed:** A node joined with a directory of a cluster that had drained its nodes 0 and 1. `cluster recover` drained those IDs here, without a message.
- **Cause:** The recovery restored the latest list of draining nodes that any one node had.
- **Fix:** A leader sends its list to all nodes, and a drain completes only with two live hosts. So a list that only one of three or more answering hosts has
  is not restored. The recovery warns of such a list, and of each change that it makes.
- **Test:** `UnlistedRunsTest.ARecoveryIgnoresTheDrainListOfOneForeignHost`.
- **Cost:** If only one of those hosts has the cluster's own latest list, the operator repeats the drain or its undo.
- **Then still open:** A foreign list is restored, with the warning, if two hosts have it or only two answer: `KnownIssueTest.ARecoveryIgnoresTheDrainListOfTwoForeignHosts`.
  Directories store no identity of their cluster.
- **Rejected:** Storing such an identity with the list. A new etcd has a new identity, so a cluster with foreign directories on some hosts has the same state
  as that other cluster after a loss of etcd and the addition of hosts, whose drains must be restored. Requiring a majority of the answering hosts would
  instead lose a drain that half of the hosts missed.

**Final fix:** [the cluster ID and the incarnation](../cluster-id-and-incarnation.md). Foreign nodes are refused, and a drain list carries its cluster's ID: `ARecoveryIgnoresTheDrainListOfForeignHosts`.
