# `check` accepted more events than `run`

- **Found by:** the input tester (a model).
- **Symptom:** `run` refused 7,000 events with a message that did not name them, and left an output directory behind.
- **Cause:** Events are part of a run's definition, whose size only the coordinator checked.
- **Fix:** `check`, `run`, `fork` and `submit` check the size first. The limit stays, because it bounds what etcd and the leader hold of
  1,000 runs.
- **Cost:** The commands reserve 4 KiB of the limit, about 90 events, for labels and ancestors.
- **Test:** `test_check_and_run_refuse_too_many_events` and `test_documented_event_count_runs`.
