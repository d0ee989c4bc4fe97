# `cluster recover` failed after a change of leader, and on a value that all members had damaged

- **Found by:** an operator tester (a model).
- **How it showed:** (1) It exited with "no node has registered" while all nodes were up. (2) On a local cluster, the damaged run stayed unreadable.
- **Cause:** (1) It did not wait for the first registration. (2) It recovered etcd only if that did not start.
- **Fix:** (1) It waits 5 s. (2) It scans the members, and recovers etcd if a value fails its checksum on all.
- **Test:** `UnlistedRunsTest.ARecoveryAwaitsTheFirstRegistration`, `test_recovery_restores_a_definition_that_is_damaged_on_all_members`.
