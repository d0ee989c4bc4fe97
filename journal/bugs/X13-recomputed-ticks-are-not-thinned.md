# Recomputed ticks were never thinned

- **Found by:** the storage tester (a model).
- **How it showed:** 1,360 ticks stayed on the disks instead of about 100.
- **Cause:** The request to thin was sent only when it or the membership changed.
- **Fix:** It is also sent after each audit, and audits follow recomputations.
- **Test:** `RefillTest.RecomputedTicksOfAFinishedRunAreThinnedAgain`.
