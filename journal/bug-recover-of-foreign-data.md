# `etcd --recover` accepts another cluster's data (open)

- **Found by:** the final cluster tester (a model).
- **How it showed:** With the data directory of another cluster's member, `--recover` exits with 0, and the cluster lists that cluster's runs.
- **Cause:** So that a backup can be restored on machines with new names, `check_data_owner` takes any stored URL outside `--members` for a renaming.
- **Fix:** None. The two cases have the same files and arguments; the operator would have to name the old URL.
- **Test:** None, for the same reason.
