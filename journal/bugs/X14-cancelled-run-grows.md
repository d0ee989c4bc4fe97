# A cancelled run gained ticks after a 400 said that they were past its end

- **Found by:** the history tester (a model).
- **How it showed:** The leader was killed as `cancel` returned. A later recomputation raised the count from 132 to 139.
- **Cause:** The watermark was above the marked count, and only the next generation marked those ticks.
- **Fix:** A leader that loads a stopped run marks its durable ticks before it answers.
- **Test:** `StoredStateTest.ACancelledRunGainsNoTicksAfterItsCountWasFinal`.
- **Cost:** A run that 6e5e9a0 left in that state gains its unmarked ticks once, at the upgrade.
- **Second fix:** The core tester (a model) cancelled a run that a new leader had loaded, before its first generation. The leader now marks the durable ticks of any
  stopped run, and its count is not final until then. `StoredStateTest.ARunThatIsCancelledBeforeItsNextGenerationMarksItsDurableTicks` tests it.
