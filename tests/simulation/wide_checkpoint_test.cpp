// A rare tick is on so many hosts that it outlasts the loss of a third of them.

#include <numeric>

#include "proto/protocol.pb.h"
#include "protocol/coordinator/archive/record_audit.h"
#include "simulation/cluster_fixture.h"
#include "storage/protobuf.h"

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

/// A cluster whose run has passed several wide checkpoints.
struct SettledCluster : TestCluster {
  static constexpr Tick kEarlyTick = 10;

  SettledCluster()
      : TestCluster({.node_count = 12, .host_count = 12, .wide_checkpoint_interval_ticks = kIntervalTicks}) {
    options.ticks_per_second = 2;
    submit_run(run, run.make_request(kRun, options));
    run_until_committed(kRun, kEarlyTick + 1);
    early_holders = list_holders(kRun);
  }

  /// Whether one attempt to read kEarlyTick succeeds.
  bool try_early_read() {
    std::optional<bool> is_read;
    start_read(*find_leader(), kRun, kEarlyTick, kEverywhere, [&](bool has_result) { is_read = has_result; });
    run_until("the read ends", [&] { return is_read.has_value(); });
    return is_read == true;
  }

  const std::unique_ptr<ReferenceRun> square = make_square_run(40, 7 * kIntervalTicks, 400);
  const ReferenceRun run{square->get_world(), square->get_definition()};
  std::vector<NodeId> early_holders;
};

SIMULATION_TEST(WideCheckpointTest, AuditsOmitSettledTicksButKeepTheirRepairedCopies) {
  SettledCluster cluster;
  cluster.stop_server(cluster.get_nodes()[cluster.early_holders[0]]);
  cluster.run_until_committed(kRun, 5 * kIntervalTicks + 40);
  std::vector<Tick> first_ticks;
  cluster.get_system().send_listener = [&](const Address&, const Address&, const Message& message) {
    const auto envelope = parse_message<wire::Envelope>(message.envelope);
    if (envelope.has_inventory_request()) first_ticks.push_back(envelope.inventory_request().first_tick());
  };
  cluster.run_until_committed(kRun, 6 * kIntervalTicks + 40);
  cluster.get_system().send_listener = nullptr;
  EXPECT_THAT(first_ticks,
              testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::Ge(kIntervalTicks))));
  // The read precedes the audit that this failure causes.
  cluster.stop_server(cluster.get_nodes()[cluster.early_holders[1]]);
  EXPECT_TRUE(cluster.try_early_read());
  cluster.finish_run();
}

SIMULATION_TEST(WideCheckpointTest, ALossDuringTheLastAuditIsRepairedBeforeTheRunFinishes) {
  SettledCluster cluster;
  // Steal time keeps the two holders out of later maps, so that only settled ticks depend on them.
  while (cluster.find_run_status(kRun)->committed_tick_count + 2 < cluster.run.get_tick_count()) {
    for (const NodeId node : cluster.early_holders) cluster.get_nodes()[node].process->stolen_time += 250ms;
    cluster.run_for(500ms);
  }
  bool is_stopped = false;
  cluster.get_system().send_listener = [&](const Address&, const Address&, const Message& message) {
    if (parse_message<wire::Envelope>(message.envelope).inventory_request().first_tick() == 0 ||
        std::exchange(is_stopped, true))
      return;
    cluster.get_system().events.schedule_event({}, [&] {
      for (const NodeId node : cluster.early_holders) cluster.stop_server(cluster.get_nodes()[node]);
    });
  };
  cluster.run_until_finished(kRun);
  cluster.get_system().send_listener = nullptr;
  ASSERT_TRUE(is_stopped);
  EXPECT_TRUE(cluster.try_early_read());
}

}  // namespace
}  // namespace throng
