# Lost ticks of the current generation were not refilled

- **Found by:** the core tester (a model).
- **How it showed:** Two nodes left a run without a rollback, and then lost their disks. Their ticks stayed unreadable, and no drain ended, until the run
  ended or recovered.
- **Cause:** Refills covered only the ticks before the generation's first.
- **Fix:** They cover all of its committed ticks, once an audit has begun after the last recomputed one.
- **Test:** `RefillTest.RefillsTicksOfTheCurrentGeneration`.
