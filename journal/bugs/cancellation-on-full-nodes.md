# A cancellation was acknowledged although no node could store it

- **Found by:** the operator tester (a model).
- **How it showed:** With 0 bytes free on all nodes, `cluster cancel` exited with 0. After a stop and a copy of etcd, the run was running again.
- **Cause:** A node keeps lifecycles in memory if it cannot write them, and answered the sweep as if it had written them. The same held for drains.
- **Fix:** Nodes report unwritten changes. If that leaves fewer than two hosts, a cancellation or a drain takes effect but gets 503. The leader asks such nodes again every second.
- **Cost:** One field in `RunInventory` and in `SweepResponse`. On such disks, these commands exit with 3 until space is freed.
- **Failed first:** Deletions were [exempt](deletion-on-full-nodes.md).
- **Test:** `FullDisksTest.ChangesAreAcknowledgedOnlyWhenTwoHostsHaveWrittenThem`.
