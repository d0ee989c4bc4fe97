# A repeated download exited with 0 for a damaged directory

- **Found by:** an operator tester (a model).
- **How it showed:** A truncated segment was neither repaired nor reported, and its ticks stayed unreadable.
- **Cause:** The download trusted the directory's tick count and `run.json`.
- **Fix:** It first passes the directory through the checks of a transfer, and downloads again from the first window that fails them, in a new generation. It replaces a world file with another hash.
- **Cost:** A repetition decodes all local ticks. The damaged generation's segments stay on the disk.
- **Test:** `test_a_repeated_download_repairs_damaged_files`.
