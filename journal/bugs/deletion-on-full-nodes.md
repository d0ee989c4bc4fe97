# A deletion on full nodes was acknowledged without a tombstone

- **Found by:** the tester of the fix (a model).
- **How it showed:** With 0 bytes free, `cluster delete` exited with 0. After a kill and a copy of etcd, the run was unlisted, and blocked drains.
- **Cause:** A node tried to write the tombstone before it removed the files, and again only up to 1 s later. The leader exempted deletions from its check of failed writes.
- **Fix:** The node writes again right after the removal. The leader waits up to 2 s for the writes, and answers 503 if fewer than two hosts have them, also to a repetition.
- **Cost:** If the removal frees too little, or another program takes the space, `cluster delete` exits with 3 although the deletion is in effect.
- **Test:** `FullDisksTest.ADeletionIsAcknowledgedOnlyWhenTwoHostsHaveWrittenItsTombstone`.
