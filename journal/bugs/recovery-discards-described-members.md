# `cluster recover` discarded the first release's definitions after one exit of etcd

- **Found by:** the tester of the fix (a model).
- **How it showed:** A recovery was the first command on a cluster of commit e060ed5. One member exited during the start. The recovery succeeded with unknown seeds and closures.
- **Cause:** The members had a quorum briefly and wrote their descriptors, but no node had a manifest yet. The fallback imported only data without a descriptor.
- **Fix:** A local start marks members without a descriptor with `member/import-pending`, until a start has succeeded. A recovery prefers and imports marked members.
- **Cost:** One empty file for each member during the first start.
- **Limit:** Members on real machines get no mark. The case of [a copy](move-from-full-disk.md) after a successful start stays open.
- **Test:** `test_a_recovery_imports_members_that_a_failed_start_has_described`.
