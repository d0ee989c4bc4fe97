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
- **Remainder.** If both copies of committed ticks are destroyed during an upload, the client does not send them again, and the run is `finished`. Only a build of its model version can
  recompute them. `UploadKnownIssueTest` shows it.
- **Tests.** `UploadTest.LeavingNodesTakeNoCopyWithThem`, `DrainedNodesReceiveNoCommittedTick` and `ANodeDoesNotExitWhileTicksOnItAreBeingCommitted`.
- **A gap, found by the tester of this fix (a model).** With one undrained host left, an upload took the placement's fallback, and stored both copies on nodes whose drain had returned. It now waits instead:
  `UploadTest.WaitsWhileOnlyDrainedNodesCouldBeTheSecondHost`.
