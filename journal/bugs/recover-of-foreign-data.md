# `etcd --recover` accepted another cluster's data (fixed)

- **Found by:** the final cluster tester (a model).
- **How it showed:** With the data directory of another cluster's member, `--recover` exited with 0, and the cluster listed that cluster's runs.
- **Cause:** So that a backup can be restored on machines with new names, `check_data_owner` took any stored URL outside `--members` for a renaming.
- **First fix:** The data must name at least one member of `--members`. A recovery with one URL was exempt, so that all members could be renamed. It took any
  data, and it looked for running members only at the URLs of `--members`, so it also made a second store beside a running quorum.
- **Fix:** The rule holds for one URL too. To rename all members, the operator adds the previous URL of another member to that one command. A recovery is
  also refused while a member answers at any peer URL that the data stores.
- **Rejected:** Storing the authority's fingerprint with the data. New names need new credentials, so it changes in both cases.
- **Limit:** A cluster of one member takes the data of any sole member, because that URL may change. A member with other credentials does not count as running.
- **Tests:** `EtcdTest.RecoveryOfRenamedMembersRequiresThePreviousUrlOfAnother`, `RecoveryIsRefusedWhileAMemberThatOnlyTheDataNamesRuns`.
  `test_a_sole_member_refuses_the_data_of_another_cluster` is expected to fail. It uses a plain start, which has the same exemption as `--recover`.

**Final fix:** [the cluster ID and the incarnation](../cluster-id-and-incarnation.md). No coordinator leads a store with another cluster ID: `ClusterIdTest.NoCoordinatorLeadsAForeignStore`.
