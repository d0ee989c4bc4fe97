# A backup could not be restored on machines with other names

- **Found by:** an operator tester (a model).
- **How it showed:** `throng etcd --recover` exited with 2, and advised deleting the only data.
- **Cause:** The check for another member's data refused any other peer URL, and `--force-new-cluster` keeps the stored one.
- **Fix:** A recovery accepts a stored URL that is none of `--members`, and updates it. That also took [another cluster's data](recover-of-foreign-data.md),
  so new names for all members now need a recovery with one URL.
- **Test:** `EtcdTest.RecoveryGivesMembersNewNames`.

The recovery that this entry describes was replaced; see [cluster-id-and-incarnation.md](../cluster-id-and-incarnation.md).
