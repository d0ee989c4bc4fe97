# Departed nodes kept later ones from leaving

- **Found by:** the tester of the departure fixes (a model), in 6 of 6 attempts. It was a cost of the fix of [drain-while-unconfirmed](drain-while-unconfirmed.md), which stays.
- **How it showed:** Two nodes exited with status 0 after SIGTERM, and the leader's process restarted and led again. While a listed run was running or cancelled, the next SIGTERM ended with status 3
  at its timeout, and a drain did not end.
- **Cause:** A new process cannot tell that etcd is intact, and awaits the known nodes. Nothing stored that a leaving node was released, so those two counted as possible holders of further ticks.
- **Fix:** The ID of a leaving node expires before its release. Expired IDs are part of the versioned list of drains, which the nodes store too. A node is expected again once it answers the leader
  and is not leaving; merely being a member of a former standby no longer suffices.
- **Not stored:** A release with one staying host, because the node keeps the second copies. Nor one while etcd may lack writes, because the new version could supersede a lost list.
  Such a node expires after 10 minutes, as before.
- **Cost:** An exit takes one more write of etcd, or 1 s while etcd is down. After the restore of a backup from the time of its absence, a node that had returned is awaited only once another node reports the later list.
- **Tests:** `NoticeTest.DepartedNodes*` and `NoSuccessorAwaitsDepartedNodes`.
