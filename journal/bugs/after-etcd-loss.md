# Three faults after a loss of etcd

- **Found by:** the final tester (a model).
- **How it showed:** (1) A repeated fork of a deleted parent gets 400 in a new leader's first 1.5 s, or after the parent was resubmitted. (2) A
  recovered run awaits `--min-nodes` again if a manifest holder was down when the count was met. (3) A deleted run is listed for 2 to 24 ms while its
  repeated submission is refused.
- **Cause:** (1) `check_admission` neither waited for the sweep nor took a deleted parent for a missing one. (2) `get_manifest_rank` ignored
  `is_min_node_count_reached`, and a holder that returned later had it overwritten. (3) The entry was added before the nodes checked their tombstones.
- **Fix:** (1) It does both. (2) The rank has the flag, and a holder reports it. (3) A node's first answer to a leader has all its tombstones, and a
  submission awaits those answers. Asking at each submission was rejected, because it adds a round trip to all nodes.
- **Test:** In `UnlistedRunsTest`: `ARepeatedForkOfADeletedParentIsUnavailableUntilTheRecovery`,
  `AStaleManifestDoesNotRestoreTheWaitForTheMinimumNodeCount`, `ARepeatedSubmissionDoesNotListADeletedRun`.
- **Cost:** 8 bytes per deleted run in each first answer.
