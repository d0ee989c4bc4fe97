# A leader whose large packets were lost halted the run

- **Found by:** the second cluster tester (a model).
- **How it showed:** No tick was committed during the 170 s of the fault, and the healthy standby did not take over. The broken connections counted as
  crashes.
- **Cause:** Pings fit one packet, so each node was reachable again as soon as its connection had broken.
- **Fix:** A ping to a node that was lost carries 10 KiB, so the leader's host count falls. So does a standby's probe of a node that it does not count
  as reached; otherwise two coordinators with the same fault would alternate.
- **Test:** `LastingFaultTest.ALeaderThatSendsOnlySmallPacketsIsReplaced` and `NodesThatReceiveOnlySmallPacketsDoNotMakeLeadersAlternate`.
- **Cost:** A lost node returns only if its link carries 10 KiB within the ping timeout.
- **Second fix:** A tester (a model) showed that a leader that lost only incoming large packets stayed, because heartbeats are small. A node now echoes
  a ping's padding, and the first ping after a node has reported a broken connection is padded too
  (`LastingFaultTest.ALeaderThatReceivesOnlySmallPacketsIsReplaced`). With real packet loss for 60 s, the run committed about 470 of 600 ticks.
