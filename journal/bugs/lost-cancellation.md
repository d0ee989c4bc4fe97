# An acknowledged cancellation was undone after a restore of etcd (partly open)

- **Found by:** the developers, [in the design](../waits-and-expected-nodes.md), for a cancellation while at most one host is up; the core tester (a model), for one that four of six hosts had stored.
- **How it showed:** After the restore of an earlier backup of etcd, only nodes that had missed the cancellation started at first. The run continued, and a confirmed
  `cancelled` with 343 ticks became `finished` with 2,501.
- **Cause:** Only etcd and the working nodes stored a cancellation, and a leader computes while it awaits nodes.
- **Fix:** Every coordinator stores the cancellations that it sees, with their tick counts, in the file `cancellations`. The leader writes it before it answers, and applies it to
  each listed run before that run is scheduled.
- **Cost:** One fsync per cancellation on each coordinator, beside those of the nodes, and a new file of at most 2,000 runs. No availability.
- **Rejected:**
  - Computing nothing while nodes are awaited, or while a majority of the hosts is. A run must continue with two hosts, also after a power loss from which the others never return.
  - Cutting the run back to the cancellation's count when that arrives. Clients may have read or forked the later ticks, which are committed.
- **Regression of the fix,** found by its tester (a model): a file that outlasted its cluster cancelled the next cluster's run with the same client-chosen ID. An entry's key now covers the definition and the submission time
  (`CancellationTest.TheFileOfAnEarlierClusterCancelsNoRunWithTheSameId`).
- **Open:** No running node has the cancellation, and the leader's file lacks it: its directory is lost or restored too, or it was down or its disk full during the cancellation.
  Coordinators do not exchange their files, which would narrow this.
- **Tests:** `CancellationTest.ARunStaysCancelledWhileOnlyNodesThatMissedItFollowARestore` and `ACancellationWithoutNodesSurvivesAPowerLossAndARestore`. Expected to fail:
  `KnownIssueTest.ARunStaysCancelledAfterARestoreWithoutTheCoordinatorsFile` and `ACancellationAcknowledgedWithoutNodesSurvivesARestore`.
  The simulator's `restore_metadata` removes the file, so that the earlier tests still show that the nodes restore a cancellation.
