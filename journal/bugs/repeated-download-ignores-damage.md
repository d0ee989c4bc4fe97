# A repeated download exits with 0 for a damaged directory (open)

- **Found by:** an operator tester (a model).
- **How it shows:** A truncated segment is neither repaired nor reported, and its ticks stay unreadable.
- **Cause:** The download trusts the directory's tick count and `run.json`.
- **Fix:** none was attempted.
- **Test:** `test_a_repeated_download_repairs_or_reports_a_truncated_segment`, expected to fail.
