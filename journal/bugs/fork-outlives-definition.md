# A fork outlived its own definition, and its recomputation never ended

- **Found by:** the core tester (a model).
- **How it showed:** The parent closed all exits and opened one late. `POST /runs` forked it at tick 1,000 without that opening, and the fork finished with 1,001 ticks, where its
  definition ends as `trapped` with 52. After the loss of both copies, ticks 52 to 1,000 stayed unreadable, the leader started 180 generations per second, and no drain ended.
- **Cause:** States depend only on earlier events, but the end of a run depends on later ones too, and the submission compared only the earlier ones. A recomputation
  stopped at the first tick that the model calls final, and a generation that ends as completed counted as no failure.
- **Fix:**
  - If a fork omits all of its parent's later events, the leader applies the fork's model to the shared summaries, and refuses the fork if one before its tick is final.
  - A tick is final only if the run has no later one, so such forks of earlier builds, and uploads, are recomputed whole.
  - When a completed goal is due five more times without a change of the membership, the recomputation fails. An ended run keeps its state and tries again after 10 minutes; a running one fails.
- **Cost:** The submission of such a fork constructs a model and reads each shared summary, outside the event loop.
- **Wrong guess:** That the second part covers every tick. Nodes compute nothing after the definition's `last_tick`, so the generation hung there. Its goal now ends at that tick,
  and lost ticks that an upload has beyond it stay lost.
- **Tests:** `RunEndTest`, `UploadTest.LostTicksPastTheEndOfATrappedRunAreRecomputed` and `ARecomputationWithoutProgressIsNotRepeatedWithoutLimit`.
