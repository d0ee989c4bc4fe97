# `cluster list` fails while the holders of one run are down (open)

- **Found by:** the final cluster tester (a model).
- **How it showed:** It exits with 3 and prints no run.
- **Cause:** It requests each run's `/definition`, which is served only once the run's history and catalog are loaded.
- **Fix:** None was tried. That route could be served from the stored definition alone.
- **Test:** `test_an_unreachable_run_does_not_prevent_the_list`, which is expected to fail.
