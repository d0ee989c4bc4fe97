# A member without a log voted, and a recovery discarded an intact majority

**Found by** the operator tester (a model). Acknowledged submissions and cancellations were lost.

**Cause.** A preallocated `0.tmp` counted as a log. `cluster recover --dir` took any failed start for a loss of etcd, and continued from the first member.

**Fix.** Only `*.wal` files count. The recovery rewrites etcd only if an etcd member exits or there is no quorum. It orders the members by their logs, and goes on to an
older one only if etcd rejects the newer one's data.

**Cost.** None.

**Tests.** `EtcdTest.MemberWithoutLogFilesFormsNoQuorumWithALaggingMember`, `test_recovery_keeps_etcd_when_a_node_does_not_start`.

The recovery that this entry describes was replaced; see [cluster-id-and-incarnation.md](../cluster-id-and-incarnation.md).
