# An upgrade turned a waiting drain into a finished one

- **Found by:** the tester of the fix (a model). It was a regression of [drained-nodes-take-both-copies](drained-nodes-take-both-copies.md).
- **How it showed:** Under commit eac698f, a drain of one of two nodes waited for another host, and runs still finished. After the upgrade, `submit` exited with 3.
- **Cause:** Releases before ea1c0f74 stored no `unfinished_drains`, so all their drains counted as finished, and those nodes got no records.
- **Fix:** The leader reopens the drain of a node whose first heartbeat has no cluster ID, if the node has runs or the cluster has no ID either.
  It does the same for its members when it restores a drain list without an ID. With enough other hosts, the drain finishes again.
- **Cost:** Until then, such a node can get records if other hosts fail, as in those releases. That includes a node that was drained while it was down since the upgrade.
- **Rejected:** Reopening all drains at the upgrade. Nodes that were drained and erased long ago would be awaited again.
- **Limit:** A node without any run that starts after the cluster has its ID looks like an erased one, and needs `cluster drain --undo`.
- **Tests:** `DrainedNodeTest.AnUpgradeDoesNotFinishAWaitingDrain` and `NodesStayDrainedAfterAnUpgradeWhetherTheyRunOrNot`.
