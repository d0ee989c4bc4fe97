# A cancelled run continued after a recovery of etcd

- **Found by:** an operator tester (a model).
- **How it showed:** etcd was recovered from a member that had missed the cancellation. Nodes without the manifest started first, and the run finished.
- **Cause:** Only the manifest's holders knew of the cancellation, and a leader asks only the holders that it has chosen itself.
- **Fix:** Every working node stores a cancellation beside its tombstones before the client is answered. Its first answer to a leader has those, and
  the cancellations in its manifests.
- **Test:** `UnlistedRunsTest.ACancellationSurvivesWhileItsManifestHoldersAreDown`.
- **Cost:** A small write on each node per cancellation. A node reads its manifests once per leader.
