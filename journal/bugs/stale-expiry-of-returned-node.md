# A node that returned after its expiry may not be awaited (open)

- **Found by:** the tester of the fix (a model) of [departed-nodes-stay-awaited](departed-nodes-stay-awaited.md), by reading. The simulator confirms it; it was not tried on the real programs.
- **How it shows:** A node is down for 10 minutes, so its ID expires. It returns while another node is down. Then etcd is lost, and only nodes that missed the return answer.
  The status is confirmed although nodes of two hosts are absent, so it can lack their runs and ticks until one of them starts.
- **Cause:** `RunTable::restore_drain_list` adopts the stale list with the expiry, and `ClusterFence::update_identity` then skips the node although the coordinator's identity file has it.
- **No fix has been tried.** The identity file could store the list's version, so that its later knowledge prevails. That does not cover a coordinator that missed the return too.

`KnownIssueTest.ANodeThatReturnedAfterItsExpiryIsAwaitedIfOnlyAStaleNodeAnswers` shows the bug, and is expected to fail.
