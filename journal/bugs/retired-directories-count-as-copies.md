# A shrunk local cluster kept the only copies in the directories of drained nodes

- **Found by:** the operator's tester (a model).
- **How it showed:** Nodes 4 and 5 of 6 were drained, the cluster was restarted with `--nodes 4`, and their directories were removed 25 s later: 1 to 4 of 15 runs were unreadable.
  With the drains after the restart, both returned at once, and all runs were lost.
- **Cause:** A node listed the records and history batches of its retired directories as its own copies. So the copies that the drain had made were surplus, or no audit found one missing.
- **Fix:** An inventory tells the node's own directory from the retired ones. In a cluster, the latter are only sources, also for a copy to the same node.
  A run directory stays whole, so its retired records count as before.
- **Rejected:** Not serving a drained node's directory, because earlier releases have removed the other copies. Discounting only the directories of draining nodes,
  because each count of copies would then depend on the drain list.
- **Cost:** A cluster that shrinks without a drain copies the retired directories once, and needs that space. Two new fields of `Inventory`.
- **Tests:** `RetiredDirectoryTest.*`, `test_the_drains_of_retired_nodes_leave_a_whole_copy_on_both_others`.
