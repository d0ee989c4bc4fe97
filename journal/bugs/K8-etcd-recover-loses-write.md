# `etcd --recover` lost an acknowledged write

**Found by** the review tester (a model). A test had been changed to accept the value before the last write.

**Cause.** `--force-new-cluster` drops the entries after the last commit that the log records, and the log records a commit only with a later write.

**Fix.** The recovery first marks the whole log as committed. An entry that was never acknowledged may take effect, which its writer must expect anyway. The test is strict again, and has no delay.

The operator tester (a model) found a second way: a recovered member that started after the others had formed a quorum removed them, with their later writes. It now exits with status 2,
and stores that refusal, because the cluster tester (a model) found that a service manager restarts it until the quorum is briefly down.

**Cost.** If most members still have data, the recovered one must start first. A test that started all at once now does so.

**Tests.** `EtcdTest.RecoversFromOneMemberOnlyWhenNoOtherRuns`, `RecoveryKeepsAWriteWhoseCommitTheLogDoesNotRecord`, `RecoveredMemberDoesNotRemoveARunningQuorum`.
