# Concurrent downloads into one directory exited with 0 without their run

- **Found by:** the tester of the tools' fixes (a model). The fix of [J10](J10-download-refuses-its-directory.md) caused it.
- **Showed as:** two downloads of different runs of one world, started within 10 ms with the same `--output`, left an unreadable directory or the other run.
- **Cause:** `complete_run_directory` took the files of a live `create_run_directory` for those of a killed one, and replaced `run.json`. The live call could also be that of `run`, `fork` or `reference`.
- **Fix:** both functions hold an `flock` on the directory from their check until the manifest is written. The second process exits with 2.
- **Cost:** an output directory that another program has locked, as with `flock DIR throng ...`, is refused.
  On a network file system that keeps directory locks local, a download is not excluded from a directory that another machine is creating.
- **Test:** `test_no_command_writes_to_a_directory_that_is_being_created`.
- **Failed or rejected:** `run.lock` would make the directory non-empty before the check. The catalog cannot be created and locked in one step.
- **A regression, fixed:** `--output q/r/..` was refused, because taking the lock creates `q/r`. A directory that has only directories of its own path now counts as empty
  (`test_an_output_directory_behind_an_absent_parent_must_be_empty`).
