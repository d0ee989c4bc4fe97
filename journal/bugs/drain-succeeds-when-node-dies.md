# A drain that waited for missing forks succeeded when its node died

- **Found by:** the tester of [the drain's fix](drain-of-spared-records.md) (a model).
- **How it showed:** `cluster drain` waited while nodes of two hosts were missing after a recovery. The node was killed, and the command said "drained and may be stopped".
- **Cause:** The command judges an unreachable node by the cluster's counters, which do not cover records that are kept for a missing fork.
- **Fix:** While `removal_blockers` is not empty, it repeats its request before it reports success. The leader refuses it if the node has such records.
- **Test:** `test_a_drain_fails_if_its_node_has_become_unreachable_with_records_of_a_missing_fork`.
