# Members did not join a recovered etcd

**Found by** the operator tester (a model). A member that was off during `--recover` ran forever without joining, and members that joined at once exited. The second operator tester (a model) found that
interrupted joins of five members lose the quorum for good.

**Cause.** etcd does not exit on a foreign cluster ID. It exits if the member list changes between the addition and its start. An unused registration was reused only in a cluster of two.

**Fix.** A member that stores none of the quorum's writes is replaced. A join is repeated with the current member list until etcd starts. A file in the data directory records
that the member's next ID is unused, so that an interrupted join continues without a quorum.

**Cost.** A joining member starts etcd twice.

**Tests.** `EtcdTest.MemberThatMissedARecoveryRejoins`, `MemberWhoseJoinWasInterruptedCompletesAQuorum`, `test_members_that_join_at_once_keep_running`.
