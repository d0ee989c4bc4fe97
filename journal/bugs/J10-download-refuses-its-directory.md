# An interrupted download refused its own directory

- **Found by:** the connectors' tester (a model) and the operations tester (a model).
- **Showed as:** exit status 2, "exists and is not an empty directory", after a kill or a full disk while `world.bin` was written.
- **Cause:** `create_run_directory` writes `run.json` last, and a download recognized its directory only by that file.
- **Fix:** after an error, `create_run_directory` removes its files, for `run`, `reference` and `fork` too. After a kill, a download completes a directory that has
  only prefixes of this run's catalog and world file, temporary files and a count of zero.
- **Cost:** none.
- **Test:** `test_a_download_continues_in_a_directory_without_manifest`, `test_a_failed_write_leaves_the_output_directory_empty`.
- **Second fix:** `run`, `reference` and `fork` still refused such a directory. `create_run_directory` now replaces those files for all commands, under the directory's lock. A fork's segments count
  only if they are hard links to its parent's, so no sole copy is removed. Tests: `test_a_command_that_was_killed_while_it_created_its_directory_can_be_repeated` and
  `test_a_fork_that_was_killed_after_it_linked_its_parent_can_be_repeated`.
