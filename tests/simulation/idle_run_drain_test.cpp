// Drains of nodes with records of a run that the leader does not compute.

#include <gtest/gtest-spi.h>

#include "simulation/metadata_loss_fixture.h"
#include "storage/run_directory.h"
#include "storage/segment_store.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

void drain_node(TestCluster& cluster, NodeId node) {
  EXPECT_EQ(request_drain(cluster, node), "");
  cluster.run_until(
      "the node is drained",
      [&] {
        return std::ranges::count(cluster.get_status().nodes, NodeState::kDrained, &NodeStatus::state) == 1;
      },
      2min);
}

std::vector<RecordSpan> list_stored_spans(Server& node) {
  return SegmentStore(node.disk, get_segment_directory(fmt::format("/nodes/{}", node.id), kRun), kRun)
      .list_spans();
}

SIMULATION_TEST(IdleRunDrainTest, ANewLeaderKeepsTheThirdCopyOfTheLastCheckpoint) {
  TestCluster cluster({.node_count = 3, .host_count = 3, .max_rollback_tick_count = 60});
  cluster.options.split_threshold = 1000;
  cluster.start_run(130);
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  cluster.forget_run(kRun);
  restart_with_other_model(cluster);
  Server& new_node = cluster.add_node("new-0");
  cluster.run_for(1s);
  drain_node(cluster, NodeId(3 - holders[0] - holders[1]));
  EXPECT_FALSE(list_stored_spans(new_node).empty());
}

/// Restarts the cluster with a finished run of another model version, without both holders of one region.
void lose_irreparable_ticks(TestCluster& cluster) {
  auto& nodes = cluster.get_nodes();
  cluster.start_run();
  cluster.finish_run();
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  cluster.forget_run(kRun);
  restart_with_other_model(cluster, {&nodes[holders[0]], &nodes[holders[1]]});
}

SIMULATION_TEST(IdleRunDrainTest, IrreparableTicksPreventNoDrainOfAWorkingNode) {
  TestCluster cluster({5, 5, 1});
  lose_irreparable_ticks(cluster);
  drain_node(cluster, cluster.get_status().nodes.at(0).id);
  EXPECT_GT(cluster.get_status().under_replicated_record_count, 0);
  EXPECT_THAT(cluster.find_run_status(kRun)->error, testing::HasSubstr("no reachable copy"));
}

SIMULATION_TEST(KnownIssueTest, IrreparableTicksPreventNoDrainOfANodeWithAFailedDisk) {
  TestCluster cluster({5, 5, 1});
  lose_irreparable_ticks(cluster);
  Server& node = cluster.get_nodes()[cluster.get_status().nodes.at(0).id];
  node.disk.write_error = std::errc::read_only_file_system;
  cluster.run_for(20s);
  EXPECT_EQ(request_drain(cluster, node.id), "");
  cluster.run_for(2min);
  const std::ptrdiff_t drained_count =
      std::ranges::count(cluster.get_status().nodes, NodeState::kDrained, &NodeStatus::state);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drained_count, 1), "drained_count");
}

}  // namespace
}  // namespace throng
