# `cluster status` failed on a running cluster of e060ed5

- **Found by:** an operator tester (a model).
- **How it showed:** It exited with a JSON error, so nobody could see before an upgrade whether the runs had finished.
- **Cause:** The client required `unlisted_run_count`, which that release lacks.
- **Fix:** The key is optional.
- **Test:** `ApiJsonTest.ReadsTheClusterStatusOfTheFirstRelease`.
