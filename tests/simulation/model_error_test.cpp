// Nodes that cannot construct the model of a run.

#include "protocol/common/messenger.h"
#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;

SIMULATION_TEST(ModelErrorTest, ARunFailsUnlessTwoHostsCanConstructItsModel) {
  for (const uint32_t working_count : {0, 1}) {
    TestCluster cluster({6, 6, 1});
    for (Server& node : cluster.get_nodes())
      node.process->are_compute_tasks_failing = node.id >= working_count;
    for (Server& node : cluster.get_nodes()) node.process->blocked_executors = {Executor::kCompute};
    cluster.submit_run(cluster.reference, cluster.reference.make_request(kRun, cluster.options));
    ASSERT_TRUE(cluster.run_until_answered(kRun));
    // Each failed generation is logged as an error.
    cluster.disable_checks();
    for (Server& node : cluster.get_nodes()) node.process->blocked_executors.clear();
    cluster.run_until(
        "the run fails", [&] { return cluster.find_run_status(kRun)->state == RunState::kFailed; }, 30s);
    EXPECT_THAT(cluster.find_run_status(kRun)->error, testing::HasSubstr("cannot construct the model"));
    EXPECT_LE(std::ranges::count(cluster.get_status().nodes, NodeState::kQuarantined, &NodeStatus::state), 3);
  }
}

SIMULATION_TEST(ModelErrorTest, ARunFinishesOnTheTwoHostsThatCanConstructItsModel) {
  TestCluster cluster({6, 6, 1});
  for (Server& node : cluster.get_nodes()) node.process->are_compute_tasks_failing = node.id < 4;
  cluster.start_run();
  cluster.run_until_finished(kRun);
}

void restart_nodes_without_memory(TestCluster& cluster) {
  for (Server& node : cluster.get_nodes()) {
    cluster.stop_server(node);
    cluster.start_server(node);
    node.process->are_compute_tasks_failing = true;
  }
}

SIMULATION_TEST(ModelErrorTest, ARunWithCommittedTicksWaitsForNodesThatCanConstructItsModel) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  restart_nodes_without_memory(cluster);
  cluster.run_for(60s);
  ASSERT_EQ(cluster.find_run_status(kRun)->state, RunState::kRunning);
  for (Server& node : cluster.get_nodes()) node.process->are_compute_tasks_failing = false;
  cluster.finish_run();
}

/// From now on, `nodes` exceed their budget from a Prepare of kRun until one of another run.
void exceed_budget_with_first_run(TestCluster& cluster, const std::set<Address>& nodes) {
  cluster.get_system().send_listener = [&cluster, nodes](const Address&, const Address& receiver,
                                                         const Message& message) {
    const auto envelope = parse_message<wire::Envelope>(message.envelope);
    if (envelope.has_prepare() && nodes.contains(receiver)) {
      cluster.get_system().processes.at(receiver)->memory_bytes =
          envelope.prepare().lineage(0) == kRun ? 2 * TestCluster::kMemoryBudgetBytes : 0;
    }
  };
}

SIMULATION_TEST(ModelErrorTest, AStartedRunWhoseModelNoLongerFitsHaltsNoOtherRun) {
  TestCluster cluster({4, 4, 1});
  cluster.options.ticks_per_second = 2;
  cluster.start_run(5);
  cluster.submit_run(cluster.reference, cluster.reference.make_request(2, cluster.options));
  cluster.run_until_committed(2, 5);
  exceed_budget_with_first_run(cluster, {"node-0", "node-1", "node-2", "node-3"});
  for (Server& node : cluster.get_nodes()) {
    cluster.stop_server(node);
    cluster.start_server(node);
  }
  cluster.run_for(3s);
  const size_t first_index = cluster.get_commit_times().size();
  const Tick tick_count = cluster.get_checker().get_committed_tick_count(2);
  for (int index = 0; index < 60; ++index) {
    cluster.run_for(1s);
    ASSERT_EQ(std::ranges::count(cluster.get_status().nodes, NodeState::kLive, &NodeStatus::state), 4);
  }
  EXPECT_GT(cluster.get_checker().get_committed_tick_count(2), tick_count + 100);
  EXPECT_LT(cluster.get_longest_commit_gap(first_index), 2s);
  cluster.run_until("the run names the budget", [&] {
    return cluster.find_run_status(kRun)->waiting_reason.find("--memory-budget is 1000 MB") !=
           std::string::npos;
  });
  cluster.get_system().send_listener = nullptr;
  for (Server& node : cluster.get_nodes()) node.process->memory_bytes = 0;
  cluster.finish_run();
}

SIMULATION_TEST(ModelErrorTest, ARunThatOutgrowsTheBudgetOfANodeMovesToOthers) {
  TestCluster cluster({4, 4, 1});
  cluster.options.ticks_per_second = 10;
  cluster.start_run();
  // Each failed generation is logged as an error.
  cluster.disable_checks();
  Server& node = cluster.find_busiest_node();
  node.process->memory_bytes = 2 * TestCluster::kMemoryBudgetBytes;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_node_status(node.id).run, 0);
  EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kLive);
  cluster.run_until("the run ends",
                    [&] { return cluster.find_run_status(kRun)->state > RunState::kRunning; });
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kFinished);
}

SIMULATION_TEST(ModelErrorTest, ARunFinishesInTheOnlyZoneWithEnoughMemory) {
  ClusterShape shape{4, 4, 1};
  shape.zone_count = 2;
  TestCluster cluster(shape);
  for (Server& node : cluster.get_nodes())
    node.process->memory_bytes = node.zone == "zone-0" ? 2 * TestCluster::kMemoryBudgetBytes : 0;
  cluster.start_run();
  cluster.run_until_finished(kRun);
}

}  // namespace
}  // namespace throng
