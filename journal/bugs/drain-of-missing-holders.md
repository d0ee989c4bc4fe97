# The only holders of an unlisted run were reported as drained

- **Found by:** the recovery tester (a model).
- **How it showed:** After a loss of etcd, only nodes that had missed a submission started. `cluster drain` succeeded at once for both holders.
- **Cause:** A drain accepted any node that the others remembered, and no audit covers an unknown run.
- **Fix:** While two such nodes are missing, their drain is refused and a recovery warns of them. Nodes with their IDs and empty directories give their data up.
- **Test:** `UnlistedRunsTest.NoRunIsUnknownUntilTheNodesThatOthersRememberReturn`.
- **After a restore of etcd,** which knows those nodes, the drain still succeeded. [new-leader-denies-run](new-leader-denies-run.md) has that fix, as
  its third, and the case that is open.
