# `--resume` left out a missing `finished`

- **Found by:** the storage tester (a model).
- **How it showed:** A later truncation of the history was read as a whole, shorter run.
- **Cause:** The early return for a finished run did not write the marker.
- **Fix:** It does.
- **Test:** `test_resume_writes_a_missing_finished_marker`.
