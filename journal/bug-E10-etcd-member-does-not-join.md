# Members did not join a recovered etcd

**Found by** the operator tester (a model). A member that was off during `--recover` ran forever without joining, and members that joined at once exited. The second operator tester (a model) found that
interrupted joins of five members lose the quorum for good.

**Cause.** etcd does not exit on a foreign cluster ID. It exits if the member list changes between the addition and its start. An unused registration was reused only in a cluster of two.

**Fix.** A member that stores none of the quorum's writes is replaced. A join is repeated with the current member list until etcd starts. A file in the data directory records
that the member's next ID is unused, so that an interrupted join continues without a quorum.

The operator tester then found that a second survivor exits with status 0 if it starts before the recovered member. With more than three members, the trial start
now lasts until there is a quorum. With three, it lasts until another member lists the ID. A member with an empty log, which knows no peer, is replaced if the quorum lacks its ID.

Open: a majority of removed members that starts at the same moment as the recovered one may exit, and joins at its next start. No test shows that race reliably.

**Cost.** A joining member starts etcd twice. After a loss of the quorum of more than three members, each restarts etcd once when the quorum returns.

**Tests.** `EtcdTest.MemberThatMissedARecoveryRejoins`, `MemberWhoseJoinWasInterruptedCompletesAQuorum`, `test_members_that_join_at_once_keep_running`,
`test_a_second_survivor_of_a_recovery_joins_although_it_starts_first`, `EtcdTest.RemovedMemberWithAnEmptyLogRejoins`.

The script `five_etcd_members_exit_while_joining.py` still failed in 2 of 5 runs: no member exited, but one that had served a read missed the next.
The likely cause is that restart.
