# L11: a run that is bound by its processors said that it waited for etcd or an fsync

- **Found by:** the tester of the leader (a model).
- **How it showed:** With the nodes' core 92% busy, all of 265 statuses named one of the two.
- **Cause:** `GenerationController::describe_wait` preferred any pending commit, and commits overlap with the steps.
- **Fix:** It names the commit only once the nodes have reported all granted ticks. A commit that hangs is named as soon as they reach the horizon.
- **Remainder:** On 64 machines, 73% of the statuses then named a node's fsync or replica, while the disk threads were 85% idle. The next tick to commit usually waits in a node's group. Those two are now named only once a node has reached the horizon, or a disk hangs.
- **Cost:** none.
- **Tests:** `CommitPathTest.ARunThatIsBoundByItsComputationDoesNotNameTheCommit` and `WritesAreNamedOnlyIfTheyBoundTheRate`.
