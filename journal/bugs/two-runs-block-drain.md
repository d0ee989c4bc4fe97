# Two runs wait for each other's nodes, and a drain does not end (open)

- **Found by:** the tester of the departure fixes (a model), in 3 of 3 attempts. Release ea1c0f74 has it too.
- **How it showed:** Two runs share five nodes of three hosts, and each node in turn is drained and undrained. One drain then does not end, and SIGTERM of that node ends with status 3.
- **Probable cause, from reading:** The second pass of `fill_shares` deals a swap of nodes, so each run waits for a node that the other holds. No fix has been tried.

`KnownIssueTest.EachDrainEndsWhileTwoRunsShareFiveNodesOfThreeHosts` shows the bug, and is expected to fail.
