# Clients saw run states that etcd never stored

- **Found by:** the history tester (a model).
- **How it showed:** `submit --wait` reported a cancellation during an outage of etcd, and the run went on to finish.
- **Cause:** The status took the list and the states from memory, and only the count from the stored entries.
- **Fix:** The status comes from the stored entries, and a run is not served before its entry is stored.
- **Test:** `StoredStateTest.AnUnstoredCancellationIsNotReported`.
