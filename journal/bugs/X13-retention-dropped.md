# `--retain-ticks` was dropped by three paths

- **Found by:** the clients, storage and history testers (models).
- **How it showed:** `fork URL --output`, `--resume` before the first commit, and a fork whose parent's history came late each stored every tick.
- **Cause:** Only the history held the setting.
- **Fix:** `run.json` and a fork's spec hold it from the run's creation. The wait for a parent's history restarts while fewer than two hosts work.
- **Test:** `test_every_kind_of_fork_and_an_early_resume_keep_the_retention`, `StoredStateTest.AForkThatLosesEveryHistoryKeepsItsParentsRetention`.
- **Cost:** An optional key in `run.json`, which both releases ignore.
