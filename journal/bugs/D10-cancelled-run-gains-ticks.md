# A cancelled run gained ticks in confirmed statuses

- **Found by:** the limits tester and the second history tester (models), without any fault.
- **How it showed:** A confirmed status said `cancelled` with N ticks, and later with up to N + 19. A fork that was cancelled at once went from 0 to 60,001.
- **Cause:** The cancellation was stored and answered while the committer still had batches or marks in flight, or while the fork's archive was copying its shared ticks.
- **Fix:** Until those are committed, the run's status is unconfirmed. While two hosts can store, so is the cluster's.
- **Rejected:** Dropping the pending ticks. Their batch may already be on a disk, where a later leader would find it.
- **Failed attempt:** Answering the cancellation only after the last commit. `throng run` ends its coordinator when it sees the state, so `cluster cancel` lost its answer.
- **Cost:** After a cancellation, the cluster's status is unconfirmed for one commit, or while a fork copies its shared ticks.
- **Second fix:** A new leader confirmed the count of a cancelled fork until it had read the fork's definition, although its predecessor had left shared ticks to copy. The number of shared ticks is now [in the run's entry](D11-status-of-unloaded-run.md).
- **Tests:** `CancellationTest`.
