# Queued runs delayed a drain that needs a recomputation

- **Found by:** a review of a refused submission.
- **How it showed:** With four runs on four nodes, the drain of a dead node whose ticks had no copy had not ended after 5 minutes. It ended once those runs were deleted.
- **Cause:** `NodeAllocator` admitted runs in order until one did not fit, and recomputations come last. So their quota applied only while no other run waited.
- **Fix:** `select_admitted_shares` admits the first run, then the quota, and then the others.
- **Cost:** A recomputation can suspend a run other than the first. On a cluster with only one pair of nodes it still waits for all runs, because it must not halt the only one that computes.
- **Tests:** `NodeHandoverTest.QueuedRunsDoNotDelayADrainThatNeedsARecomputation` and `NodeAllocatorTest.ARecomputationKeepsItsQuotaBesideAFullQueue`.
