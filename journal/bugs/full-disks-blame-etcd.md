# With full node disks, a new leader's status and metrics blamed a healthy etcd

- **Found by:** the operator tester (a model).
- **How it showed:** The status said "not confirmed by etcd" and "fsync of the history", `throng_leader_confirmed` was 0, and `cluster list` and reads
  of the running run failed.
- **Cause:** A new leader stores the last commit mark again on two hosts before the run is loaded. Until then its status is unconfirmed, and the metric
  and the messages equated that with a missing lease.
- **Fix:** The metric reports the lease, and the messages name both causes. A history batch that has no holder to wait for is reported as waiting for
  "working nodes on two hosts". `cluster list` needs no loaded run.
- **Open:** That run cannot be read through the cluster until two hosts have space (`KnownIssueTest.ANewLeaderServesARunningRunFromFullDisks`).
  A fix must serve the marked ticks of a run that is still loading; it was not attempted.
- **Test:** `FullDisksTest.ANewLeaderReportsItsLeaseAndTheMissingHosts`.
