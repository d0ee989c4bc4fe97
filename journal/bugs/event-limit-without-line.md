# The error for too many events named no file and line

- **Found by:** a tester (a model).
- **How it showed:** `check`, `run` and `submit` refused 7,000 events without the `FILE:LINE` of other scenario errors.
- **Cause:** The limit is checked on the run's definition, which has no lines.
- **Fix:** The error starts with the location of the scenario's first event.
- **Test:** `test_check_and_run_refuse_too_many_events`.
