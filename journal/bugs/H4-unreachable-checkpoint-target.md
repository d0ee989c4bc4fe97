# An idle node behind dead links halted a run

- **Found by:** the scheduler tester (a model).
- **How it showed:** The run stopped at tick 560, and waited for "the copies of a checkpoint".
- **Cause:** Links were watched only between nodes that exchange entities or frames, so each attempt chose the same target.
- **Fix:** From the third attempt on, `LinkMonitor` probes the links to the targets, and two failures quarantine one end.
- **Second fix:** The core tester (a model) showed that the empty probe passed a link that drops large packets. It now echoes 10 KiB.
- **Test:** `LastingFaultTest.AnUnreachableCheckpointTargetIsQuarantined` and `ACheckpointTargetThatReceivesOnlySmallPacketsIsQuarantined`.
