# D6: an upload stored both copies in one zone, or failed an invariant

- **Found by** the durability and history testers (models).
- **How it showed.** On 12 nodes in three zones, the loss of one zone directly after an upload took all of its ticks. With node IDs 0 to 4 and 20, an upload failed with "invariant failed".
- **Cause.** The replica was the first of `TargetChooser::choose_targets`. That function separates only its whole result, and its first element prefers a distant ID to another zone or host.
  Its other callers use the whole result.
- **Fix.** An upload pairs its nodes with `NodeTable` and `assign_replicas`, as a map does. Each store and commit checks the pairs against the present failure domains.
- **Cost.** None.
- **Tests.** `UploadTest.CopiesAreInTwoZonesWhenTheUploadEnds` and `CopiesAreOnTwoHostsWhoseNodeIdsAreDistant`.
