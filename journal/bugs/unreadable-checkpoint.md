# A checkpoint counted as complete although its owner could not read it

- **Found by:** the core tester (a model).
- **How it showed:** With failing reads on one owner, two losses rolled back 2,115 ticks.
- **Cause:** A copy omits unreadable records, and answered with success.
- **Fix:** The answer counts them, and an audit follows such a checkpoint at once; repair then copies it from the replica. A node whose reads fail
  also fails its disk probe. Failing the copy was rejected: a checkpoint that neither holder can read would halt the run.
- **Test:** `DiskFaultTest.ACheckpointWhoseOwnerCannotReadItIsCopiedFromTheReplica`.
