# One fork of a long run deposed the leader

- **Found by:** the leader tester (a model).
- **How it showed:** A fork at tick 100 of a running parent with 150,000 ticks, retention and 1,024 regions caused three elections, and took 51 s for 100 ticks.
- **Cause:** A node that constructed a model answered `Prepare` with all spans of the lineage, which the leader sorted on its event loop. The fork's load listed them twice more,
  and fetched the parent's whole history.
- **Fix:** `Prepare` lists only the expected tick, and a load no records. The leader needed both lists for the highest generation, which is now a field of its own. A fork's audits
  list only the shared ticks of its ancestors, and it copies the history from its parent's archive. The same fork takes 4 s, without an election.
- **Cost:** A node indexes a run's records at the first audit instead of before the first tick, on a thread of low priority.
- **Test:** `LongRunTest.AForkListsOnlyItsSharedTicksAndFetchesNoHistory`.
