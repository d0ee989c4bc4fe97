# J3: one upload crashed every coordinator, or broke the status for all users

- **Found by** a reviewer (a model).
- **How it showed.** A thinned run was uploaded with another scenario's world. Each read of a thinned tick then ended the leader with SIGSEGV.
  An upload whose `cpu_seconds` was NaN made `status`, `list`, `submit` and `drain` fail for everybody, after a restart too.
- **Cause.** The leader stepped stored entities in its own process, and the model trusts their indices. The uploaded counters reached the status unchecked, and JSON has no NaN.
- **Fix.** A coordinator recomputes thinned ticks in a child process (`runtime/replay_process.h`), one for each of the last two runs. Its crash, a timeout of 10 minutes or a lack of memory gives status 500 for that read.
  No two runs share a simulation there, which also ends the failed reads of another user's run (J4). An upload with invalid `cpu_seconds` is refused, and a stored one reads as 0.
- **Cost.** The child has its own copy of the world file, and the entities cross a socket. Two runs with one definition each construct a model.
- **Rejected.** Validating the entities' indices: each class packs other state into the same fields, and the congestion tables and the world's geometry (H3) are forgeable too, so a missed case would still
  end the leader. Replaying uploaded runs from tick 0: it would refuse ticks that were readable.
- **Wrong guess.** The cache was first keyed by reader. `throng view` opens a live directory anew twice a second, and would have rebuilt the model each time.
- **Failed attempt.** The cache asked the socket whether an idle child still ran. A killed process keeps it open until its last thread has ended, so a read could get status 500. A failed request to a cached child is now repeated once.
- **Remainder.** A fork of such a run still steps its records on nodes, and can end their processes until the run fails (see H3).
  The leader recomputes for one run at a time, so a child that hangs blocks the thinned reads of other runs.
- **Tests.** `test_the_leader_recomputes_each_runs_thinned_ticks_in_a_process_of_its_own`, `TickReplayer.RunsWithDifferentCacheKeysShareNoSimulation`,
  `UploadTest.RefusesCountersThatAStatusCannotHold` and `History.StoredCpuSecondsThatAreNotANumberReadAsZero`.
- **Open, found by the tester of this fix (a model).** `ReplayCache::replay_tick` holds one mutex across the call, so a hung child blocks all runs' thinned reads until its timeout of 600 s:
  `test_a_hung_recomputation_does_not_block_the_thinned_reads_of_another_run`.
- **Open.** The upload is still accepted: `test_an_upload_with_the_world_of_another_scenario_is_refused` is expected to fail.
