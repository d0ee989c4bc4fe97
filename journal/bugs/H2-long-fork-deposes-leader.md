# A fork of a long run deposed every leader in turn

- **Found by:** the history and storage testers (models).
- **How it showed:** A fork at tick 860,000 never started, and other runs rolled back at each change of leader.
- **Cause:** The leader decoded and encoded all shared ticks as one batch on its event loop, for longer than a standby waits.
- **Fix:** It copies about 1 MiB of decoded summaries, tables and layouts per batch, and a successor continues from the durable ticks. An audit holds
  the history's lock for at most 4,096 ticks at a time.
- **Cost:** A late fork's committed count rises in steps while it loads.
- **Remains:** The event loop still sorts the nodes' span lists at the start of a generation on a newly loaded model, and encodes a repair's spans.
  Both grow with the run's region changes; neither was measured.
- **Test:** `SharedHistoryTest.ALateForkCopiesBoundedBatchesAndSurvivesItsLeader`.
