# Lost ticks of a failed run were never recomputed

- **Found by:** the core tester (a model).
- **How it showed:** They stayed unreadable, and no drain ended.
- **Cause:** Failed runs were never scheduled.
- **Fix:** They are recomputed like those of a cancelled run, up to the committed count. A recomputation that fails is repeated after 10 minutes.
- **Test:** `DiskFaultTest.LostTicksOfAFailedRunAreRecomputed`.
