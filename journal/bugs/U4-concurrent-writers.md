# Concurrent commands destroyed each other's results

- **Found by:** the clients tester (a model).
- **How it showed:** A second study replaced the first one's files. Two exports with one process ID, in two containers, swapped their files. An export
  was not synced before its rename.
- **Cause:** A study left its directory empty and unlocked until its end. A temporary name held only the process ID and a counter.
- **Fix:** A study locks a temporary file in its directory before it looks for others. Temporary names have 64 random bits. An export syncs the file,
  and the directory after the rename.
- **Test:** `test_a_study_keeps_its_directory_from_other_commands_until_it_is_killed`, `TemporaryFileTest`. No test cuts the power under an export.
