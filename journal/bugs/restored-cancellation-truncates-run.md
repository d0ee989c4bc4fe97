# A restored cancellation ended a run at the backup's tick count

- **Found by:** the recovery tester (a model).
- **How it showed:** etcd was restored from before a cancellation, and the holders of the history started late. The run was cancelled after 0 of 510 ticks,
  and a committed tick got status 400.
- **Cause:** The nodes stored only the ID of a cancelled run.
- **Fix:** They store its marked tick count too. A leader raises the entry's counts to it, and loads the run again.
- **Test:** `UnlistedRunsTest.ACancellationKeepsItsTickCountWhileItsHistoryIsUnreachable`.
