# An early recovery of 6e5e9a0's data removed a fork's shared ticks (fixed)

- **Found by:** an operator tester (a model).
- **How it showed:** etcd was lost before the upgrade, and `cluster recover` ran while all nodes with the fork's files were down. The other nodes
  removed the records of its deleted parent, or thinned those of a parent with retention.
- **Cause:** 6e5e9a0 announced no runs, so no run counted as unlisted, and the recovered tombstone released the records.
- **Fix:** A node marks the tombstones of that release until a leader repeats them. If such a run still has records, its tombstone is written to etcd
  only by a recovery that finds a fork of it. A run of another model version is not thinned.
- **Test:** `UnlistedRunsTest.SharedRecordsOfAnEarlierReleaseStayUntilTheirForkIsRecovered`, `RecordsThatAnEarlierReleaseSparedForAForkAreNotThinned`.
- **Cost:** If that fork is lost for good, the records stay. Ticks that an earlier release spared for a fork stay until their run is deleted.
- **Second fix:** The recovery tester (a model) lost the ticks again when the parent's holders were down too, and a restored etcd that listed the parent did the
  same. Every node now reports its marked tombstones, whether or not it has records. A deletion that is restored from one sets
  `may_have_unlisted_fork` in the entry, which the sweeper skips until a recovery finds a fork. `SharedRecordsOfAnEarlierReleaseStayWhileTheNodesReturnInStages`
  and `SharedRecordsOfAnEarlierReleaseStayAfterTheRestoreOfAnOlderMetadataStore` test it.
- **Third fix:** The guard ended once one fork was found. The final cluster tester (a model) deleted that fork while all nodes with files of a second fork were
  down, and lost the shared ticks. 6e5e9a0 left no trace of that fork or of its nodes, in no layout either, so no rule can end the guard. The records now stay
  until a client repeats the deletion, and their nodes cannot be drained. Likewise, no records are removed or thinned while nodes of two hosts are missing.
  `SharedRecordsOfAnEarlierReleaseStayForASecondFork` and `NoRecordsAreRemovedUntilARecoveryIsComplete` test it.
- **Cost:** After a recovery, the IDs of lost, undrained nodes of two hosts must start once before space is freed. The simulator's clients now take that step when the recovery asks for it.
- **Fourth fix:** Deleting a recovered run of 6e5e9a0 still removed its records, although a fork might have files only on nodes that were down. [References](../fork-references.md) replaced
  all the guards above. Runs of earlier releases keep their records until `throng cluster collect`: `CollectionTest.*`.
