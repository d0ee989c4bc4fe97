# Departed nodes keep later ones from leaving (open)

- **Found by:** the tester of the departure fixes (a model), in 6 of 6 attempts.
- **How it showed:** Two nodes exit with status 0 after SIGTERM, and the leader's process restarts and leads again. While a listed run is running or cancelled, the next SIGTERM ends with status 3
  at its timeout, and a drain does not end. The records are copied all the same. `cluster drain --lost` of the departed nodes ends the wait.
- **Cause:** A new process cannot tell that etcd is intact, and awaits the known nodes. Nothing stores that a leaving node was released, so those two count as possible holders of further ticks.
- **It is a cost of the fix of [drain-while-unconfirmed](drain-while-unconfirmed.md),** which stays, because that bug lost data.
- **No fix has been tried.** A stored release must end before the node stores anything again, also after a restore of etcd, as the versioned list of drains does.

`KnownIssueTest.DepartedNodesDoNotKeepALeavingNodeAfterARestartOfTheLeader` shows the bug, and is expected to fail.
