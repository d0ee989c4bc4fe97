# L9: a fast run on nine or more hosts recovered without a fault

- **Found by:** the tester of limits (a model).
- **How it showed:** The log said "the lost records are reachable again", although nothing was lost.
- **Cause:** After an audit, `RunDriver::can_skip_ticks` took a batch of over 200 ticks whose etcd write was pending for ticks that a recomputation can skip.
- **Fix:** A generation never skips to a tick that it has computed itself. A recomputation of old ticks had the same mistake with its last batch.
- **Cost:** none.
- **Test:** `CommitPathTest.AFastRunWithoutFaultsHasNoRecovery`.
