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
- **Second fix:** A disk just above the threshold, with 20 ms per read and 16 readers, delayed a drain for over 200 s. Dropping the queued reads that had
  timed out did not help. Clients' large reads now have their own executor, so inventories and copies do not queue behind them, and the drain takes 7 s.
  A holder that takes 2 s for a read is asked second for ten times that duration. Neither evicts a node. The cost is one more thread per process.
- **Third fix:** A node that was drained and stopped disabled the quarantine (the final cluster tester, a model). An unreachable node no longer counts once
  an audit has found two copies of everything elsewhere.
- **Fourth fix:** A start waited for the inventory of a node that was too slow for it, but had to stay in service. Since [L2](L2-fork-deposes-leader.md), a
  load lists no records and does not queue behind audits (`SlowNodeTest.SlowReadsBesideADeadHostDoNotHaltARun`).
- **Open:** If a host fails while a disk is so slow that its inventory times out, that audit never completes. The slow node may then hold last copies, so it
  must stay in service, and drains wait (`KnownIssueTest.SlowReadsBesideADeadHostDoNotDelayADrain`).
  A node that makes 40 reads per second is not quarantined, and still delays some starts, probably those in which it relays the world file
  (`KnownIssueTest.ASlowInventoryAboveTheMinimumRateDoesNotHaltARun`). That test passed after the fourth fix, and failed again after an unrelated change, so both now try 48 seeds.
- **Test:** `SlowNodeTest`, the cases about reads.
