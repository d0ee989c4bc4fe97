# A test of retention depended on timing

- **Found by:** a developer (a model), in one of four runs of the cluster tests under ThreadSanitizer on a loaded machine.
- **How it showed:** A thinned run of 300 ticks kept 77% of the bytes of a whole one, above the test's 70%. Of 24 further runs, one kept 75%, and the others 52 to 58%.
- **Cause:** A node ends a segment when a request to thin arrives. If that is 30 ticks late, or 150 ms at the test's rate, the segment outlasts the next request,
  and it held a fifth of that run's bytes. No tick is lost, and a longer run removes the segment later.
- **Fix:** `test_retention_frees_the_space_of_old_ticks` measures a run of 1,200 ticks, with the stricter bound of 60%. Forty such runs on the loaded machine kept 38 to 42%.
  Ending segments at fixed ticks would add fsyncs to the commit path, and was not tried.
