# Each lost retained tick cost two recoveries

- **Found by:** the second history tester (a model).
- **How it showed:** A run with retention lost an owner and its replica near its end, and counted 236 recoveries before it finished.
- **Cause:** Each lost retained tick is a range of its own, and got a generation of its own. That first tried to restore the thinned tick before it, and ended.
- **Fix:** One generation covers consecutive lost retained ticks, and starts from the retained tick before them.
- **Cost:** None.
- **Test:** `LongRunTest.ConsecutiveLostRetainedTicksTakeOneGeneration`.
- **A regression, found by the tester of this fix (a model).** The one generation appended the recomputed ticks to the segment with the run's last ticks, so 620 of 2,000 stayed on disk instead of under 200.
  A log now starts a segment when its frames go back below the thinned count: `SegmentStoreTest.RecomputedTicksAreThinnedAlthoughRecentOnesPrecedeThem`.
