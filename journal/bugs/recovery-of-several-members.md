# Members that were each recovered served separate stores (fixed)

- **Found by:** the operator tester (a model).
- **How it showed:** After `etcd --recover` on two or three members and a simultaneous start, each served its own store. With two, the list lost 35
  acknowledged runs when one store was outvoted. With three, the coordinators deposed each other without end.
- **Cause:** A recovered member looked for a quorum of the others only before its etcd started, when none was serving yet.
- **Fix:** Its monitor also asks each serving member for its member list, from the first moment at which the recovered one serves. If a list lacks its ID, and
  its own store has no majority, the monitor stops it, and later starts are refused with the operator's next step.
- **Cost:** Both members may stop. Recovered members that cannot reach each other serve until they can.
- **Test:** `EtcdTest.RecoveredMembersThatStartAtOnceLeaveAtMostOneStore`.
  `EtcdKnownIssueTest.TwoRecoveredMembersDoNotServeSeparateStores` shows the members that cannot reach each other.

**Final fix:** [the cluster ID and the incarnation](../cluster-id-and-incarnation.md). One store prevails, and the leader lists the other's runs from the nodes: `test_a_run_survives_the_return_of_a_store_that_lacks_it`.
