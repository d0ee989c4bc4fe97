# A deletion that etcd never stored let thinning remove a listed fork's ticks

- **Found by:** the history tester (a model).
- **How it showed:** `DELETE` of a fork got 503 during an outage of etcd. After a change of leader the fork was listed, and its shared ticks had no
  copy.
- **Cause:** The leader dropped a run's archive once the deletion was in memory, and the ranges that thinning spares come from the archives.
- **Fix:** The archive stays until the deletion is stored. The eviction of cached files waits for that too.
- **Test:** `StoredStateTest.AnUnstoredDeletionOfAForkThinsNoneOfItsTicks`.
