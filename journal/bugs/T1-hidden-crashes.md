# A daemon's crash or sanitizer report failed no test

- **Found by:** the reviewer of tests and design (a model).
- **How it showed:** With an extra SIGABRT to the coordinator, the fault tests passed.
- **Cause:** A supervisor or a standby took over, and nothing read the logs. A fatal signal left no line in them.
- **Fix:** The programs log fatal signals. After each test, its logs, its standard error and a directory of sanitizer reports are searched.
- **Test:** `test_a_crash_is_logged_although_the_run_survives_it`.

A daemon logs its level without brackets, so the check of the logs first missed one that ended by an exception on its event loop. It now matches both forms.
