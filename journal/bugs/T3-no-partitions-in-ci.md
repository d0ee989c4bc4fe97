# CI never partitioned real processes

- **Found by:** the reviewer of tests and design (a model).
- **How it showed:** The tests with partitions had no cases without `THRONG_FAULT_SEEDS`.
- **Cause:** No short schedule used the partition injector.
- **Fix:** Two fixed schedules run by default, with TLS, on six network namespaces.
- **Test:** `test_partitions`.
