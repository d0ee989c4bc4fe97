# `etcd --recover` accepted another cluster's data

- **Found by:** the final cluster tester (a model).
- **How it showed:** With the data directory of another cluster's member, `--recover` exited with 0, and the cluster listed that cluster's runs.
- **Cause:** So that a backup can be restored on machines with new names, `check_data_owner` took any stored URL outside `--members` for a renaming.
- **Fix:** The data must name at least one member of `--members`. Otherwise `--recover` exits with 2, and names the stored URL and the command that renames
  all members: a recovery with one URL in `--members`. That command takes any data, as does a cluster of one member.
- **Rejected:** Storing the authority's fingerprint with the data. New names need new credentials, so it changes in both cases.
- **Test:** `EtcdTest.RecoveryTakesDataThatNamesNoListedMemberOnlyWithOneUrl`.
