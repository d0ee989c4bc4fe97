// A rare tick is on so many hosts that it outlasts the loss of a third of them.

#include <numeric>

#include "protocol/coordinator/archive/record_audit.h"
#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;
constexpr Tick kIntervalTicks = 80;

TEST(WideCheckpointTest, TheCopyCountMeetsItsGoal) {
  for (const size_t node_count : {9, 12, 30, 64, 400, 1000, 4096}) {
    const size_t copy_count = count_wide_checkpoint_copies(node_count, node_count);
    const size_t lost_count = node_count / 3;
    auto expected_loss_count = static_cast<double>(node_count);
    for (size_t index = 0; index < copy_count; ++index)
      expected_loss_count *=
          static_cast<double>(lost_count - index) / static_cast<double>(node_count - index);
    EXPECT_LT(expected_loss_count, 0.01) << node_count;
  }
  EXPECT_EQ(count_wide_checkpoint_copies(400, 400), 10);
  EXPECT_EQ(count_wide_checkpoint_copies(400, 8), kCheckpointCopyCount);
}

SIMULATION_TEST(WideCheckpointTest, ARandomThirdOfTheNodesMayBeLost) {
  constexpr uint32_t kNodeCount = 45;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    TestCluster cluster({.node_count = kNodeCount,
                         .host_count = kNodeCount,
                         .wide_checkpoint_interval_ticks = kIntervalTicks},
                        seed);
    cluster.options.split_threshold = 2;
    cluster.options.ticks_per_second = 20;
    cluster.start_run(2 * kIntervalTicks + 30);
    // Both holders of one region, so that some tick must be restored.
    std::set<NodeId> nodes;
    std::ranges::copy(cluster.list_holders(kRun), std::inserter(nodes, nodes.end()));
    while (nodes.size() < kNodeCount / 3)
      nodes.insert(NodeId(cluster.get_system().random.draw_index(kNodeCount)));
    const Tick rollback = cluster.destroy_nodes(kRun, {nodes.begin(), nodes.end()});
    EXPECT_GT(rollback, 0);
    EXPECT_LT(rollback, kIntervalTicks);
    cluster.finish_run();
  }
}

SIMULATION_TEST(WideCheckpointTest, OnlyTheLastOneStaysAndNoneAfterTheRun) {
  TestCluster cluster({.node_count = 12, .host_count = 12, .wide_checkpoint_interval_ticks = kIntervalTicks});
  cluster.options.ticks_per_second = 2;
  cluster.start_run(2 * kIntervalTicks + 10);
  const size_t peak_size = cluster.count_stored_bytes("-repair-");
  cluster.run_until_committed(kRun, 2 * kIntervalTicks + 50);
  EXPECT_GT(cluster.count_stored_bytes("-repair-"), 0);
  EXPECT_LT(cluster.count_stored_bytes("-repair-"), peak_size * 3 / 4);
  cluster.finish_run();
  cluster.run_for(20s);
  EXPECT_EQ(cluster.count_stored_bytes("-repair-"), 0);
}

}  // namespace
}  // namespace throng
