# `--min-nodes` was ignored after 30 s

- **Found by:** the scheduler and clients testers (models).
- **How it showed:** A run with `--min-nodes 8` started on two nodes. While one did wait, `cluster list` failed.
- **Cause:** The option only delayed the loading of the run's history, until 30 s after the last registration.
- **Fix:** The option has its own field, `min_node_count`. The run is loaded and readable, and stays queued until that many nodes have registered.
- **Test:** `NodeHandoverTest.ARunWaitsForItsMinimumNodeCountAndStaysReadable`.
