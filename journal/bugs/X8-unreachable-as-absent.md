# The silence of a run's manifest holders counted as its absence

- **Found by:** the operator tester and the reviewer of tests and design (a model).
- **How it showed:** After etcd had lost a fork, pausing its three manifest holders made the other nodes remove the parent's records, and the run got
  400. An early `cluster recover` did the same.
- **Cause:** Only a manifest on a reachable node blocked removals. A new leader had no other evidence that the fork existed.
- **Fix:** The leader announces each run to every node, which stores the ID with its tombstones. Any unlisted run blocks removals and gets 503, and a
  node's answer counts while it is silent. A run whose manifests are lost for good can be deleted, which ends the block.
- **Test:** `UnlistedRunsTest`. `RunListTest.ARunThatTheNodesHoldIsUnavailableAndNotUnknown` asserted the bug, and now asserts 503. The simulator
  checks stored ticks after metadata faults again.
- **Cost:** A submission takes one more sweep (at most 50 ms and an fsync on each node; 2 s if a node hangs). The tombstones file has a new field,
  which 6e5e9a0 ignores.
- **Rejected:** Remembering only the manifests seen in this term. A leader that starts while the holders are down has seen none.
- **Tester's check:** The repeated request of an unlisted fork got 400 if its parent was deleted. It now gets 503
  (`UnlistedRunsTest.ARepeatedForkOfADeletedParentIsUnavailableUntilTheRecovery`).
