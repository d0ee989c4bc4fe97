# A late rollback saturated the leader, and leaders deposed each other

- **Found by:** the tester on 64 machines (a model); the leader tester (a model) reproduced and profiled it on one.
- **How it showed:** With retention, 1,024 regions and 150,000 ticks, the loss of an owner and its replica stopped the run for as long as it was watched: 120 s and
  16 elections in the repetition for this fix. On 64 machines, cutting off a third halted two runs for 191 and 212 s.
- **Cause:** Each retained tick of each region was a span of its own, 6 million in all. A rollback had the nodes list them all. The leader copied and sorted them
  on its event loop for each attempt to start, which took longer than the takeover timeout. The planner then audited the whole run, in quadratic time, to find the last complete tick.
- **Fix:** `Prepare` lists at most the expected tick. A rollback asks for a window of twice the rollback limit, and moves it back until it has a complete tick. The
  event loop sorts only the spans of one tick. A node answers on the executor of small reads, so not behind audits; if thinning has outdated its index, it reads only the
  window's frames. The same fault now gives new ticks after 4.5 s, of which 2 s are the wait for the nodes' return, without an election.
- **Rejected:** A window that grows. A rollback to tick 0 would again put the whole past on the event loop. Filtering on the leader, as in the tester's patch, leaves the
  nodes' listing, the transfer and the parsing as they were.
- **Cost:** One more round trip for each window. `InventoryRequest`, `Inventory` and `Prepared` have new fields; nothing stored changes.
- **Test:** `LongRunTest.ARollbackListsOnlyRecentTicks`, `.ARollbackFindsACompleteTickLongBeforeTheCheckpoint`, `SegmentStoreTest.ListsSomeTicksWithoutReadingTheOthers`.
