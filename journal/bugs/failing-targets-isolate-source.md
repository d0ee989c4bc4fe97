# Failing targets made a healthy last copy count as lost

- **Found by:** the final cluster tester (a model), by reading.
- **How it showed:** In the simulator, ticks with an intact copy were recomputed. The copy was never removed, so no data was lost.
- **Cause:** Each failed transfer counted against its source, and the random choice of targets could miss a working host for 30 s.
- **Fix:** A target that cannot store the frames proves that the source works, and one that has left proves nothing. Hosts without a failure are
  tried first. A source is isolated only after failures to four hosts, or to all others.
- **Cost:** A copy behind dead links may be replaced one transfer timeout (15 s) later.
- **Test:** `RepairTest.TargetsThatCannotWriteDoNotMakeALastCopyLost` and `ALastCopyIsRepairedOverItsOnlyWorkingLink`.
