# After SIGTERM, nodes exited with the only copies

- **Found by:** the durability tester and the second history tester (models), on real processes.
- **How it showed:** Nodes logged "the cluster needs nothing more of this node" and exited with 0, and committed ticks were then unreadable: with one host left during a run, with full disks and one
  host with space, while the other hosts restarted for 1 s, and after a loss of etcd.
- **Causes:**
  1. The audit marked a leaving node as needed only if it had planned a transfer, and the checks of histories and inputs held for an empty set of holders. So "cannot copy" meant "nothing to copy".
  2. The targets of repair were the placement nodes, of which there are none with fewer than two hosts.
  3. Leaving nodes became placement nodes again when fewer than two others remained, so the run kept committing on them, while their goal stayed at the tick count of the signal.
  4. Unlike a drain, a departure did not wait for the list of runs.
- **Fix:** `find_node_dependency` is the one rule for departures and drains, and its defaults keep the node. A leaving node is never a placement node, and a generation that cannot replace it ends.
  `Membership::list_copy_targets` offers the last host to repair, histories and inputs. The audit names each leaving node with a record that no staying node has.
  A node that exits without a release and has files of a run says so, and exits with 3.
- **The same mistake elsewhere:** The audit could begin before the node's last ticks were durable, count unverified copies, or rely on a node that had failed since.
  Drained nodes never received a leaving node's records, even if no others remained.
- **Rejected:** Releasing the nodes at once when all are leaving, as [the first design](../notice.md) did. The leader cannot tell a shutdown from a reclaim of all machines whose replacements start a minute later.
  Removing leaving nodes from the holders of histories too: a pending commit could then never complete with one host left, and no audit covers its ticks.
- **Cost:** With fewer than two staying hosts, runs halt at the signal instead of at the exit. If all nodes get SIGTERM while a coordinator runs, they wait for `--drain-timeout`, as does a node beside an unlisted run.
  An exit at the timeout or without a leader has status 3 instead of 0. No format or message has changed.
- **Remains:** A node gives up after 5 s without a leader, as documented, with status 3 (`KnownIssueTest.ALeavingNodeHandsOverIfALeaderReturnsWithinItsTimeout`).
- **Tests:** `NoticeTest`, with 24 seeds of notice with too few targets, and `test_a_node_without_a_target_exits_with_status_3`. `NodesExitSoonIfTooFewHostsRemainToTakeOver` required that all three nodes
  of a cluster exit within 5 s with the only copies. That case is now `NodesWithoutATargetExitAtTheirTimeoutAndReportSoleCopies`, and the other case also checks the last host's disk.
