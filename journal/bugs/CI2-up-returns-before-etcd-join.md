# CI2: `cluster up` returned while etcd had two members

- **Found by:** the tester of intermittent failures (a model), as a failure of `test_a_backup_of_a_running_cluster_continues` under AddressSanitizer.
- **How it showed:** After a restore, the failure of one member right after `cluster up` ended the quorum.
- **Cause:** A member that started late looked for its unused registration before a barrier, during which the others formed the successor store. It then removed its valid ID, and joined again.
  Only `cluster recover` waited for a join.
- **Fix:** The member looks again after the barrier. Every start of a local cluster waits until all members serve.
- **Cost:** With a member that is paused or cannot join, `cluster up` takes 30 s longer, and warns.
- **Test:** `test_a_start_waits_for_an_etcd_member_that_joins_late`. The second lookup has no test of its own, since the wait hides its absence.
