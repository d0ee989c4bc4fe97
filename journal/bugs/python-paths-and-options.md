# A Python `Run` followed the working directory, and `export(to=...)` was ignored

- **Found by:** the clients tester (a model).
- **How it showed:** After `os.chdir`, a baseline and its variant compared as identical. `export(to=10)` wrote the whole run.
- **Cause:** `Run` kept a relative path. The defaults of `first_tick` and `last_tick` overwrote the options.
- **Fix:** The path is made absolute, and options take precedence.
- **Test:** `test_a_run_keeps_its_directory_when_the_working_directory_changes`.
