# Departed nodes keep later ones from leaving (open)

- **Found by:** the tester of the departure fixes (a model), in 6 of 6 attempts.
- **How it showed:** Two nodes exit with status 0 after SIGTERM, and the leader's process restarts and leads again. While a listed run is running or cancelled, the next SIGTERM ends with status 3
  at its timeout, and a drain does not end. The records are copied all the same. `cluster drain --lost` of the departed nodes ends the wait.
- **Cause:** A new process cannot tell that etcd is intact, and awaits the known nodes. Nothing stores that a leaving node was released, so those two count as possible holders of further ticks.
- **It is a cost of the fix of [drain-while-unconfirmed](drain-while-unconfirmed.md),** which stays, because that bug lost data.
- **Failed attempt, reverted:** The ID of a leaving node expired before its release, in the versioned list of drains. A node that was down when the other returned kept the list with that expiry.
  After a loss of etcd the leader adopted it and did not await the returned node. The tester of the fix (a model) saw a confirmed count fall from 549 to 248, a finished run denied, and a deletion on one host undone.
  `NoticeTest.ANodeThatReturnedIsAwaitedAlsoIfOnlyANodeThatMissedTheReturnAnswers` guards against that.
- **Rejected:** Preferring the coordinator's identity file, because that coordinator can have missed the return too. Ignoring released nodes only for exits and drains, because a returned node may know
  further ticks that the leaving one holds, which is the loss of drain-while-unconfirmed.
- **What a fix needs:** A returned node must store nothing until every list with its release is superseded, or until enough hosts have the later list that each confirmation meets one.
  The expiry after 10 minutes [has the same gap](stale-expiry-of-returned-node.md).

`KnownIssueTest.DepartedNodesDoNotKeepALeavingNodeAfterARestartOfTheLeader` shows the bug, and is expected to fail.
