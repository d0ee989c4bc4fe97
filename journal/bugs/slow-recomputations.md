# Two recomputations took needlessly long

- **Found by:** a developer (a model), by reading.
- **How it showed:** In the simulator, 700 ticks of lost history took 142 s at `--rate 5`. Beside one dead link, a rollback ignored a checkpoint that had returned.
- **Cause:** Pacing began after the loaded history, not after the stored watermark. Any suspected link disabled the skip.
- **Fix:** Ticks below the watermark are not paced. The skip ignores only the holders that are cut off from the participants.
- **Test:** `StaggeredStartTest.TheRateLimitDoesNotDelayTheRecomputationOfALostHistory` and `ADeadLinkOfAnotherNodeDoesNotPreventTheSkip`.
