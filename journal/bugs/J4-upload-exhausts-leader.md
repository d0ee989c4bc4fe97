# J4: an upload exhausted the leader's memory, deposed it, or broke reads of another run

- **Found by** a reviewer (a model).
- **How it showed.** A history of 99 kB made the leader allocate 3.5 GB. One of 3 million summaries blocked its event loop until a standby took over. After a read of an upload's thinned tick,
  the next read of another run with that definition got status 500.
- **Cause.** Each table and layout had a limit, but their sum had none, and only the client limited the ticks of a batch. Runs with equal definitions shared a simulation.
- **The same mistake elsewhere.** Frames could name any number of ticks, for each of which the leader kept a sum. Count indices in descending order took quadratic time to decode.
- **Fix.** `decode_untrusted_history_batch` checks the bytes, ticks, regions and counts before it decodes, and the leader decodes one batch at a time. The client ends a window before those limits.
  [J3](J3-upload-crashes-coordinators.md) ended the sharing.
- **Cost.** Tables and layouts are decompressed twice. A run cannot be uploaded if one layout has over 250,000 regions, or the tables of one retention interval exceed 28 MiB.
- **A gap, found by the tester of this fix (a model).** A part of frames was limited only in bytes. 16 million empty records deposed the leader, and 5.6 million empty frames halted another run for 23 to 30 s.
- **Second fix.** `FrameAudit` counts before it stores a directory entry: 4,096 frames and 262,144 records per part, a state in each frame, and per tick no more records than the largest layout has.
  The client ends a part by its records too. The leader still verifies a part on its event loop, which these counts and the 256 MiB bound.
- **Tests.** `RunTransfer.*`, `tests/fuzz/upload_fuzzer.cpp`, `History.AnUntrustedBatchIsDecodedOnlyWithinTheLimits` and `TickReplayer.RunsWithDifferentCacheKeysShareNoSimulation`.
