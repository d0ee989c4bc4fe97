# Python's `wait()` returned before the lost ticks were refilled

- **Found by:** the clients' tester (a model).
- **Showed as:** two disks were lost shortly before the last tick. `wait()` returned while the status was `running`, and `read_report()` raised `UnavailableError` for up to 11 s.
- **Cause:** the view server took `finished` from the history, which is finished with its last tick. The audit and the refill follow that.
- **Fix:** `read_run_activity` also says whether the run may be finished: a cluster's status says so, or a directory has its marker or no process.
  The server also reopens a directory until then, because a reader from before the refill lacks its records.
- **Cost:** the viewer shows `live` during the refill, and `stopped` for a run that was cancelled in it, as the cluster's status does.
- **Test:** `test_wait_follows_the_status_of_a_run_that_has_its_last_tick`, `test_wait_awaits_the_process_that_refills_a_directory`.
- **Failed or rejected:** the first fix changed only the state, so that `wait()` on a directory returned with the reader from before the refill.
