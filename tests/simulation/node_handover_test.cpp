#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kSecondRun = 2;

SIMULATION_TEST(NodeHandoverTest, QuickDrainsBesideTwoRunsEndWithoutARecovery) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    TestCluster cluster({10, 10, 1}, seed);
    cluster.options.ticks_per_second = 1;
    cluster.start_run(2);
    cluster.submit_run(cluster.reference, cluster.reference.make_request(kSecondRun, cluster.options));
    cluster.run_until_committed(kSecondRun, 10);
    // Four nodes of one run, and then two of the other.
    std::vector<NodeId> nodes;
    for (const auto& [run, total_count] : {std::pair(1 + seed % 2, 4U), {2 - seed % 2, 6U}}) {
      std::vector<NodeStatus> statuses = cluster.get_status().nodes;
      std::ranges::rotate(statuses, statuses.begin() + std::ssize(statuses) * static_cast<int>(seed) / 24);
      for (const NodeStatus& node : statuses) {
        if (node.run == run && nodes.size() < total_count) nodes.push_back(node.id);
      }
    }
    ASSERT_EQ(nodes.size(), 6);
    for (const NodeId node : nodes) {
      cluster.call_leader([&](Coordinator& leader, const Callback<>& callback) {
        leader.set_draining(node, true, callback);
      });
    }
    cluster.run_until(
        "the nodes are drained",
        [&] {
          return std::ranges::count(cluster.get_status().nodes, NodeState::kDrained, &NodeStatus::state) == 6;
        },
        60s);
    for (const RunStatus& run : cluster.get_status().runs) EXPECT_EQ(run.counters.recovery_count, 0);
  }
}

SIMULATION_TEST(NodeHandoverTest, ASlowlyPacedRunReleasesNodesWithoutWaitingForItsPace) {
  TestCluster cluster({6, 6, 1});
  const RunOptions unpaced_options = cluster.options;
  cluster.options.ticks_per_second = 0.01;
  cluster.start_run(1);
  const Time start_time = cluster.get_time();
  cluster.submit_run(get_test_run(0), get_test_run(0).make_request(kSecondRun, unpaced_options));
  cluster.run_until_committed(kSecondRun, 10);
  EXPECT_LT(cluster.get_time() - start_time, 5s);
  EXPECT_LE(cluster.find_run_status(kRun)->committed_tick_count, 4);
  EXPECT_EQ(cluster.find_run_status(kRun)->counters.recovery_count, 0);
}

SIMULATION_TEST(NodeHandoverTest, ARunWaitsForItsMinimumNodeCountAndStaysReadable) {
  TestCluster cluster({2, 2, 1});
  cluster.run_for(3s);
  cluster.options.min_node_count = 3;
  cluster.submit_run(cluster.reference, cluster.reference.make_request(kRun, cluster.options));
  ASSERT_TRUE(cluster.run_until_answered(kRun));
  const Time start_time = cluster.get_time();
  cluster.call_leader([](Coordinator& leader, const Callback<>& callback) {
    leader.open_run(kRun, [callback](const std::exception_ptr& error, const RunView&) { callback(error); });
  });
  EXPECT_LT(cluster.get_time() - start_time, 2s);
  cluster.run_for(2min);
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kQueued);
  EXPECT_EQ(cluster.find_run_status(kRun)->waiting_kind, WaitReason::kRegistration);
  cluster.add_node("host-2");
  cluster.finish_run();
}

void restart_leader(TestCluster& cluster) {
  Server& leader = *cluster.find_leader();
  cluster.stop_server(leader);
  cluster.start_server(leader);
  cluster.run_until("a coordinator leads", [&] { return cluster.find_leader() != nullptr; });
}

SIMULATION_TEST(NodeHandoverTest, ANewLeaderDoesNotAwaitTheMinimumNodeCountAgain) {
  TestCluster cluster({3, 3, 1});
  cluster.options.min_node_count = 3;
  cluster.options.ticks_per_second = 20;
  cluster.start_run();
  cluster.submit_run(cluster.reference, cluster.reference.make_request(kRun + 1, cluster.options));
  ASSERT_TRUE(cluster.run_until_answered(kRun + 1));
  ASSERT_EQ(cluster.find_run_status(kRun + 1)->state, RunState::kQueued);
  cluster.stop_server(cluster.get_nodes().back());
  restart_leader(cluster);
  cluster.run_until_finished(kRun + 1);
}

SIMULATION_TEST(NodeHandoverTest, ANewLeaderDrainsADeadNodeButNoUnknownOne) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.stop_server(cluster.get_nodes()[2]);
  restart_leader(cluster);
  const auto request_drain = [&](NodeId node) {
    return cluster.call_leader(
        [&](Coordinator& leader, const Callback<>& callback) { leader.set_draining(node, true, callback); });
  };
  EXPECT_EQ(request_drain(NodeId{2}), "");
  EXPECT_THAT(request_drain(NodeId{3}), testing::HasSubstr("no node 3"));
}

SIMULATION_TEST(NodeHandoverTest, EachDrainEndsWhileTwoRunsShareFiveNodesOfThreeHosts) {
  const auto reference = make_square_run(4, 20'000, 4'000'000);
  TestCluster cluster({5, 3, 1});
  cluster.run_for(3s);
  cluster.options.split_threshold = 1000;
  cluster.options.ticks_per_second = 10;
  for (const RunId run : {kRun, kRun + 1}) {
    submit_and_wait(cluster, *reference, run);
    cluster.run_until_committed(run, 20);
  }
  size_t unfinished_drain_count = 0;
  for (uint32_t round = 0; round < 15; ++round) {
    const NodeId node{round % 5};
    ASSERT_EQ(request_drain(cluster, node), "");
    const Time deadline = cluster.get_time() + 20s;
    while (cluster.get_status().drained_nodes.empty() && cluster.get_time() < deadline)
      cluster.run_for(100ms);
    if (cluster.get_status().drained_nodes.empty()) ++unfinished_drain_count;
    ASSERT_EQ(request_drain(cluster, node, false), "");
    cluster.run_for(2s);
  }
  EXPECT_EQ(unfinished_drain_count, 0);
  for (const RunStatus& run : cluster.get_status().runs) EXPECT_EQ(run.counters.recovery_count, 0);
}

SIMULATION_TEST(NodeHandoverTest, QueuedRunsDoNotDelayADrainThatNeedsARecomputation) {
  TestCluster cluster({6, 6, 1});
  cluster.options.split_threshold = 1000;
  cluster.start_run();
  cluster.finish_run();
  cluster.forget_run(kRun);
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  cluster.options.ticks_per_second = 0.5;
  const std::array<RunId, 4> later_runs = {2, 3, 4, 5};
  for (const RunId run : later_runs) submit_and_wait(cluster, cluster.reference, run);
  for (const NodeId node : holders) cluster.stop_server(cluster.get_nodes()[node]);
  ASSERT_EQ(request_drain(cluster, holders[0]), "");
  const auto is_drained = [&] { return !cluster.get_status().drained_nodes.empty(); };
  cluster.run_until("the node is drained", is_drained, 2min);
}

}  // namespace
}  // namespace throng
