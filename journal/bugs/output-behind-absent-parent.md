# `--output absent/../project` wrote into a directory that was not empty

- **Found by:** the clients tester (a model).
- **How it showed:** `run` and `reference` replaced `project/world.bin`, and exited with 0.
- **Cause:** The path did not exist when it was checked, and resolved to `project` once `absent` had been created.
- **Fix:** `check_output_directory` resolves the path before it tests it, one component at a time, because its tester (a model) passed a single resolution with a symbolic link.
  It refuses a broken link, which another tester (a model) showed to resolve once `absent` exists. Forks, studies, credentials and `cluster up` use it too.
- **Test:** `test_an_output_directory_behind_an_absent_parent_must_be_empty`.
