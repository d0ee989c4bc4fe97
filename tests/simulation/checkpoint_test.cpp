// The loss of both copies of a region rolls a run back only to its last checkpoint.

#include <numeric>

#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;

ClusterShape make_shape(uint32_t node_count, uint32_t host_count) {
  return {.node_count = node_count, .host_count = host_count, .max_rollback_tick_count = 60};
}

SIMULATION_TEST(CheckpointTest, AnyTwoHostsMayBeLostAtAnyTick) {
  Tick tick_count = 70;
  Tick max_rollback = 0;
  for (NodeId first{}; first < 5; ++first) {
    for (NodeId second{}; second < first; ++second, tick_count += 11) {
      TestCluster cluster(make_shape(10, 5), tick_count);
      cluster.start_run(tick_count);
      max_rollback = std::max(
          max_rollback, cluster.destroy_nodes(kRun, {first, second, NodeId(first + 5), NodeId(second + 5)}));
      cluster.finish_run();
    }
  }
  EXPECT_GT(max_rollback, 0);
}

SIMULATION_TEST(CheckpointTest, TenNodesWithConsecutiveIdsMayBeLost) {
  for (const uint32_t node_count : {13, 30}) {
    for (NodeId first{}; first + 10 <= node_count; first = NodeId(first + node_count / 7)) {
      TestCluster cluster(make_shape(node_count, node_count), first);
      cluster.options.split_threshold = 3;
      cluster.start_run(100 + 3 * first);
      std::vector<NodeId> nodes(10);
      std::iota(nodes.begin(), nodes.end(), first);
      cluster.destroy_nodes(kRun, nodes);
      cluster.finish_run();
    }
  }
}

SIMULATION_TEST(CheckpointTest, TheDefaultLimitIs600TicksWithAndWithoutRetention) {
  const auto reference = make_square_run(40, 1500, 1500);
  ASSERT_GT(reference->get_tick_count(), 1300);
  for (const Tick retained_tick_count : {0, 25}) {
    TestCluster cluster({4, 4, 1});
    cluster.get_system().timing.compute = 2ms;
    // With longer rounds, 600 ticks take less time than the limit in seconds.
    cluster.options.round_ticks = 1;
    cluster.options.retained_tick_count = retained_tick_count;
    cluster.submit_run(*reference, reference->make_request(kRun, cluster.options));
    cluster.run_until_committed(kRun, 1150);
    const Tick rollback = cluster.destroy_nodes(kRun, cluster.list_holders(kRun));
    EXPECT_GT(rollback, 0);
    EXPECT_LE(rollback, 600);
    cluster.run_until_finished(kRun);
    cluster.run_until_replicated();
    cluster.check_disks(kRun, 2);
  }
}

SIMULATION_TEST(CheckpointTest, RefillsTheLostRegionsWhileTheRunGoesOn) {
  for (size_t scenario = 0; scenario < kTestScenarioCount; ++scenario) {
    const ReferenceRun& reference = get_test_run(scenario);
    TestCluster cluster(make_shape(6, 6), scenario);
    cluster.options.ticks_per_second = 2;
    cluster.submit_run(reference, reference.make_request(kRun, cluster.options));
    cluster.run_until_committed(kRun, 130);
    cluster.destroy_nodes(kRun, cluster.list_holders(kRun));
    const size_t commit_count = cluster.get_commit_times().size();
    const Generation generation = cluster.find_run_status(kRun)->generation;
    cluster.run_until_replicated();
    cluster.check_disks(kRun, 2);
    for (Tick tick = 0; tick < 130; tick += 7) cluster.read_tick(kRun, tick);
    cluster.read_tick(kRun, 50, std::nullopt);
    EXPECT_GT(cluster.count_refill_segments(), 0);
    EXPECT_EQ(cluster.find_run_status(kRun)->generation, generation);
    EXPECT_LT(cluster.get_longest_commit_gap(commit_count), 700ms);
  }
}

SIMULATION_TEST(CheckpointTest, RefilledAndReturnedRecordsAreBothReadable) {
  TestCluster cluster(make_shape(4, 4));
  cluster.options.ticks_per_second = 4;
  cluster.start_run(130);
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  const SimulatedDisk::Files files = cluster.get_nodes()[holders[0]].disk.files;
  cluster.destroy_nodes(kRun, holders);
  cluster.run_until_replicated();
  ASSERT_GT(cluster.count_refill_segments(), 0);
  // The returned node then gets all refilled records besides its originals.
  cluster.get_nodes()[holders[0]].disk.files = files;
  cluster.start_server(cluster.get_nodes()[holders[0]]);
  for (size_t index = 0; index < 2; ++index) {
    Server& other = *std::ranges::find_if(
        cluster.get_nodes(), [&](const Server& node) { return node.process && node.id != holders[0]; });
    cluster.run_for(2s);
    if (index == 1) cluster.finish_run();
    cluster.stop_server(other);
  }
  for (Tick tick = 0; tick < 130; ++tick) cluster.read_tick(kRun, tick);
}

SIMULATION_TEST(CheckpointTest, AHungTargetDelaysNoCheckpointForLong) {
  TestCluster cluster(make_shape(5, 5));
  cluster.options.split_threshold = 1000;
  cluster.start_run(1);
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  const auto idle = std::ranges::find_if(
      cluster.get_nodes(), [&](const Server& node) { return std::ranges::count(holders, node.id) == 0; });
  idle->process->disk_hang_end = Time::max();
  EXPECT_EQ(cluster.run_until_finished(kRun).counters.recovery_count, 0);
  EXPECT_LT(cluster.get_longest_commit_gap(), 4s);
}

}  // namespace
}  // namespace throng
