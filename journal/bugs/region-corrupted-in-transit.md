# A region that was corrupted in transit crashed its loader

- **Found by:** `MessageFuzzTest.MutatedMessagesCrashNoProcess`, under a new schedule.
- **How it showed:** A node fetched a region for a recovery, and crashed on an agent whose cell does not exist.
- **Cause:** The holder verified its record, but the snapshot that it sent had no checksum. Reads of clients and comparisons took the same path.
- **Fix:** Each region of a response has a checksum. One that fails it counts as absent, so the other holder is asked.
- **Test:** `MessageFuzzTest.ARegionThatIsCorruptedInTransitIsAbsent`.
