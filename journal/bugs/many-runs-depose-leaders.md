# With 1,000 listed runs, the coordinators deposed each other for minutes

- **Found by:** the operator tester (a model).
- **How it showed:** After an upgrade, or the loss of a leader of runs with 3,000 events each, there were about 30 terms in 50 s, and no read
  succeeded.
- **Cause:** A new leader reads the key of every run at once. The renewal of its lease waited behind those reads, so a standby took over and did the
  same.
- **Fix:** At most two reads of run keys are in progress; the others wait apart from the lease, and fail together while etcd is unavailable. Both
  cases then had one term.
- **Test:** `EtcdMetadataStoreTest.ReadsTheLeaseBeforeQueuedReadsOfRuns`.
