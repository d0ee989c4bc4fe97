# J7: `cluster upload` refuses early runs, and aborts on a saturated link (open)

- **Found by:** the operations tester (a model).
- **How it shows:** The runs of the first two releases get "the world file fails its checksum". At 2 Mbit/s with a queue of 1 s, the command exits with status 3 and no committed tick.
- **Cause:** The leader verifies a hash that world files have only since eac698f. `ClusterClient::send_to_leader` stops a request after four probes have timed out, although the request makes progress.
- **Fix:** none was attempted.
- **Test:** `test_a_run_directory_of_the_first_release_can_be_uploaded` and `RuntimeKnownIssueTest.ARequestThatMakesProgressSurvivesTimeoutsOfTheLeaderProbe`, expected to fail.
