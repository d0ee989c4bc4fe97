# One failed allocation in a new leader failed a healthy run

- **Found by:** the core tester (a model).
- **How it showed:** A standby with a memory limit took over, and the run failed for good with `std::bad_alloc`, although two other coordinators were healthy.
- **Cause:** Any exception of the planner, or of the assembly of a history, counted as a fault of the run.
- **Fix:** After a failed allocation, the leader reports no hosts for 10 minutes, so a standby replaces it. The run fails if none has within 30 s. The
  assembly of a history is repeated.
- **Rejected:** Ending the process. A run that no coordinator can hold would end all of them at every start.
- **Cost:** For those 10 minutes, that coordinator replaces a dead leader, but not one that is cut off from the nodes.
- **Related:** In two of the tester's trials, the coordinator with the limit also [ended by SIGSEGV](null-zstd-context.md).
- **Test:** `test_a_run_fails_only_if_every_coordinator_lacks_memory`, which covers the planner. A version with RLIMIT_DATA did not make the allocation fail.
