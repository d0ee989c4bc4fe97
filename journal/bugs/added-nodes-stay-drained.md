# `cluster add` after a shrink added drained nodes

- **Found by:** the operator tester (a model).
- **How it showed:** After a drain of node 2, `cluster up --nodes 2` and `cluster add --nodes 1`, the new node was `drained` and idle.
- **Cause:** The drain list keeps an ID for good, and a local cluster reuses IDs.
- **Fix:** A start that raises the node count creates a file `added-node-ID` for each added ID. The next successful start undoes their drains and removes the files.
- **Failed first:** Comparing the node counts. The tester of the fix (a model) interrupted `cluster add` after it had stored the count, and the next start saw no growth.
- **Rejected:** Ending the drain of any node that registers with an empty disk. A drained node that was erased and restarts must stay dispensable, so a real machine that reuses an ID needs `--undo`.
- **Test:** `test_a_node_that_is_added_under_a_drained_id_is_live`.
