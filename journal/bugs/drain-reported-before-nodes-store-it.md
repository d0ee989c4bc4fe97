# A drain was reported before the nodes had stored its end

- **Found by:** the tester of the fix (a model).
- **How it showed:** Two nodes were reported as drained, and etcd was lost at once. Both drains were restored as unfinished, and those nodes took both copies of new ticks.
- **Cause:** `DrainTracker::list_drained_nodes` required the end of a drain only in etcd.
- **Fix:** A node is reported once the working nodes have a drain list in which its drain is finished, and failed writes do not leave that list on fewer than two hosts.
- **Cost:** One more sweep, about 50 ms, for each drain and after each election.
- **Test:** `DrainedNodeTest.AReportedDrainIsFinishedAfterALossOfTheMetadataStore`.
