# `cluster list` waited 10 s for each run while no node had registered

- **Found by:** the recovery tester (a model). It was a regression of 6c7103d.
- **How it showed:** Under a new leader with all nodes down, five runs took 50 s, and their definitions were printed as `unknown`.
- **Cause:** The leader serves a definition only once a node has reported its tombstones, and the command went on to the next run after each timeout.
- **Fix:** If the leader has no node after a timeout, the command exits with status 3 and names the cause. `cluster status` still shows the runs.
- **Test:** `test_the_list_fails_after_one_timeout_while_no_node_has_registered`.
