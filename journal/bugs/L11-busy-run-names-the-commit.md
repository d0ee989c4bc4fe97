# L11: a run that is bound by its processors says that it waits for etcd or an fsync (open)

- **Found by:** the tester of the leader (a model).
- **How it shows:** With the nodes' core 92% busy, all of 265 statuses named one of the two.
- **Cause:** `GenerationController::describe_wait` prefers any pending commit, and commits overlap with the steps.
- **Fix:** none was attempted.
- **Test:** `KnownIssueTest.ARunThatIsBoundByItsComputationDoesNotNameTheCommit`, expected to fail.
