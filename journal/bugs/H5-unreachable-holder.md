# Recovery looped on holders behind dead links

- **Found by:** the scheduler and history testers (models).
- **How it showed:** A generation ended every 7 s with "has corrupt records", and nothing committed.
- **Cause:** Any node that the leader reached counted as a holder, and a failed fetch blamed no link.
- **Fix:** A node reports the holders that it cannot reach. Their records count as absent until a probe succeeds, so the ticks are recomputed.
- **Test:** `LastingFaultTest.ARecoveryRecomputesTheRecordsBehindDeadLinks` and `AForkRecomputesTheRecordsBehindDeadLinks`.
