# J5: world files without a run fill a coordinator's disk (open)

- **Found by:** a reviewer (a model).
- **How it shows:** The files of refused submissions survive `cluster collect` and a restart. On a full disk, every other world file gets status 503.
- **Cause:** `CoordinatorMachine::check_cache` evicts only the files of deleted runs.
- **Fix:** none was attempted.
- **Test:** `KnownIssueTest.AWorldFileThatNoRunNamesIsRemoved`, expected to fail.
