# Two runs waited for each other's nodes

- **Found by:** the scheduler tester (a model).
- **How it showed:** Six quick drains beside two runs never ended.
- **Cause:** The allocator started from its last allocation, not from the nodes that runs still held. Each run could get only nodes that the other
  held.
- **Fix:** Each allocation starts from the held nodes, so a pending move is decided anew.
- **Test:** `NodeHandoverTest.QuickDrainsBesideTwoRunsEndWithoutARecovery`.
