# One unanswered etcd call failed `cluster recover`

- **Found by:** CI, once, in `test_recovery_restores_a_definition_that_is_damaged_on_all_members` under ThreadSanitizer.
- **How it showed:** `cluster recover --dir` exited with status 3 and "the metadata store does not answer for key runs/ID".
- **Cause:** The command sent its request as soon as the recovered member served alone. Adding the second member takes the quorum away until that one has started.
  A call times out after 200 ms at first, and the recovery gave up at its first timeout. The command did not repeat a request that got 503, and neither did
  `cluster drain`, which gets one just after an election.
- **Fix:** The leader repeats each call of a recovery for up to 20 s. `cluster recover --dir` waits up to 30 s for all members to serve. `cluster recover` and
  `cluster drain` repeat their request after 503 for 30 s and 5 s.
- **Test:** `UnlistedRunsTest.ARecoveryRepeatsCallsThatTheMetadataStoreDoesNotAnswer`, and `test_a_command_repeats_its_request_after_status_503`.
- **Cost:** A lasting 503, as without any node, is reported that much later.
