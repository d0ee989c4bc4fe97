# Two machines that were lost in turn block drains and removals (fixed)

- **Found by:** the recovery tester (a model). It is a cost of 7aca3a7.
- **How it showed:** Two machines died, each after the other's repair, and were replaced under new IDs. Under the next leader they could not be drained.
  After `cluster recover` no records were removed, and only the leader's log said why.
- **Cause:** Silent nodes of two hosts may hold the only copies of a run that etcd has lost.
- **Fix of the silence:** `cluster status` and `removal_blockers` of `/status` name each cause with the operator's step: missing nodes, an unlisted run
  without a reachable manifest, and records that are kept for a fork. `NoRecordsAreRemovedUntilARecoveryIsComplete` and
  `SharedRecordsOfAnEarlierReleaseStayForASecondFork` test it.
- **Fix:** With [references](../fork-references.md), silent nodes delay no removal: `ForkReferencesTest.SilentNodesDelayNoRemovalAndNoDrain`. Their own drain stays undecidable, and needs `--lost`:
  `HostsThatWereLostInTurnCanBeDrainedUnderANewLeader`. The argument below holds for a leader without references.

## Why no safe leader removes these records

Let nodes A and B of two hosts be down. In one history they are lost for good. In another, etcd is backed up, all other nodes stop, A and B return and
commit a fork, they stop, etcd is restored, and the others return. etcd and all reachable disks are the same in both, so the leader acts alike in both.
In the second, "drained" is false, and removing the parent's records can lose ticks that the fork shares. Only a submission that needs more than two hosts would
tell the histories apart, and that would give up runs on any two surviving hosts.

Two tests demanded that removal before 7aca3a7, and cannot be restored whole:

- `DeletingARunWhoseManifestsAreLostLetsRemovalsContinue` left the manifest holders, of two hosts, down after a loss of etcd. They may hold a second fork.
  That form is now `KnownIssueTest.DeletingARunWhoseManifestHoldersStayDownLetsRemovalsContinue`, which also checks the status messages.
- The simulator's clients again recover before their deletions in every seed, and the listed runs again finish on the surviving nodes alone. They start
  destroyed nodes only after that, if the recovery asks for them. The seed fails if it asks while nodes of fewer than two hosts are down.
  If nodes of two hosts are down and etcd has lost nothing, one run is deleted before that recovery, and its files must be removed.
