# A cancelled `throng run` could not be resumed

- **Found by:** the recovery tester (a model).
- **How it showed:** After `cluster cancel` on the URL of `throng run`, every `--resume` exited with 1, or else `cancel` exited with 3.
- **Cause:** Since [every node stores a cancellation](cancellation-with-other-holders.md), those of a run directory did too. The answer awaited that
  while `throng run` ended its processes.
- **Fix:** The cancellation of a run directory's run is neither sent to the nodes nor awaited.
- **Test:** `UnlistedRunsTest.ACancelledRunOfARunDirectoryResumes`. `test_cancelled_run_resumes` runs the commands, but passes without the fix too
  when the processes end first.
