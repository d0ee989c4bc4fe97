# A run's name reached terminals with its control sequences

- **Found by:** the input tester (a model).
- **How it showed:** `cluster list` printed the ESC byte of another user's `--name`.
- **Cause:** Labels and scenario names were printed unchanged.
- **Fix:** CSV, text summaries and error messages escape control characters.
- **Test:** `test_labels_reach_a_terminal_as_text`.
