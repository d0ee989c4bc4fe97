# A deposed leader reported a lower count and served a deleted run

- **Found by:** the history tester (a model).
- **How it showed:** Behind a partition, `/runs` gave 51 ticks after 508 without a mark, `digest` printed a deleted run, and clients stayed with that
  leader.
- **Cause:** Two status routes dropped `is_confirmed`. Reads of finished runs skipped the lease. A client took the first coordinator that called
  itself the leader.
- **Fix:** Each run's status has `is_confirmed`, and clients leave an unconfirmed leader for a confirmed one. Every read needs the lease. A deletion
  is answered only after the predecessor's lease.
- **Test:** `StoredStateTest.ADeposedLeaderServesNoRunThatItsSuccessorHasDeleted`, `ClusterClientTest.LeavesALeaderThatIsNotConfirmedForOneThatIs`.
- **Cost:** Without an etcd majority, finished runs cannot be read through the cluster either.
- **Rejected:** Serving finished runs while all nodes answer the leader. A standby that reaches etcd and no node can still acknowledge a deletion.
- **Tester's check:** A successor acknowledged submissions and recoveries during its predecessor's lease. They now wait for its end
  (`StoredStateTest.ASuccessorAcknowledgesNoRunDuringThePreviousLease`).
