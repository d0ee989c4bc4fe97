# After the restore of an earlier release's live backup, a run refused all of its ticks

- **Found by:** the operator tester (a model).
- **How it showed:** The backup had copied etcd 3 s after the nodes. Every read of the run exited with 3 and asked for a recomputation, which this build cannot do.
- **Cause:** `RunArchive::open_view` refused any history that was shorter than the reported count.
- **Fix:** For a run of another model version, it serves that history once the run list is confirmed and every expected node is up and has been searched. The run reads as unfinished, and its `error` names the loss.
- **Rejected:** Serving it while nodes are down. They may have the rest, and clients would see a committed count fall without a loss.
- **Cost:** Such a run is unreadable while an expected node is down, until that returns or is drained with `--lost`.
  `cluster download` still exits with 3 after copying the ticks, because the copy lacks committed ones.
- **Test:** `StoredStateTest.ARunOfAnotherModelIsReadableOnceItsLastTicksAreKnownToBeLost`.
