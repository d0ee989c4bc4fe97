# A cancellation without working nodes is lost with etcd (open)

- **Found by:** the developers, [in the design](../waits-and-expected-nodes.md).
- **How it shows:** After the restore of an earlier backup of etcd, the run is not cancelled.
- **Cause:** While at most one host is up, the leader acknowledges a cancellation that only etcd and that host have.
- **Fix:** none was attempted.
- **Test:** `KnownIssueTest.ACancellationAcknowledgedWithoutNodesSurvivesARestore`, expected to fail.
