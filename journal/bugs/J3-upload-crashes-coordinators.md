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
- **Tests.** `test_the_leader_recomputes_each_runs_thinned_ticks_in_a_process_of_its_own`, `TickReplayer.RunsWithDifferentCacheKeysShareNoSimulation`,
  `UploadTest.RefusesCountersThatAStatusCannotHold` and `History.StoredCpuSecondsThatAreNotANumberReadAsZero`.

## The upload was still accepted

- **How it showed.** A fork of the run stepped its records on nodes, and ended their processes.
- **Fix.** The client compares `catalog.bin` with the world's catalog. For a run of its own model version, the leader has a child process create tick 0 from the world and the definition, and refuses
  a history with another state. No build steps a run of another version.
- **Cost.** One construction of the model and of tick 0 per upload, in strips of about 500,000 agents.
- **Limit.** Records that are forged behind a true tick 0 are still accepted ([H3](H3-malformed-world.md)). Only a recomputation of the whole run would detect them.
- **Tests.** `test_an_upload_with_the_world_of_another_scenario_is_refused` and `TickReplayer.AReplayWithoutAStartHasTheStateOfTickZero`.

## A hung recomputation blocked the thinned reads of all runs

- **Found by** the tester of the first fix (a model), with SIGSTOP for the child.
- **Cause.** `ReplayCache` held one mutex across the call, and the server's queue had one handler, both for up to 600 s. `difference.bin` waited for that mutex in the queue of the large reads, so four
  such requests would have blocked those too.
- **Fix.** The two cached replays compute independently, and a run's requests take turns before they enter the queue. A request that finds both replays busy ends the older one once that has taken 60 s.
- **Cost.** Two children may compute at once; both already kept their memory while idle. Two hung ones delay a third run by up to 60 s.
- **Rejected.** A shorter timeout alone: each hanging request would still have blocked everybody for that time.
- **Tests.** `test_a_hung_recomputation_does_not_block_the_thinned_reads_of_another_run` and `TickReplayer.AWaitingRequestPreemptsHungReplays`.
