# J7: `cluster upload` refused early runs, and aborted on a saturated link

- **Found by:** the operations tester (a model).
- **How it showed:** The runs of the first two releases got "the world file fails its checksum". At 2 Mbit/s with a queue of 1 s, the command exited with status 3 and no committed tick.
- **Cause:** The leader verified a hash that world files have only since eac698f. `ClusterClient::send_to_leader` stopped a request after four probes had timed out, although the request made progress.
  Eight concurrent parts also delayed the search for the leader, and would each have fallen below the server's minimum rate.
- **Fix:** Only a world of the leader's own model version needs that hash; the definition's hash covers the others, of which only the catalog is read. A probe's timeout does not count while the body of the
  request or of the response advances, and `TCP_NOTSENT_LOWAT` makes the writes follow the link. An upload sends one part at a time.
- **Cost:** The parts of an upload are no longer stored concurrently; they are still read and encoded so. The server's minimum of 0.8 Mbit/s stays.
  With the audit of D4 and the check of J3, 60 ticks of a city of 1.2 million agents took 1.1 to 1.4 s instead of 0.7 to 0.8 s, in three runs each on a busy machine.
- **Tests:** `test_a_run_directory_of_the_first_release_can_be_uploaded` and `ClusterClientTest.ARequestThatMakesProgressSurvivesTimeoutsOfTheLeaderProbe`.
