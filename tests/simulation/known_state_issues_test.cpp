// Open bugs after an upgrade or a loss of the metadata store. Each expected failure states the right value.

#include <gtest/gtest-spi.h>

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

void finish_first_run(TestCluster& cluster) {
  cluster.start_run();
  cluster.finish_run();
  cluster.forget_run(kRun);
  cluster.run_for(5s);
}

// lost-cancellation, where the coordinators lose their copy too.
SIMULATION_TEST(KnownIssueTest, ACancellationAcknowledgedWithoutNodesSurvivesARestore) {
  TestCluster cluster({3, 3, 1});
  cluster.options.ticks_per_second = 2;
  cluster.start_run(5);
  cluster.run_for(5s);
  cluster.forget_run(kRun);
  for (Server& node : cluster.get_nodes()) cluster.stop_server(node);
  cluster.run_for(5s);
  const auto backup = cluster.get_system().metadata;
  const auto is_acknowledged = std::make_shared<bool>(false);
  cluster.find_leader()->get_coordinator().cancel_run(
      kRun, [is_acknowledged](const std::exception_ptr& error) { *is_acknowledged = !error; });
  cluster.run_for(10s);
  restore_metadata(cluster, backup);
  const bool is_cancelled = cluster.find_run_status(kRun).value().state == RunState::kCancelled;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_cancelled || !*is_acknowledged), "is_cancelled");
}

// L10.
SIMULATION_TEST(KnownIssueTest, ANewLeaderConfirmsItsStatusWhileOneZoneIsDown) {
  TestCluster cluster({.node_count = 6, .host_count = 6, .coordinator_count = 1, .zone_count = 3});
  finish_first_run(cluster);
  std::vector<Server*> lost_nodes;
  for (Server& node : cluster.get_nodes()) {
    if (node.zone == cluster.get_nodes()[0].zone) lost_nodes.push_back(&node);
  }
  for (Server* const node : lost_nodes) cluster.stop_server(*node);
  cluster.run_for(5s);
  cluster.run_until_replicated();
  Server& coordinator = cluster.get_coordinators()[0];
  cluster.stop_server(coordinator);
  cluster.start_server(coordinator);
  cluster.run_for(1min);
  const ClusterStatus status = cluster.get_status();
  ASSERT_TRUE(status.is_leader);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.is_confirmed), "is_confirmed");
}

}  // namespace
}  // namespace throng
