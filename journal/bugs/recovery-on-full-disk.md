# `cluster recover` on a nearly full disk set intact etcd members aside without their import

- **Found by:** the operator tester (a model).
- **How it showed:** The recovery of a directory of commit e060ed5 failed on a full disk. Its repetition succeeded, with unknown seeds and closures.
- **Cause:** `start_with_new_store` took any failure of `etcd --recover` for damage, archived all members and bootstrapped an empty store.
  Likewise, the saved import was removed when the first member started, so a repetition lost it if the other members had failed to join.
- **Fix:** A member is skipped only if `--recover` has marked its data as rejected: etcd exited on it with enough space, or reading it gave EIO. Any other failure ends the recovery.
  A local cluster keeps the import until it has started, and a repetition prefers it.
- **Cost:** After a timeout or a signal of etcd, the operator repeats the recovery or moves the member's directory away.
- **Tests:** `test_a_recovery_*` in `tests/cluster/test_full_disk_upgrade.py`.
