# CI could fail at random, or hang

- **Found by:** the reviewer of tests and design (a model).
- **How it showed:** Another cluster took the port of a killed coordinator in 1 of 75 runs. By reading: four tests acted on a run 3 to 5 s before its
  end, and several waits had no timeout.
- **Cause:** Nothing held the ports between a kill and the restart. The runs were paced at 60 ticks/s.
- **Fix:** The test cluster reserves those ports. The runs of `test_local_run.py` are paced at 15 ticks/s, with the same faults and assertions. Each
  Python test has a timeout of 15 minutes.
- **Test:** The tests themselves.
- **Disk use:** Each run of the cluster tests left 17 GB, mostly etcd's preallocated logs, and CI has three. The files of a test that passes are now removed.
