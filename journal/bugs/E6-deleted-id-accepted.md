# A deleted ID was accepted after a recovery, and an old tombstone deleted the new run

- **Found by:** the operator tester (a model).
- **How it showed:** The second submission finished, and vanished at the next change of leader.
- **Cause:** The recovery dropped the tombstones of runs without records, and only the three manifest holders checked a submission.
- **Fix:** The recovery stores every tombstone. A submission is answered once every working node has checked its ID.
- **Test:** `UnlistedRunsTest.ADeletedIdIsRefusedAlthoughItsManifestHoldersAreNew`.
