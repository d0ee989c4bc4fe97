# Drained nodes took both copies of new ticks and of handed-over runs

- **Found by:** the operator tester (a model).
- **How it showed:** Two of four nodes were drained and not yet stopped. When a third failed, left or began a drain, owner and replica moved to the drained
  nodes, and their erasure rolled the run back. Leaving nodes handed a finished run of an earlier release over to drained nodes and exited with 0; it was lost.
- **Cause:** With fewer than two other hosts, `Membership::list_placement_nodes` admitted all draining nodes, also those whose drain had finished. It did so
  for each filter, so a run that excluded nodes could use them too. The leader reopened the drain, but `cluster drain` had long returned.
- **Fix:** A node whose drain has finished is no placement node and no copy target, under any filter, so audits never count it as staying. Drains are never reopened, which has [a cost at an upgrade](upgrade-finishes-waiting-drain.md).
- **Cost:** With one undrained host, runs halt as if the drained nodes were stopped, and leaving nodes without an undrained target wait and exit with 3.
  `cluster drain --undo` ends both.
- **Rejected:** One copy on an undrained node and one on a drained node. The erasure would leave single copies of committed ticks.
- **Tests:** `DrainedNodeTest`, and `NoticeTest.DrainedNodesTakeOverOnlyAfterTheirDrainsAreUndone`. That and `DrainingNodesTakeOverIfNoOthersRemain` replace a test that required the bug.
  `NoRunIsUnknownWhileItsDrainingHoldersAreDown` relied on it too, and now uses unfinished drains.
