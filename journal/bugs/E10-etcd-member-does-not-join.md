# Members did not join a recovered etcd (fixed)

**Found by** the operator tester (a model). A member that was off during `--recover` ran forever without joining, and members that joined at once exited. The second operator tester (a model) found that
interrupted joins of five members lose the quorum for good.

**Cause.** etcd does not exit on a foreign cluster ID. It exits if the member list changes between the addition and its start. An unused registration was reused only in a cluster of two.

**Fix.** A member that stores none of the quorum's writes is replaced. A join is repeated with the current member list until etcd starts. A file in the data directory records
that the member's next ID is unused, so that an interrupted join continues without a quorum.

The operator tester then found that a second survivor exits with status 0 if it starts before the recovered member. With more than three members, the trial start
now lasts until there is a quorum. With three, it lasts until another member lists the ID. A member with an empty log, which knows no peer, is replaced if the quorum lacks its ID.

Two removed members that started with the recovered one passed their trials on each other's word, and exited later. A trial now continues for up to 5 s
while any running member lacks the ID. The recovered member has no trial of its own, after which it was invisible for a moment.

A joining member served reads in its trial, and then missed the next ones during its restart. That trial now has no JSON gateway.

A recovered member cannot know of a quorum that formed and stopped again before its first start, and it must not wait for machines that may be lost for
good. Refusing on the survivors' side was rejected: nearly every survivor has lease renewals that the recovered member lacks. Their data moves aside,
and `cluster recover` restores their runs, deletions and cancellations from the nodes. Survivors that finish their start before the recovered member
answers, against the runbook's order, exit when it reaches them, and join at their next start.

The tester of the etcd fixes (a model) showed the same with a recovered member that is paused after its start: the others form a quorum, and its return
discards their writes. This is open. Its etcd tells them that they are removed before its monitor can stop it, which is a race.
`EtcdKnownIssueTest.ARecoveredMemberLosesNoWriteOfAQuorumThatFormedWithoutIt` shows the loss without the race, with members that are stopped.

**Cost.** A joining member starts etcd twice. After a loss of the quorum of more than three members, each restarts etcd once when the quorum returns.

**Tests.** `EtcdTest.MemberThatMissedARecoveryRejoins`, `MemberWhoseJoinWasInterruptedCompletesAQuorum`, `RemovedMemberWithAnEmptyLogRejoins`,
`IntactMembersThatStartWithARecoveredOneJoinIt`, `JoiningMemberServesOnlyAfterItsLastRestart`, `test_members_that_join_at_once_keep_running`,
`test_a_second_survivor_of_a_recovery_joins_although_it_starts_first`.

**Final fix:** [the cluster ID and the incarnation](../cluster-id-and-incarnation.md). A quorum's runs no longer depend on which store prevails: `test_a_run_survives_the_return_of_a_store_that_lacks_it`.
