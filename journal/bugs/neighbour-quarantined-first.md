# A slow node's neighbour is quarantined first

- **Found by:** `SlowNodeTest.ANodeWhosePacketsAreLateAlsoLeavesARunWithAdaptiveRounds`, once [the fix for two cluster IDs](two-cluster-ids.md) had shifted its events. Apply that commit to reproduce it.
- **How it showed:** With 10 ticks per round and one node's packets 100 ms late, node 7 was quarantined for round trips of 47 ms, and node 6 only 1.4 s later, for 101 ms. The run had two recoveries instead of one.
- **Probable cause:** A slow link raises its neighbours' round trips too, and a neighbour can show the sustained delay first. `find_slow_node` then names the node with the highest peak only
  if that is three times the neighbour's, and here the delays differ by a factor of about two.
- **Fix:** It also names that node if its link to the leader is slow, and the neighbour's is not. A lower ratio alone would blame any node that has paused once.
- **Test:** `SlowLinkTest.TheSlowNodeIsQuarantinedWhenItsPeerShowsTheDelayFirst`, with the delays above. The simulator's original order of events was not replayed.
