# Dead links halted a run although two hosts could work

- **Found by:** the scheduler tester (a model).
- **How it showed:** The run waited for "working nodes on two hosts".
- **Cause:** The end of a link was quarantined by its failure count alone, even as the last node of a host. A standby took over only with twice the
  leader's hosts.
- **Fix:** While no two hosts can store, the leader quarantines the other ends instead. After 20 s, a standby that reaches a node which the leader
  does not takes over. A first version required more hosts of the standby, and missed one that reaches as many, but others.
- **Cost:** Coordinators that reach different nodes, and of which none has a working pair, replace each other every 20 s.
- **Test:** `LastingFaultTest.ADeadLinkLeavesTheLastNodeOfAHostInService`, `TheOnlyWorkingPairOfNodesIsFound`,
  `ReplacesALeaderWhoseHostsCannotReachEachOther` and `ReplacesAHaltedLeaderByAStandbyThatReachesOtherNodes`.
