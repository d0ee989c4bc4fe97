# `cluster list` failed while the holders of one run were down

- **Found by:** the final cluster tester (a model).
- **How it showed:** It exited with 3 and printed no run.
- **Cause:** It requests each run's `/definition`, which was served only once the run's history and catalog were loaded.
- **Fix:** That route is served from etcd's definition alone. A run whose definition cannot be read is listed with unknown fields, and a warning.
- **Test:** `test_an_unreachable_run_does_not_prevent_the_list`.
