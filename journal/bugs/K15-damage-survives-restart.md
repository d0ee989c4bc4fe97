# A damaged payload counted as a copy after a restart

- **Found by:** the project's own list; the storage tester (a model) showed it.
- **How it showed:** Nothing was under-replicated, yet the tick had one intact copy. `run --resume` said "already finished" of a tick without any.
- **Cause:** Inventories are built from the frames' directories, and known damage was kept only in memory.
- **Fix:** The leader has each new incarnation of a node scrub the stores that it opened from its disk, ahead of periodic scrubs, and the audit is
  pending until then. `--resume` verifies all payloads of a finished run.
- **Cost:** A restarted node reads all its records once, at about 20 MB/s while it computes. Drains, and the end of a resumed `throng run`, wait for
  that.
- **Test:** `DiskFaultTest.ARestartedNodeVerifiesItsPayloads`, `tests/cluster/test_resume_repair.py`.
