# The export or view of a live directory with retention said "no intact copy"

- **Found by:** the connectors' tester (a model), and in the viewer by the pages' tester (a model).
- **Showed as:** 19 of 31 exports exited with status 3 while `throng run --retain-ticks` computed the directory.
- **Cause:** a directory's reader loaded the history once, so it took ticks that were thinned later for stored ones.
- **Fix:** after a missing record, the source loads the history again, limited to the ticks that it had. Any reader, a cluster's too, then locates the tick again,
  and recomputes it if it is thinned by now.
- **Cost:** one load of the history whenever the thinning overtakes the reader.
- **Test:** `TickReplayer.RecomputesTheTicksThatADirectoryLosesToThinningAfterItIsOpened`.
