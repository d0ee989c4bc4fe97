# The monitor discarded an intact etcd member

**Found by** the operator tester (a model), in the fix of E3. A member that started without a link to etcd's leader, or received its snapshot slowly, was killed and replaced.

**Cause.** A write through any other member counted as proof that this one must have appended to its log.

**Fix.** A check counts only while the leader's peer port answers, and a growing snapshot file counts as a write. That alone still failed in 3 of 10 runs, because etcd may take 10 s
to reconnect. The timeout is now 60 s, unless the quorum has another cluster ID or lacks the member's entries.

**Cost.** Up to five more requests per check of a member that does not serve yet.

**Tests.** `EtcdTest.MemberThatStartsWithoutALinkToTheLeaderKeepsItsData`, `MemberIsNotRejectedWhileASnapshotArrives`.
