# A new leader forgot the checkpoint of a run that it did not compute

- **Found by:** a developer (a model), by reading.
- **How it showed:** In the simulator, the third holder of the checkpoint was drained without a new copy.
- **Cause:** Only the leader's memory had the checkpoint's tick.
- **Fix:** The run's entry stores it, in up to 6 bytes.
- **Test:** `IdleRunDrainTest.ANewLeaderKeepsTheThirdCopyOfTheLastCheckpoint`.
