# L9: a fast run on nine or more hosts recovers without a fault (open)

- **Found by:** the tester of limits (a model).
- **How it shows:** The log says "the lost records are reachable again", although nothing was lost.
- **Cause:** After an audit, `RunDriver::can_skip_ticks` takes a batch of over 200 ticks whose etcd write is pending for ticks that a recomputation can skip.
- **Fix:** none was attempted.
- **Test:** `KnownIssueTest.AFastRunWithoutFaultsHasNoRecovery`, expected to fail.
