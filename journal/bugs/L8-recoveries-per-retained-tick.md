# Each lost retained tick cost two recoveries

- **Found by:** the second history tester (a model).
- **How it showed:** A run with retention lost an owner and its replica near its end, and counted 236 recoveries before it finished.
- **Cause:** Each lost retained tick is a range of its own, and got a generation of its own. That first tried to restore the thinned tick before it, and ended.
- **Fix:** One generation covers consecutive lost retained ticks, and starts from the retained tick before them.
- **Cost:** None.
- **Test:** `LongRunTest.ConsecutiveLostRetainedTicksTakeOneGeneration`.
