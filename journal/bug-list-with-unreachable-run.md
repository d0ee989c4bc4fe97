# `cluster list` fails while the holders of one run are down

- **Found by:** the final cluster tester (a model).
- **How it showed:** It exits with 3 and prints no run.
- **Cause:** It requests each run's `/definition`, which is served only once the run's history and catalog are loaded.
- **Fix:** That route is served from etcd's definition alone. A run whose definition cannot be read is listed with unknown fields, and a warning.
- **Test:** `test_an_unreachable_run_does_not_prevent_the_list`.
