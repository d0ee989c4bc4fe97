# D16: after two etcd stores had served, an acknowledged run was denied or not listed

- **Found by:** the simulator, with seeds 911935 and 901714 at ea1c0f74. It was never seen on the real programs.
- **Wrong start:** A search for new seeds found none in 10 minutes on three cores. Replaying the two with a build of ea1c0f74 showed two causes at once.
- **Seed 911935:** The nodes had moved to the leader of a second store, and stored the run for it. The first leader had not pinged them since, and denied the run from their earlier inventories,
  confirmed by a write to its own store.
- **Seed 901714:** The store returned to an earlier state of the same term while the standby was paused. It had seen its predecessor write before that, so it trusted the store, and confirmed a status before any node had reported.
- **Elsewhere:** A standby or leader that watched such a restore noticed it only if a generation was lost. A lost deletion or commit went unnoticed until the nodes reported.
- **Fix:** A denial needs an answer of the nodes of all hosts but one that is later than the request. A coordinator compares the term and sequence number of the store with the highest that it has seen.
  If it could not read the store for over 1 s after the last write that it saw, it confirms nothing until the reachable nodes have reported and the unfinished runs are loaded.
- **Rejected:** Awaiting all expected nodes after such a gap. The loss of a zone with the leaders of both etcd and the coordinators would leave the status unconfirmed until that zone returns.
- **Cost:** A denial takes one ping of each node and at least 10 ms. A takeover after an outage of etcd is unconfirmed for at least 1.2 s.
- **Limit:** While two stores serve, each leader's status lacks the other's changes until a node shows it the later term. A standby that has missed a restore cannot notice it while all holders of the lost changes are down.
- **Tests:** `UnnoticedRestoreTest`.
