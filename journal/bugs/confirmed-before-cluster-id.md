# A new cluster confirmed a status without an acknowledged run (fixed)

- **Found by:** the simulator, with seed 452, after unrelated changes had shifted its schedule.
- **How it showed:** etcd was lost 0.2 s after a new cluster's first submission, and the nodes with the run's manifest stayed down. The status was confirmed and empty. Reads of the run got 503, as they should.
- **Cause:** The cluster had no ID yet, so no node had stored the others' IDs, and the leader awaited nobody. One node reported the run, but without a manifest it did not count as lost.
- **Fix:** Without a cluster ID, no status is confirmed while the nodes hold an unlisted run.
- **Test:** `UnlistedRunsTest.AClusterWithoutAnIdAwaitsTheManifestOfAnUnlistedRun`.
- **Cost:** A first submission that fails halfway leaves the status unconfirmed until the next one, or until that run is deleted.
  So does the loss of etcd and of all manifests before the cluster has its ID. Of 8,000 new seeds at commit b78b3e9a, three failed, all with an unlisted run and without an ID (2000029, 2010256 and 2050883): the simulator's client submits again only after a confirmed status.
- **Wrong guess:** A fix of [the two cluster IDs](two-cluster-ids.md) made the seed pass, but only by changing its schedule.
