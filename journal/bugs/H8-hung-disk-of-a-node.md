# A node's failed disk was noticed only in frame writes

- **Found by:** the scheduler and storage testers (models).
- **How it showed:** Reads and new runs waited 60 s, and a read-only node stopped deletions everywhere.
- **Cause:** Only the batches of `FrameWriter` reported stalls and errors. Hung reads had no watchdog.
- **Fix:** The heartbeat reports the periodic check of the disk, and the watchdogs of the disk and read executors.
- **Limit:** A hung read is detected only after 30 s, because its thread has a low priority and may get no processor time on a loaded machine.
- **Test:** `LastingFaultTest.AnIdleNodeWithAHungDiskIsQuarantined` and `ANodeWithAHungExecutorIsQuarantined`.
