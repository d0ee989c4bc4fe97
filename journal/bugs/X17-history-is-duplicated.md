# Each restart of a holder appended another copy of every history

- **Found by:** the storage tester (a model).
- **How it showed:** 0.65 MB became 3.27 MB after four restarts.
- **Cause:** The leader forgot a new incarnation's batches, and sent all.
- **Fix:** It asks a new holder for its keys first, and sends everything if there is no answer within 10 s.
- **Cost:** One round trip before a new holder acknowledges its first batch.
- **Test:** `HistoryHolderTest.ARestartedHolderReceivesOnlyTheBatchesThatItLacks`.
