# Queued runs delay a drain that needs a recomputation (open)

- **Found by:** a review of a refused submission.
- **How it shows:** With four runs on four nodes, the drain of a dead node whose ticks have no copy has not ended after 5 minutes. It ends once those runs are deleted.
- **Cause:** `NodeAllocator` admits recomputations after all other runs, so their quota applies only while a pair of nodes is left.
- **Fix:** none was attempted.
- **Test:** `KnownIssueTest.QueuedRunsDoNotDelayADrainThatNeedsARecomputation`, expected to fail.
