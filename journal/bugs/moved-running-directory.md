# A directory that was moved or restored under running processes lost runs

- **Found by:** the operator tester (a model).
- **How it showed:** Without `cluster down`, `mv A B` and `cluster up --dir B` succeeded, and later runs were stored in a new `A`. After the restore of a
  backup to `A`, the new coordinators used the old etcd, and removed the backup's runs that it had deleted.
- **Cause:** The processes open files by path, and etcd's sockets are named after the path. `cluster up` looked only at the lock files.
- **Fix:** A process of a local cluster ends when the path of its lock file no longer names that file, which it checks every 50 ms. `throng run` exits with
  the cause. `cluster up` waits for such processes, and refuses to start if they stay, as those of earlier releases do.
- **Rejected:** Killing the lock holders of a moved directory in `cluster up`. In a copy with hard links, they are the original's processes.
- **Cost:** One thread in each process. A file that is created within the 50 ms gets the old path.
- **Tests:** `test_a_directory_that_was_moved_while_running_stores_its_own_runs`, `test_a_backup_that_replaces_a_running_cluster_keeps_its_runs`,
  `test_run_ends_when_its_directory_is_moved`.
