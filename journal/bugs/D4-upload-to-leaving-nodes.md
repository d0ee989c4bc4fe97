# D4: an upload kept storing both copies on leaving and drained nodes

- **Found by** the durability, history and operations testers (models).
- **How it showed.** The two holders of an upload got SIGTERM, or were drained and stopped. Both were told that they could go, the upload ended as `finished`, and thousands of
  its ticks had no copy. For a run of an earlier release nothing could recompute them.
- **Cause.** `UploadReceiver` chose its nodes once per attempt and never looked at them again. The trackers of drains and departures asked only the computing runs whether they needed a node.
- **Fix.** Before each store and each commit, the receiver checks that every holder has its session and may still receive records. Otherwise the attempt fails, and the client's next one
  chooses other nodes. `RunScheduler::needs_node` includes the holders of a window that is being committed. A new attempt is refused during a commit, which would have dropped that claim and its audit.
- **Cost.** A drain or a restart of a holder repeats one window, of at most 2,000 ticks. An upload uses no leaving node, so it waits if fewer than two other hosts remain.
- **Rejected.** Replacing a holder within an attempt: the frames of the current window are already on the old one, and only the client can send them again.
- **Wrong guess.** The first test of a notice during a commit passed without the fix, because the upload's later windows gave repair the time to copy. It now uses the last window.
- **Tests.** `UploadTest.LeavingNodesTakeNoCopyWithThem`, `DrainedNodesReceiveNoCommittedTick` and `ANodeDoesNotExitWhileTicksOnItAreBeingCommitted`.
- **A gap, found by the tester of this fix (a model).** With one undrained host left, an upload took the placement's fallback, and stored both copies on nodes whose drain had returned. It now waits instead:
  `UploadTest.WaitsWhileOnlyDrainedNodesCouldBeTheSecondHost`.

## Ticks that lost both copies during the upload

- **How it showed.** If both holders of committed ticks were destroyed during an upload, the client went on from the committed count, and the run was `finished`. Only a build of its model
  version could recompute them.
- **Fix.** The leader audits the run before each attempt, which then starts at the first tick without a reachable copy. It commits the last window without its final tick, audits, and refuses
  that tick if an earlier one is lost. The client of an unfinished run starts one more attempt before it cancels the run. After ten repetitions it gives up.
- **Cost.** One audit and one commit more at the end, and an audit per repeated attempt. If both holders are only down, all ticks from their first one are sent again.
- **Rejected.** Committing the final tick, and delaying the state `finished` until an audit. After a restore of etcd, a finished upload with lost ticks would have waited for a client for good,
  instead of being recomputed.
- **Failed attempt.** Repeating all checks of the holders after that audit. It refused the final tick when they had only begun to leave, although they wait for the commit.
- **Manifests on drained nodes** (the tester of the departures, a model). With one undrained host, the submission of an upload took the placement's fallback. It now waits, as the records do.
  Repair still puts a record's second copy on a drained node if no other host is left, as for every run: that is better than one copy, and the node returns to `draining`.
- **Tests.** `UploadTest.TicksThatLoseBothHoldersDuringTheUploadAreSentAgain`, `IsNotListedWhileOnlyDrainedNodesCouldStoreItsManifest`, and
  `test_an_upload_sends_ticks_again_that_have_lost_both_copies`.
