# Two runs waited for each other's nodes, and a drain did not end

- **Found by:** the tester of the departure fixes (a model), in 3 of 3 attempts. Release ea1c0f74 has it too.
- **How it showed:** Two runs share five nodes of three hosts, and each node in turn is drained and undrained. One drain then did not end, and SIGTERM of that node ended with status 3.
- **Cause:** A run that is left with one host gives its nodes to the others, and takes two back in a second pass of `fill_shares`. The allocator knew that a node was held, but not by which run, so the run avoided its own node.
  Each run then had only one host with a node that the other did not hold, and neither could move.
- **Fix:** A run first takes the nodes that it holds. Each allocation is also checked for the whole kind: `find_deadlocked_holder` lets each run move that can, and if some never can, the last of them is suspended for one update.
- **Cost:** Such a suspension is a recovery of that run. The original case needs none.
- **Tests:** `NodeHandoverTest.EachDrainEndsWhileTwoRunsShareFiveNodesOfThreeHosts`, and `NodeAllocatorTest.NoRunsWaitForEachOthersNodes` with 20,000 random changes.
