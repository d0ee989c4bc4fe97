# CI1: `cluster up` never started a process that was still exiting

- **Found by:** CI, as "the cluster was not ready within 120 s"; explained by the tester of intermittent failures (a model).
- **Cause:** A killed process holds its lock until the kernel has run its exit. `cluster up` counted it as running, once, and then waited for it. A failed `cluster recover` did not wait for the children that it killed.
- **First fix:** Each poll starts the processes whose locks have become free, and a failed start reaps its children. That left one case: if the rest became ready first, the command succeeded without the process.
- **Fix:** The command first waits for each lock holder that has a pending SIGKILL, which `/proc/PID/status` shows until the process is reaped.
- **Cost:** None, unless a killed process hangs in the kernel: the command then fails after 60 s.
- **Tests:** `test_a_restart_replaces_a_killed_process_that_releases_its_lock_late`, and `test_a_restart_replaces_a_killed_process_without_which_the_cluster_is_ready`, in which a tracer delays the exit.
