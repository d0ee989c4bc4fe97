# A restore failed on the disk on which the cluster had run

- **Found by:** the operator tester (a model).
- **How it showed:** With 100 MB free, as before the restore, `cluster up` exited with a line of etcd's stack trace.
- **Cause:** Each restored member kept 128 MB of preallocated logs in `member.replaced`, and its successor allocated as much again.
- **Fix:** Data that is set aside has the zeros at the end of its logs deallocated. The files keep their sizes and contents.
- **Cost:** Setting data aside reads up to 128 MB. The used part of a log, up to 64 MB per member, still needs its space.
- **Test:** `test_a_restore_needs_no_space_for_the_preallocated_logs`.
