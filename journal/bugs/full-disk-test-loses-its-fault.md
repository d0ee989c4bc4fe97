# A test's full disk did not stay full

- **Found by:** a developer (a model), in one of four runs of the cluster tests under ThreadSanitizer on a loaded machine.
- **How it showed:** In `test_run_halts_on_a_full_disk_and_continues` the run finished without reporting a full disk.
- **Cause:** `throng run` keeps no reserve for its disposable etcd member. That exited and was restarted twice, and the run then had space, presumably that of etcd's preallocated log files.
  Killing etcd on the full disk did not reproduce this in 16 trials.
- **Fix:** The test fills the disk again whenever the run reports progress. Its assertions are unchanged.
- **Test:** With 130 MB freed after the first fill, the old form failed 5 of 5 times, and the new one passed 5 of 5.
