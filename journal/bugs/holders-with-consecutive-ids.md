# Ten consecutive nodes could hold all copies of a history or a manifest

- **Found by:** a tester (a model).
- **How it showed:** The loss of ten consecutive hosts and the leader lost a run's history or manifest, although its checkpoint survived.
- **Cause:** The three holders were chosen by a hash, and only checkpoints were spread over IDs.
- **Fix:** `TargetChooser` chooses both, and adds holders when new nodes allow a wider spread.
- **Cost:** A cluster of more than ten nodes may have more than three holders.
- **Limit:** A batch commits on any two hosts, so the last batches may lack the distant copy. Their ticks are then recomputed.
- **Test:** `HistoryHolderTest.TheHistoryAndTheInputsOutlastTenConsecutiveNodes`.
