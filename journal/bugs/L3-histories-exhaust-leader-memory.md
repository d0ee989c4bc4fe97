# Histories exhausted a leader's memory

- **Found by:** the limits tester (a model).
- **How it showed:** With ten finished runs of 864,000 ticks and 500 MB for each coordinator, each new leader was killed within 4 s, for ever. With 1,000 MB, so were the
  leaders of 100 waiting forks at tick 300 of one such run.
- **Cause:** A new leader fetched all histories at once, and moved each to files only when it was complete. Each fork fetched its parent's whole history.
- **Fix:** `LoadBudget` admits the fetches of runs that are not running: at most 32, with 150,000 ticks in all, or one long history beside short ones. A history that waits for a missing
  holder, or that a fork copies, moves to files too. A fork copies from its parent's archive, and waits up to 10 s for that to load.
- **Rejected:** Admitting the whole scan. A node whose listing times out would then delay each group of runs by 60 s, instead of all of them once.
- **Cost:** After a change of the leader, long finished runs become readable one after the other.
- **Remains:** One history, and those of the running runs, are still whole in the heap while they load (`KnownIssueTest.ANewLeaderAssemblesALongHistoryWhileItFetchesIt`).
- **Test:** `LongRunTest.ANewLeaderFetchesABoundedNumberOfHistoriesAtOnce`, `.LongHistoriesLoadOneAtATimeBesideShortOnes`, `.AForkListsOnlyItsSharedTicksAndFetchesNoHistory`.
