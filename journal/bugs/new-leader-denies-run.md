# A new leader denied a run before its nodes could register (fixed)

- **Found by:** the simulator, with seed 1505.
- **How it showed:** After the loss of the metadata store, a fork was refused with "the cluster has no run 1" instead of status 503.
- **Cause:** The coordinator was partitioned from etcd and all nodes but a new, empty one. The 1.2 s that it allows for registrations passed during
  the partition. It answered 0.1 s after its election, from that node's holdings alone.
- **Fix:** The sweeper counts that time from the start of the term too. This also covers removals and the state `drained`.
- **Test:** `UnlistedRunsTest.NoRunIsUnknownBeforeTheNodesCouldRegisterWithANewLeader`. The simulator's checks are unchanged.
- **Cost:** For 1.2 s after an election, `is_audit_pending` is true, and removals and the answer for an unknown run wait.
- **Second fix:** Nodes that were down during the submission gave the same answer. From the first run on, each node now stores the IDs of the others.
  While two of those are unknown to etcd and not drained, an unknown run gets 503; so does a mistyped ID.
  `NoRunIsUnknownUntilTheNodesThatOthersRememberReturn` tests it.
- **Then still open:** If nothing reachable shows that etcd has lost anything, the run gets 400 until a node that knows it returns:
  `KnownIssueTest.NoRunIsUnknownWhileAllNodesThatKnowItAreDown`. An empty store with empty nodes is also the state of a new cluster, and a restored
  store with nodes that were down since its backup is also the state before the submission. In both, 400 is right, so no rule can tell.
- **Third fix:** After a restore of etcd, the recovery tester (a model) drained both silent holders of a run, and `cluster recover` gave no warning. A node that has
  not answered this leader is now refused while an undrained node of another host has not either. A recovery stores the nodes that it awaits, so that an
  unknown run gets 503 from then on. `SilentHoldersAreNotDrainedAfterTheRestoreOfAnOlderMetadataStore` tests it. The refusal also applies when etcd has lost nothing.
  It cannot count a node that nothing reachable knows, or knows only as draining.

**Final fix:** [the cluster ID and the incarnation](../cluster-id-and-incarnation.md). A denial needs answers from all hosts but one: `NoRunIsUnknownWhileAllNodesThatKnowItAreDown`, and the simulator's check of every confirmed run.
