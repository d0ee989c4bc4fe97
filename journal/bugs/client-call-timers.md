# The leader's memory grew with the rate of requests

- **Found by:** a tester (a model).
- **How it showed:** Memory grew under a load of reads.
- **Cause:** Each call left a timer, with its state, for up to 150 s after its answer.
- **Fix:** The periodic check applies the timeouts, and releases answered calls.
- **Limit:** A call that times out while it waits for etcd, or for a run to load, keeps a small callback until that wait ends.
- **Test:** `OperationsTest.AnAnsweredCallLeavesNoTimer`.
