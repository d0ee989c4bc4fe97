# J6: A second or an interrupted restore left etcd without a quorum

- **Found by:** the operations tester (the second restore) and the operator's tester (the interruption), both models.
- **How it showed:** A backup was restored everywhere, and later again on two of three machines: etcd logged "member has already been bootstrapped", and no quorum formed.
  Members that were killed just after moving their copy aside waited for a quorum at their next start.
- **Cause:** The successor's token depended only on the backup, so both restores gave the same cluster and member IDs. And it was stored nowhere before etcd wrote its log,
  so the disk counted as lost. A sole member had the second fault too.
- **Fix:** The token is random. The members' names end with it, so a member reads it from the peer port of one that has started earlier. Members that have drawn different tokens
  move to that of a majority, or else to the least. The file `throng-successor` holds the token from before the move until most members run, and a start continues from it.
- **Rejected:** Deriving a further token after etcd's refusal. If the restored members start first, nothing refuses them, and the third then joins with another log under the same IDs.
- **Cost:** A restored member that finds no token waits one second per lower index. A restored sole member starts etcd twice.
- **Tests:** `EtcdRestoreTest.*`.
