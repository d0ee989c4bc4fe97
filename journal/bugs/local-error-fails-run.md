# One node's error failed a run, or hung it

- **Found by:** a tester (a model).
- **How it showed:** A node that was out of memory failed the run for good, although other nodes worked. If the error occurred while it handled a
  message, the run hung.
- **Cause:** Each generation used the same node, and three failures end a run. Exceptions of the message handler were only logged.
- **Fix:** The node is quarantined if two other hosts remain. An exception fails the call or the stepper, and one in the leader's handling of reports
  ends the generation.
- **Cost:** A run that fails on every node quarantines up to three of them.
- **Test:** `LastingFaultTest.ALocalErrorOfOneNodeDoesNotFailTheRun` and `AnErrorOfEveryNodeFailsTheRun`.
