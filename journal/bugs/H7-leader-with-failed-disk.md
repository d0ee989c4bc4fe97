# A leader with a hung or read-only disk stayed

- **Found by:** the scheduler and storage testers (models).
- **How it showed:** Repair, submissions and the end of runs stopped beside healthy standbys.
- **Cause:** A leader yielded only for a hung compute task or a full disk.
- **Fix:** Every executor has a watchdog. The check of the disk opens a file for writing, and has a timeout. History chunks are written on the disk
  executor, so audits do not wait for them.
- **Test:** `LastingFaultTest.ALeaderWithAHungExecutorIsReplaced`.
