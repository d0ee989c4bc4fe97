# Two tests of retention depended on timing

- **Found by:** a developer (a model), in one of four runs of the cluster tests under ThreadSanitizer on a loaded machine.
- **How it showed:** A thinned run of 300 ticks kept 77% of the bytes of a whole one, above the test's 70%. Of 24 further runs, one kept 75%, and the others 52 to 58%.
- **Cause:** A node ends a segment when a request to thin arrives. If that is 30 ticks late, or 150 ms at the test's rate, the segment outlasts the next request,
  and it held a fifth of that run's bytes. A leader also thins nothing in its first 1.2 s, or 240 ticks at that rate. No tick is lost, and a longer run removes the segment later.
- **Fix:** `test_retention_frees_the_space_of_old_ticks` measures a run of 1,200 ticks, with the stricter bound of 60%. Forty such runs on the loaded machine kept 38 to 42%.
  Its reader (a model) reached 67% with fsyncs delayed by up to 150 ms, so it now runs at 100 ticks/s instead of 200. That reader found it as strict in its margin, though
  it would no longer notice a retention of 100 ticks instead of 20.
  Ending segments at fixed ticks would add fsyncs to the commit path, and was not tried.
- **Second test:** That reader showed that `test_every_kind_of_fork_and_an_early_resume_keep_the_retention` failed with fsyncs delayed by up to 20 ms. It expected tick 151 to be
  thinned, which no document promises: the last bound can be 150. It now reads tick 101, which is also after the forks' last shared tick.
