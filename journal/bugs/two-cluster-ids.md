# A new cluster drew two IDs (fixed, unless the next leader has no record of the first)

- **Found by:** the simulator, with seed 5729.
- **How it showed:** Node 0 was ignored as foreign for ever, so the files of a deleted run were never removed.
- **Cause:** A node stores the proposed ID as soon as it is offered, but the proposal was otherwise only in etcd until a node had shown it.
  Node 0 took it and stopped, a store without it prevailed, and the other nodes got a new one. The 1.2 s after an election help only if such a node runs.
- **Fix:** Each coordinator writes the store's proposal to `proposed-identity` once the store has a run or a drain, and a node's heartbeat has the store's term.
  A leader proposes that ID in a store that has no proposal. The file is removed when the coordinator has an ID.
- **Test:** `ClusterIdTest.AnEmptyStoreGetsTheProposedIdThatAStoppedNodeHasTaken`, which fails without the fix. The seed is in `SeedTest` too, but unrelated changes
  had shifted its events before the fix, and it passes without it.
- **Still open:** The next leader has no file if it was down or cut off since the first run, if its disk was full or is new, or if its store has a proposal of its own from such a leader.
  Without the file, every reachable byte equals that of a cluster that has offered no ID, and the returning node equals a foreign one.

| Rejected option | Why |
| --- | --- |
| Store any proposal that a coordinator reads | A coordinator that was started with another new cluster's `--etcd` would give its own cluster the same ID |
| Replace a store's proposal by the coordinator's | Nodes may have taken the store's too |
| Nodes store only an ID that etcd has adopted | The same loss of etcd can follow the adoption |
| Wait for all known nodes before an offer | An empty store knows none, and a node that never returns would leave the cluster without an ID |
