# The last committed ticks were thinned at the end of a run

- **Found by:** the tester of recorded histories and the core tester (models).
- **How it showed:** A confirmed response had `thinned_tick_count` 900 with 577 committed ticks. No read was wrong.
- **Cause:** The batch with the last commit mark also has the last thinning. The thinning took effect when the batch was durable, and the mark only when etcd had its count.
- **Fix:** The leader's history hides that thinning until the mark is visible, from clients, audits and the nodes alike.
- **Rejected:** A further batch for the thinning. A finished run would change after clients have seen it, and `throng run` could exit before it.
- **Cost:** None in the format or the protocol.
- **Test:** `RunEndTest.TheLastCommittedTicksAreRetainedWhileTheFinalTickIsCommitted`.
