# An upgrade turned a waiting drain into a finished one (open)

- **Found by:** the tester of the fix (a model). It was a regression of [drained-nodes-take-both-copies](drained-nodes-take-both-copies.md).
- **How it showed:** Under commit eac698f, a drain of one of two nodes waited for another host, and runs still finished. After the upgrade, `submit` exited with 3.
- **Cause:** Releases before ea1c0f74 stored no `unfinished_drains`, so all their drains counted as finished, and those nodes got no records.
- **Failed fix:** 6801a09d reopened the drain of a node whose first heartbeat had no cluster ID. Its tester (a model) showed that finished drains were reopened too. Two drained nodes that started first
  then took both copies of a run, whose ticks were unreadable once those nodes were removed. That is worse than a halt, so this part is undone.
- **Rejected:** Reopening all drains at the upgrade. Nodes that were drained and erased long ago would be awaited again.
- **Remedy:** `cluster drain --undo`, which the changelog names.
- **Tests:** `KnownIssueTest.AnUpgradeDoesNotFinishAWaitingDrain` is expected to fail. `DrainedNodeTest.DrainedNodesThatStartFirstAfterAnUpgradeStayDrained` guards against the failed fix.
