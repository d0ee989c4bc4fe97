# Commands beside running coordinators of an earlier release printed a JSON exception

- **Found by:** the operator tester (a model).
- **How it showed:** `cluster up` and `cluster recover` exited with only `json.exception.out_of_range` while coordinators of commit e060ed5 or 6e5e9a0 ran.
- **Cause:** Their status lacks keys that `ClusterClient::get_status` requires.
- **Fix:** The error says that the status is of another release, and how to stop that.
- **Test:** `test_the_status_of_an_earlier_release_gets_an_explanation`.
