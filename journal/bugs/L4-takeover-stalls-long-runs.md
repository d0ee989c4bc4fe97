# A takeover stopped long runs for seconds

- **Found by:** the tester on 64 machines and the leader tester (both models).
- **How it showed:** With retention, 1,024 regions and over 150,000 ticks, commits stopped for 6.2 s after the leader was killed; on 64 machines for up to 23 s.
- **Cause:** A run was loaded only when all nodes had listed all of its records, for the catalog that reads use. Those requests also queued behind audits.
- **Fix:** A load lists no records. The first audit supplies the catalog, or an earlier read has it loaded and waits for it. The loads of unfinished runs use the
  nodes' executor of small reads. The gap is now 0.4 s.
- **Rejected:** Serving reads without a catalog. They would fail for each tick whose copies repair has moved.
- **Cost:** A read in the first 3 s after a load waits for one listing, for which the load waited before.
- **Remains:** A standby follows the history of one run. A new leader fetches those of the others, in a time that grows with their ticks.
- **Test:** `LongRunTest.ATakeoverListsOnlyTheLastTick`.
