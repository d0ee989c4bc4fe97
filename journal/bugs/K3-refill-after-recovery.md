# The refill failed after any earlier recovery

- **Found by:** a run on real machines; the scheduler and storage testers (models) found the cause.
- **How it showed:** "no reachable copy" every 10 s, and early ticks stayed unreadable.
- **Cause:** A generation's first tick is a checkpoint, which divides the lost ticks inside a block. The second range then depends on the first, and
  its failure dropped the whole round.
- **Fix:** A round takes only blocks that depend on no earlier lost range. The test then showed a second bug: no audit followed a rollback's
  recomputation, so its ticks counted as under-replicated until the run ended. While an audit lists lost ticks, another now follows each recomputation
  within 3 s.
- **Not measured:** The case of ten nodes on real machines was not repeated.
- **Test:** `RefillTest.RefillsRangesThatAnEarlierRecoveryDividesWithinABlock`.
