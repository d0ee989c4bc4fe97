# Three faults after a loss of etcd (open)

- **Found by:** the final tester (a model).
- **How it showed:** (1) A repeated fork of a deleted parent gets 400 in a new leader's first 1.5 s, or after the parent was resubmitted. (2) A
  recovered run awaits `--min-nodes` again if a manifest holder was down when the count was met. (3) A deleted run is listed for 2 to 24 ms while its
  repeated submission is refused.
- **Cause:** From reading: (1) `check_admission` neither waits for the sweep nor takes a deleted parent for a missing one. (2) `get_manifest_rank`
  ignores `is_min_node_count_reached`. (3) `list_run` adds the entry before the nodes check their tombstones.
- **Fix:** None has been tried.
- **Test:** None yet.
