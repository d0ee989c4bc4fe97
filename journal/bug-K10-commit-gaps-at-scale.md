# Commit gaps and evictions without a fault (open)

- **Found by:** the scaling runs.
- **How it showed:** A late acknowledgement of a replica caused a commit gap of about 1 s in 4 of 22 runs on 64 machines. Two healthy nodes of 400
  were evicted as slow.
- **Cause:** Unknown for the gaps; a stall of the replica's `fdatasync` or of its link is likely, and a trace of an unreleased build showed one
  such stall of a link, for 0.8 s. [The order of messages](bug-K2-message-order-race.md) does not explain them. The evictions followed round trips
  of 22 to 23 ms, and the threshold has been 30 ms [since](slow-nodes.md#on-400-machines).
- **Fix:** None. Both need many machines, and were not measured again. Neither changes a result.
- **Test:** None.
