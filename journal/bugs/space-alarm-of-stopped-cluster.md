# A local cluster did not start during a NOSPACE alarm

- **Found by:** an operator tester (a model).
- **How it showed:** `cluster up` and `cluster recover` failed after 120 s and killed etcd again, so nobody could disarm the alarm.
- **Cause:** The alarm is stored, and no coordinator can lead without a put.
- **Fix:** These commands defragment the members and clear the alarm.
- **Test:** `test_a_cluster_that_was_stopped_during_a_space_alarm_starts`.
