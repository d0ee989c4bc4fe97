# A new cluster could draw two IDs

- **Found by:** the simulator, with seed 5729. Unrelated changes have since shifted that seed's events, so it passes although nothing was fixed.
- **How it showed:** Node 0 was ignored as foreign for ever, so the files of a deleted run were never removed.
- **Cause:** A node stores the proposed ID as soon as it is offered, but the proposal is otherwise only in etcd until a node has shown it.
  Node 0 took it and stopped, etcd lost it, and the other nodes got a new one. The 1.2 s after an election help only if such a node runs.
- **To reproduce:** With three nodes and two coordinators, start a run. Before the ID is offered, stop the standby and two nodes. Once the third node has the ID,
  stop it and the leader, empty etcd, and start the others.
- **A second case, fixed:** In seed 96, etcd was lost 156 ms after it had adopted the ID. A running standby had read the ID, but took one only from a node's heartbeat, which
  comes once per second. It became the leader and drew another. A coordinator now remembers the ID of a store whose term a node has reported, and adopts it after the wait for
  registrations if no node shows one (`ClusterIdTest.AStandbyKeepsAnIdThatItHasOnlyReadInALostStore`). That needs no disk task, so other simulated runs keep their events.
  It does not help a coordinator that restarts, or that has read only the proposal.
- **A fix of the first case, not in use:** The commit "Propose the same cluster ID again after a loss of etcd" has it, with that test, which fails without it. Each coordinator writes the store's
  proposal to a file once the store has a run or a drain, and a node's heartbeat has the store's term. A leader proposes that ID in a store that has no proposal.
- **Why it was reverted:** 376 of the 378 tests of `simulation_test` pass with it, including the 500 seeds. But its disk task draws a random latency, which shifts every simulated run, and two tests then fail
  for causes of their own. Correct those, and apply the commit again:
  - `SlowNodeTest.ANodeWhosePacketsAreLateAlsoLeavesARunWithAdaptiveRounds`: [a fault of the system](neighbour-quarantined-first.md).
  - `CostSliceTest.ANodeSearchesLocallyWhileItCannotReachItsSolver` assumes that two distant nodes never become peers, which depends on the placement.
- **That commit is unsafe as it is.** Those two tests pass with it now, but a store takes a node that shows its proposal as proof that it has lost nothing, which is false for a proposal from the file.
  In seed 89, a leader with an empty store confirmed a status without a run, 10 ms after its election. The store must mark such a proposal, wait for the registrations, and set `may_lack_writes`.
  After that wait it must adopt the ID at once: otherwise it drops the reports of the nodes that have just taken it, and their run halts (seed 59).
- **The second attempt,** with those corrections, is not in use either. It passed `simulation_test` with Clang, 500 further seeds, all 51 planted bugs, and the cluster tests of etcd, recovery and earlier releases.
  With GCC, a seed has other events than with Clang, so check both. The shifted events showed three failures:
  - Seed 453: [a fault of repair](repair-splits-retained-frame.md), since fixed.
  - Seed 482, with GCC: a confirmed status lacked a run. It passes since the commit "Confirm no status while a cluster without an ID has an unlisted run".
  - `CommitPathTest.ARecoveryDoesNotRecomputeTheBatchesThatWereInFlight`, with GCC: the fifth recovery pauses the commits for 632 ms, and the limit is 600 ms. The generation is prepared 131 ms
    after the failure and commits 276 ms later. **The cause is unknown,** and this failure alone keeps the fix out.
- **What the fix leaves:** The next leader has no file if it was down or cut off since the first run, or if its disk was full or is new. That is undecidable: every reachable
  byte equals that of a cluster that has offered no ID, and the returning node equals a foreign one.

| Rejected option | Why |
| --- | --- |
| Keep the proposal only in the coordinators' memory | In the seed, they restart with the earlier store |
| Store any proposal that a coordinator reads | A coordinator that was started with another new cluster's `--etcd` would give its own cluster the same ID |
| Replace a store's proposal by the coordinator's | Nodes may have taken the store's too |
| Nodes store only an ID that etcd has adopted | The same loss of etcd can follow the adoption |
| Wait for all known nodes before an offer | An empty store knows none, and a node that never returns would leave the cluster without an ID |

**The fix in use** needs no file: the ID is [a hash of the first run](D14-nodes-ignored-after-upgrade.md), which the next leader lists again from its manifest. The hash is proposed only after the wait for registrations and for that listing (at first it was not, and a seed with frequent losses of etcd derived it from a later run),
so the flaw of the first attempt does not arise. The test is `DerivedClusterIdTest.ANodeThatTookTheProposedIdBeforeALossOfTheStoreRegistersAgain`.

**It leaves** a cluster whose first run is deleted or has no reachable manifest at that moment, or whose first change is a drain, if another run is then submitted while all nodes with the ID are down.
Nothing reachable names that ID, so the case is undecidable. `KnownIssueTest.ANodeThatTookTheIdOfAClusterWithoutRunsBeforeALossOfTheStoreRegistersAgain` shows it, and is expected to fail.
