# One lost host counts as two missing holders after a loss of etcd (open)

- **Found by:** the final cluster tester (a model).
- **How it showed:** Unknown runs get 503, and the drain of the host's two nodes is refused because they "may hold the only copies of a run".
  Submissions and deletions work.
- **Cause:** `RunSweeper::describe_missing_holders` counts nodes, not hosts.
- **Fix:** None was tried. The nodes would have to store the host of each known node.
- **Test:** None.
