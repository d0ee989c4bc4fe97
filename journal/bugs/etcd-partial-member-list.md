# A restored etcd member took itself for a majority while it replayed its log

- **Found by:** a developer (a model), who repeated `EtcdRestoreTest.CopiesThatHaveStartedAloneFormOneStore` on two cores after the fix of [the empty log](etcd-empty-log-no-quorum.md).
- **How it showed:** In 1 of 120 runs, two restored members both called elections, each in its own store, and neither had a quorum.
- **Cause:** A restarted etcd lists only the members whose entries it has applied. With a list of one, the member counted as a majority, ended its trial start and kept its token.
- **Fix:** The majority of a successor is counted against `--members`, also when a member chooses among published tokens.
- **Cost:** None.
- **Test:** `EtcdRestoreTest.APartlyReplayedMemberListIsNoMajority`.
