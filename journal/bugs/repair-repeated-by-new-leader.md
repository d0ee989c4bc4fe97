# Each new leader repeated a repair in progress

- **Found by:** the core tester (a model).
- **How it showed:** Two changes of leader during a drain stored 407 MB for a run of 294 MB.
- **Cause:** The source went on with a copy whose call had ended, while the next audit requested the remaining records again.
- **Fix:** A copy ends with its term, and at its call's timeout.
- **Test:** `DiskFaultTest.ACopyEndsWithTheTermThatRequestedIt`.
