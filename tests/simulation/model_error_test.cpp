// Nodes that cannot construct the model of a run.

#include <gtest/gtest-spi.h>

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

SIMULATION_TEST(KnownIssueTest, AStartedRunWhoseModelNoLongerFitsLeavesTwoHostsInService) {
  TestCluster cluster({4, 4, 1});
  cluster.start_run();
  restart_nodes_without_memory(cluster);
  std::ptrdiff_t quarantined_count = 0;
  for (int index = 0; index < 60; ++index) {
    cluster.run_for(1s);
    quarantined_count =
        std::max(quarantined_count,
                 std::ranges::count(cluster.get_status().nodes, NodeState::kQuarantined, &NodeStatus::state));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(quarantined_count, 2), "quarantined_count");
}

}  // namespace
}  // namespace throng
