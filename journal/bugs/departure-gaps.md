# Gaps in the rule for leaving nodes

- **Found by:** the tester of [D3](D3-nodes-exit-with-sole-copies.md)'s fix (a model): 1, 2 and 5 by reading, 3 and 4 on real processes. The simulator confirmed 1, 2 and 5.
- **How they showed:**
  1. The targets of a handover got SIGTERM and lost their disks while another run delayed the first nodes. Those then exited with 0 and the only records.
  2. With full disks and one host with space, a node returned with later history of a cancelled run. The leader could not reload it, and nodes exited with 0 and the only records of those ticks.
  3. SIGTERM to all nodes of `throng run` halted the run for 110 s, a regression of D3's fix.
  4. When a running run has filled the disks of all hosts but one, the leaving nodes waited for their timeout and exited with 3. After a change of leader, the last host got no record.
  5. A scrub found the copies of a handover damaged while another run delayed the nodes. They exited with 0 all the same.
- **Causes:**
  1. `detect_lost_holder` stopped watching a node at its SIGTERM, before it had handed anything over.
  2. Unlike a drain, a departure ignored `has_unknown_batches`.
  3. The nodes waited for a further host, which `throng run` never gets.
  4. A pending history batch needs two hosts that can store. The audit, and a new leader's repairer, waited for it.
  5. `are_records_handed_over` was never cleared by a later audit.
- **Fixes:**
  1. Each node is watched until its release. A node that stops serving reads, or is in a crash loop, counts as failed too.
  2. Unknown batches of a run that is not admitted keep the node.
  3. Without two staying hosts, a run with a run directory needs no handover, because the supervisor restarts its nodes on the same directories. Clusters refuse such runs.
  4. While a node is leaving, an audit also covers the records of the pending ticks, so a commit that awaits a second host keeps no node. A new leader starts the repairer if only a commit mark awaits that host.
  5. Each complete audit decides anew, and a report of damage discards the earlier ones at once.
- **Rejected:** A short `--drain-timeout` for `throng run`. The supervisor counts status 3 as a failure, and a slow machine would cut short a handover that can succeed.
  For 4, dropping the pending ticks: the last host has their batch, and if they are recomputed ones, a later leader would replace committed ticks by records that have left. Counting one host as durable would break P1.
- **Failed attempts:** 2 did not show while two holders of the history were late, because the unconfirmed status kept the nodes.
- **Cost:** The failure of a leaving node repeats the audits of the other leaving nodes. In case 2, the nodes exit with 3 at their timeout unless a second host can store.
- **Remains:** A fork that is still copying its shared ticks when the disks fill keeps the leaving nodes until their timeout
  (`KnownIssueTest.AForkThatIsLoadingWhenTheDisksFillKeepsNoLeavingNode`). Departures and drains also skip a run whose spec or history failed to load; this was not tried.
- **Tests:** `LeavingNodesCopyAgainIfTheirTargetsGetNoticeAndThenFail`, `LeavingNodesWaitForHistoryThatIsNotLoadedYet`, `test_nodes_that_all_get_sigterm_do_not_wait_for_a_target`,
  `AHostWithSpaceGetsARunningRunFromFullDisks` and `LeavingNodesStayIfAScrubFindsTheirCopiesDamaged`.

## Two further cases of 4

- **Found by:** the tester of the fix (a model), on real processes.
- **How they showed:** Nodes with full disks still exited with 3 after a restart of the coordinator, and during an upload.
- **Causes:** A new coordinator process awaits the history of each unfinished run, and an archive whose mark awaited a second host counted as loading.
  The earlier test filled both disks at once, so that no disk had such a mark. `UploadReceiver::needs_node` held for every pending commit.
- **Fixes:** Such an archive counts as merged if its marks are within the entry's watermark. Later marks, as after a restore of etcd, still keep the nodes, because a status would otherwise confirm too few ticks.
  An upload's commit that awaits a second host needs no leaving node. After such a commit, the final tick is refused if a holder is leaving, because that holder may have been released without it.
- **Cost:** That upload sends its final tick again.
- **Failed attempt:** Refusing the final tick for every leaving holder made uploads repeat it without need.
- **Tests:** `AMarkThatAwaitsASecondHostKeepsNoNodeAfterARestartOfTheLeader` and `ACommitThatAwaitsASecondHostKeepsNoLeavingNode`.
