# An unconfirmed leader called committed ticks "past the end"

- **Found by:** the tester of the tools' fixes (a model). The fix of [the report of a run without ticks](report-of-run-without-ticks.md) extended it to `report`.
- **Showed as:** after a loss of etcd, with the holders of a cancelled run's history still down, `report` and `read` exited with 2, and `digest` with 0 and no tick.
- **Cause:** `RunArchive::is_stopped` declared the tick count final while etcd might lack writes. Forks used the same answer. `digest` lists the known ticks, which pass for all those of a stopped run.
- **Fix:** `is_stopped` is false while `may_lack_writes`. `digest` exits with 3 for a cancelled or failed run while nodes are awaited.
- **Elsewhere:** `stats`, `report`, `compare` and `export` exited with 0 in that state, as the tester of the last fixes (a model) noted. They now share the check of `digest`.
- **Cost:** meanwhile, a tick that really is past the end gets status 3, and so does the `digest` of a stopped run that lacks nothing. `digest` of an unfinished run makes a status request.
- **Test:** `test_the_download_of_an_unfinished_run_waits_for_a_confirmed_status`.
- **Failed or rejected:** refusing `digest` for every unconfirmed status would also refuse it for a moment after each cancellation.
- **Regression, fixed:** that request failed at a `throng view` URL, which has no status route (`test_the_viewer_serves_the_digests_of_an_interrupted_run`).
