# `cluster delete` deleted the run and exited with status 2

- **Found by:** the clients' tester (a model).
- **Showed as:** "the cluster has no run", when the leader was killed between its write to etcd and its response.
- **Cause:** the client repeated the request, and the leader refuses a deleted run. That refusal did not wait for the nodes to store the tombstone either.
- **Fix:** `ClusterClient::delete_run` takes status 400 for success if it had sent the request before. The leader refuses a call for a deleted run only after the wait of a deletion.
- **Cost:** such a refusal can take 2 s longer while a node lacks the tombstone. After a lost response, the deletion of a run that never existed succeeds too.
- **Test:** `test_a_deletion_succeeds_after_a_lost_response`, `RefusedDeletionTest.ARepeatedDeletionIsRefusedOnlyOnceTheNodesHaveTheTombstone`.
- **Failed or rejected:** status 200 for every deleted run would change the result of a second `cluster delete`, which scripts may rely on. The first wait
  asked only `is_spread`, which is also true while etcd lacks the deletion; the simulated test showed that.
