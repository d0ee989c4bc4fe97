# `report` and `compare` said "try again" for a run that was cancelled in the queue

- **Found by:** the clients' tester (a model).
- **Showed as:** exit status 3 for good, where `read` and `export` exit with 2.
- **Cause:** `build_evacuation_report` threw `UnavailableError` for every run without ticks.
- **Fix:** it first locates tick 0, like the other readers.
- **Cost:** none.
- **Test:** `test_a_run_that_was_cancelled_in_the_queue_is_bad_input`.
- **Second fix:** for a stopped directory without ticks, `report`, `read` and `export` still exited with 3. Such a directory now counts as stopped if its lock file exists and is not held, and
  a second look finds no tick either. Without the file, its writer may be about to start. Test: `test_the_report_of_a_stopped_directory_without_ticks_is_bad_input`.
