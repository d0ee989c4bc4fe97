# Generation numbers wrapped around (fixed)

- **Found by:** a review of the code (by a model).
- **How it showed:** In the simulator, the term after 4,294,967,295 was 3,331. Nodes ignore such a leader, and its history batches would sort before
  older ones.
- **Cause:** Terms and generations have 32 bits, also in the stored frames, and each takes 1,000 numbers. The addition was unchecked.
- **Fix:** The counter never wraps. With 100,000 values left, runs stop computing and their status names the cause. The rest serves for terms and for
  loading runs, so stored runs stay readable. With none left, a coordinator logs an error and does not lead.
- **Not done:** Wider numbers would change the frame header and the 64-bit key of a history batch. A smaller stride would weaken the protection against
  a write that etcd has lost.
- **Limit:** A cluster computes for 4.19 million starts, recoveries and changes of leader: eight years at one per minute. After ten generations without
  a commit a run starts at most one per second.
- **Test:** `GenerationLimitTest`; open: `KnownIssueTest.ARunFinishesAfterFourMillionGenerations`.

**Final fix:** [the cluster ID and the incarnation](../cluster-id-and-incarnation.md). The counter now carries into the incarnation: `GenerationLimitTest.*`.
