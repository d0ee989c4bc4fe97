// A node that gets SIGTERM hands over its regions and records, and then exits.

#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;

/// Returns the time until the last of `nodes` has exited.
Duration wait_for_exits(TestCluster& cluster, const std::vector<NodeId>& nodes) {
  const Time start_time = cluster.get_time();
  cluster.run_until("the nodes exit", [&] {
    return std::ranges::none_of(nodes,
                                [&](NodeId node) { return cluster.get_nodes()[node].process != nullptr; });
  });
  return cluster.get_time() - start_time;
}

Duration remove_with_notice(TestCluster& cluster, const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) cluster.give_notice(cluster.get_nodes()[node]);
  return wait_for_exits(cluster, nodes);
}

SIMULATION_TEST(NoticeTest, BothHoldersOfARegionLeaveWithoutARollbackOrALostCopy) {
  for (const uint32_t zone_count : {0, 3}) {
    TestCluster cluster({.node_count = 20, .host_count = 20, .zone_count = zone_count});
    cluster.options.ticks_per_second = 10;
    cluster.start_run(80);
    EXPECT_LT(remove_with_notice(cluster, cluster.list_holders(kRun)), 5s);
    cluster.check_disks(kRun, 2);
    ASSERT_EQ(cluster.find_run_status(kRun)->state, RunState::kRunning);
    EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
    EXPECT_LT(cluster.get_longest_commit_gap(), 500ms);
  }
}

SIMULATION_TEST(NoticeTest, AllNodesAreReplacedInTurn) {
  TestCluster cluster({4, 4, 2});
  cluster.options.ticks_per_second = 10;
  cluster.start_run();
  for (NodeId node{}; node < 4; ++node) {
    cluster.add_node(fmt::format("new-host-{}", node));
    remove_with_notice(cluster, {node});
    cluster.check_disks(kRun, 2);
  }
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
}

SIMULATION_TEST(NoticeTest, ANewLeaderCompletesTheHandover) {
  TestCluster cluster;
  cluster.start_run();
  cluster.finish_run();
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  cluster.stop_server(*cluster.find_leader(), true);
  EXPECT_LT(remove_with_notice(cluster, holders), 15s);
  cluster.check_disks(kRun, 2);
}

SIMULATION_TEST(NoticeTest, TheLastHostGetsACopyOfEverything) {
  for (NodeId last{}; last < 5; ++last) {
    TestCluster cluster;
    cluster.start_run();
    cluster.finish_run();
    std::vector<NodeId> nodes;
    for (const Server& node : cluster.get_nodes()) {
      if (node.id != last) nodes.push_back(node.id);
    }
    EXPECT_LT(remove_with_notice(cluster, nodes), 10s);
    for (const NodeId node : nodes) cluster.get_nodes()[node].disk.files.clear();
    cluster.check_disks(kRun, 1);
  }
}

SIMULATION_TEST(NoticeTest, NodesExitSoonIfTooFewHostsRemainToTakeOver) {
  for (const std::vector<NodeId>& nodes :
       {std::vector{NodeId(0), NodeId(1)}, {NodeId(0), NodeId(1), NodeId(2)}}) {
    TestCluster cluster({3, 3, 1});
    cluster.options.ticks_per_second = 10;
    cluster.start_run();
    EXPECT_LT(remove_with_notice(cluster, nodes), 5s);
    for (const NodeId node : nodes) cluster.start_server(cluster.get_nodes()[node]);
    cluster.finish_run();
  }
}

SIMULATION_TEST(NoticeTest, ANodeExitsSoonWithoutALeader) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.stop_server(*cluster.find_leader());
  EXPECT_LT(remove_with_notice(cluster, {NodeId(0)}), 5500ms);
}

SIMULATION_TEST(NoticeTest, ANodeWhoseCopiesDoNotArriveExitsAtItsTimeout) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.finish_run();
  for (Server& node : cluster.get_nodes()) node.process->disk_delay = node.id == 0 ? 0s : 2500ms;
  cluster.give_notice(cluster.get_nodes()[0], 2s);
  const Duration duration = wait_for_exits(cluster, {NodeId(0)});
  EXPECT_GE(duration, 2s);
  EXPECT_LT(duration, 2200ms);
}

SIMULATION_TEST(NoticeTest, ARestartedNodeComputesAgain) {
  TestCluster cluster({3, 3, 1});
  cluster.options.ticks_per_second = 10;
  cluster.start_run();
  remove_with_notice(cluster, {NodeId(0)});
  cluster.start_server(cluster.get_nodes()[0]);
  cluster.run_until("the node has regions",
                    [&] { return cluster.get_node_status(NodeId(0)).region_count > 0; });
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
}

}  // namespace
}  // namespace throng
