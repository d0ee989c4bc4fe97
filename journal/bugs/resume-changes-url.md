# `run --resume` directly after a kill can change the run's URL

- **Found by:** the tester of [the port reservation](port-reserved-twice.md) (a model). Release 6e5e9a0 has it too.
- **How it showed:** On busy cores the ports changed in 9 of 25 resumes, so an open viewer could not follow the run. After a pause of 0.5 s, none did. No data is lost.
- **Cause:** Inferred: the killed run's coordinator ends after its parent, and still listens when the ports are reserved.
- **Seen again** when the stages of CI ran side by side: after all processes were killed, `cluster recover` replaced exactly the three ports of the former leader, and the
  clients of `test_concurrent_runs[lost_records]` could not connect for six minutes.
- **Fix:** A start waits up to 3 s for its own stored ports before it chooses others. Waiting for the locks would not do: the kernel releases them before the sockets.
- **Test:** `test_a_restart_keeps_a_port_that_a_killed_process_releases_late`.
