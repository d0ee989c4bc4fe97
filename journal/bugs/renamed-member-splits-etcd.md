# Renaming one etcd member made two clusters

- **Found by:** the recovery tester (a model).
- **How it showed:** The recovered member had a new address, and the other two kept their data, as the runbook said. Both sides served, and acknowledged
  runs left the list.
- **Cause:** A member learns of its removal only from a stored peer URL, and theirs was the old one.
- **Fix:** A member whose data has a peer URL that `--members` lacks exits with 2. The runbook deletes the data of all other members.
- **Test:** `EtcdTest.MemberWhoseDataHasTheOldNameOfAnotherDoesNotStart`.
- **Cost:** `--members` must spell each member's host as it is stored.
