# A run with retention ignored a checkpoint that had returned

- **Found by:** the tester of the fixes for staggered starts (a model).
- **How it showed:** After a power loss, a run with `--retain-ticks` recomputed all of its 4,160 ticks, although its checkpoint was reachable again.
- **Cause:** The driver tested the tick before the last lost range, which was a thinned one.
- **Fix:** It tests the last retained tick before that range that is not lost.
- **Test:** `StaggeredStartTest.TheTickToSkipToIsRetainedAndNotLost`.
