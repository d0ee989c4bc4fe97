# Lost ticks of an earlier model version blocked every drain

- **Found by:** an operator tester (a model).
- **How it showed:** `cluster drain` waited for copies of 49 records that e060ed5 had thinned, and nothing named the run.
- **Cause:** A drain awaited zero under-replicated records, but this build cannot recompute such a run.
- **Fix:** Once all reachable records are copied, a working node is `drained`. The run's `error` names the loss, and the records still count as under-replicated.
- **Test:** `IdleRunDrainTest.IrreparableTicksPreventNoDrainOfAWorkingNode`.
- **Limit:** The drain of a node that is down or faulty still waits, as does any while that run's history is incomplete, because the node may hold the last copy.
  `KnownIssueTest.IrreparableTicksPreventNoDrainOfANodeWithAFailedDisk` shows it.
