# One node with slow reads halted runs and drains

- **Found by:** the core tester (a model).
- **How it showed:** With 1 s per read on one node of six, each start of a run and each change of leader took 60 s, and no drain ended. All nodes were `live`.
- **Cause:** The watchdog saw processor time between the reads, and inventories waited behind the clients' reads.
- **Fix:** A node that is in a read throughout 10 s, and ends fewer than 40 per second with under 1 MiB, is quarantined and serves no reads. The same start now
  takes 6 s, and the drain 1 s.
- **Rejected:** The age of queued reads as the signal. The read threads have a low priority, so a loaded machine would lose healthy nodes.
- **Cost:** The node is tried again after 1 to 16 minutes, and then delays reads for 10 s again. Only one host at a time is taken out.
- **Regression:** The tester of this fix (a model) killed another host during such a quarantine: a run rolled back to tick 0, and reads failed for 34 s.
  The quarantine now ends when another host serves no reads, or no pair of hosts remains (`SlowNodeTest.ANodeWithSlowReadsReturnsWhenAnotherHostFails`).
- **Gap:** The same tester found that a node in a run of 10 ticks per second was never detected, because the one-byte check after each sync counted as a
  read. It no longer does (`ReadActivityTest`).
- **Open:** So slow reads delay runs as before while a node of another host is down (`KnownIssueTest.SlowReadsBesideADeadHostDoNotHaltARun`).
- **Open:** A disk that is just above the threshold, with 20 ms per read and 16 readers, still delays a drain for over three minutes
  (`KnownIssueTest.QueuedReadsAboveTheMinimumRateDoNotHaltARun`). Dropping the queued reads that have timed out did not help: 192 s, and over 200 s.
- **Test:** `SlowNodeTest.ANodeWithSlowReadsDoesNotHaltANewLeader` and `SlowReadsOfAllNodesEvictOnlyOne`.

A drained node that is stopped also counts as a failed host until the leader changes (the final cluster tester, a model). `Membership` does not know whether
its drain has ended.
