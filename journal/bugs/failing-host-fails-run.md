# One host that lacked memory failed a run, if it had three or more nodes

- **Found by:** the core tester (a model).
- **How it showed:** With a memory limit on the four nodes of one of four hosts, a new run failed for good within 0.2 s.
- **Cause:** A failed generation quarantined only the node that reported the error. The next ones used the other nodes of its host, and the third failure ended the run.
- **Fix:** When a second node of a host fails before the next commit, and two other hosts remain, the host's nodes that no other run uses are quarantined, and
  that failure does not count.
- **Rejected:** Quarantining the host at the first failure. After a fault of one node, the run may need the memory of the others.
- **Cost:** A run that fails on every node takes more attempts, and can quarantine the idle nodes of two hosts.
- **Test:** `FailingHostTest`.
