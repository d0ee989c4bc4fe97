# A shrunk local cluster freed no space after a recovery

- **Found by:** the recovery tester (a model). It was a regression of 7aca3a7.
- **How it showed:** A local cluster started with five nodes, and with three before its first run. After `cluster recover`, deleted runs kept their records,
  unknown runs got status 503, and drains were refused.
- **Cause:** A retired directory stood for its node only if its tombstone file had the ID, which is written with the first announced run. The recovery
  awaited the retired nodes for good.
- **Fix:** The nodes of a local cluster take the ID from the directory's name. On real machines a name means nothing, so the file still decides.
- **Test:** `test_a_recovery_awaits_no_node_that_was_retired_before_the_first_run`.
