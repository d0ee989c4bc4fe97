# `drain` released a node that held the only copies of unlisted runs

- **Found by:** the operator tester (a model).
- **How it showed:** After a loss of etcd, three drains returned at once, and `cluster recover` then found nothing.
- **Cause:** Audits cover only listed runs.
- **Fix:** No node is `drained` while a run is unlisted or the leader is unconfirmed. The command exits with 3 and names `cluster recover`.
- **Test:** `UnlistedRunsTest.NoNodeIsDrainedWhileARunIsUnlisted`.
