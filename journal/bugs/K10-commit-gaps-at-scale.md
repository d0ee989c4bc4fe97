# Commit gaps (open) and evictions without a fault

- **Found by:** the scaling runs.
- **How it showed:** A late acknowledgement of a replica caused a commit gap of about 1 s in 4 of 22 runs on 64 machines. Two healthy nodes of 400
  were evicted as slow, after round trips of 22 to 23 ms; the threshold has been 30 ms [since](../slow-nodes.md#on-400-machines).
- **Cause of evictions:** A node's mean round trip includes its link to the leader. A node with few peers measures little else, so a busy leader makes it
  an outlier. In the simulator, a leader whose messages were 100 ms late evicted seven healthy nodes of 16, one after another.
  [A stale echo](stale-round-trip-echo.md) is a second cause. Whether either acted on the 400 machines is unknown.
- **Fix:** A slow node's round trips must also be three times those between the leader and the median node.
- **Cost:** Under a late leader, a link must be slower before its node is evicted.
- **Test:** `SlowNodeTest.ALateLeaderEvictsNobody`.
- **Cause of gaps:** Unknown; a stall of the replica's `fdatasync` or of its link is likely, and a trace of an unreleased build showed one
  such stall of a link, for 0.8 s. [The order of messages](K2-message-order-race.md) does not explain them. They change no result.
- **Attempt:** On 48 nodes of one loaded machine, the longest gap in 1,400 ticks was 0.1 s. By the code, a stream to a new replica is opened by its first
  message, and TCP repeats a lost SYN only after 1 s; that would fit, but [the 64 machines repeated none](../scale-out.md#the-critical-path-with-route-choice).
