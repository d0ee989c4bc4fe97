# A queued run overtook a running one under a new leader

- **Found by:** a review of the code (by a model).
- **How it showed:** In the simulator, after a restart of the only coordinator, the second run of a group finished while the first was suspended.
- **Cause:** The scheduler sees only loaded runs, a run without a history loads first, and a run that has nodes keeps them.
- **Fix:** A new leader starts no queued run until all unfinished runs have loaded.
- **Cost:** Queued runs wait up to 5 s longer after a change of leader, if another run cannot load.
- **Test:** `ConcurrencyTest.NoQueuedRunOvertakesARunningOneUnderANewLeader`.
