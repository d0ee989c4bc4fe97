// The copies that repair has made are removed once two others suffice.

#include "simulation/cluster_fixture.h"
#include "storage/frame_layout.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;
constexpr RunId kFork = 2;
/// An audit, the delay of a removal, and the removal.
constexpr Duration kRemovalTime = 20s;

void stop_and_repair(TestCluster& cluster, NodeId node) {
  cluster.stop_server(cluster.get_nodes()[node]);
  cluster.run_for(2s);
  cluster.run_until_replicated();
}

/// Flips the last bit of every 30th frame, which is part of a payload.
void damage_records(Server& node) {
  Bytes& bytes =
      node.disk.files.at(fmt::format("/nodes/{}/runs/{:016x}/state-000001.segment", node.id, kRun)).bytes;
  for (size_t offset = 0, index = 0; offset < bytes.size(); ++index) {
    offset += parse_frame_prefix(ByteSpan(bytes).subspan(offset))->get_frame_size();
    if (index % 30 == 7) bytes[offset - 1] ^= 1;
  }
}

SIMULATION_TEST(SurplusCopiesTest, ARollingRestartLeavesTheStoredSizeUnchanged) {
  for (const Tick retained_tick_count : {0, 25}) {
    TestCluster cluster({.node_count = 6, .host_count = 6, .zone_count = retained_tick_count == 0 ? 0U : 3U});
    cluster.options.retained_tick_count = retained_tick_count;
    cluster.start_run();
    cluster.finish_run();
    for (Server& node : cluster.get_nodes()) {
      stop_and_repair(cluster, node.id);
      cluster.start_server(node);
    }
    ASSERT_GT(cluster.count_stored_bytes("-repair-"), 0);
    cluster.run_for(kRemovalTime);
    EXPECT_EQ(cluster.count_stored_bytes("-repair-"), 0);
    cluster.finish_run();
  }
}

SIMULATION_TEST(SurplusCopiesTest, ASegmentKeepsTheCopiesOfANodeThatIsGone) {
  TestCluster cluster({4, 4, 1});
  cluster.start_run();
  cluster.finish_run();
  stop_and_repair(cluster, NodeId(0));
  const size_t needed_size = cluster.count_stored_bytes("-repair-");
  stop_and_repair(cluster, NodeId(1));
  const size_t peak_size = cluster.count_stored_bytes("-repair-");
  ASSERT_GT(peak_size, needed_size * 3 / 2);
  cluster.start_server(cluster.get_nodes()[1]);
  cluster.run_for(kRemovalTime);
  cluster.check_disks(kRun, 2);
  EXPECT_LT(cluster.count_stored_bytes("-repair-"), needed_size * 12 / 10);
  cluster.finish_run();
}

SIMULATION_TEST(SurplusCopiesTest, ANodeThatReturnsWithDamageReplacesOnlyWhatVerifies) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.finish_run();
  stop_and_repair(cluster, NodeId(0));
  damage_records(cluster.get_nodes()[0]);
  const size_t peak_size = cluster.count_stored_bytes("-repair-");
  cluster.start_server(cluster.get_nodes()[0]);
  cluster.run_for(kRemovalTime);
  EXPECT_LT(cluster.count_stored_bytes("-repair-"), peak_size);
  cluster.check_disks(kRun, 2);
}

SIMULATION_TEST(SurplusCopiesTest, ARemovedCopyDoesNotHideTheDamageOfItsNodesOriginal) {
  TestCluster cluster({3, 3, 1});
  std::deque<Server>& nodes = cluster.get_nodes();
  cluster.stop_server(nodes[0]);
  cluster.options.initial_node_count = 2;
  cluster.start_run();
  cluster.finish_run();
  // Node 2 gets repair copies beside its damaged originals.
  cluster.stop_server(nodes[2]);
  damage_records(nodes[2]);
  cluster.start_server(nodes[2]);
  cluster.run_for(2s);
  cluster.run_until_replicated();
  ASSERT_GT(cluster.count_stored_bytes("-repair-"), 0);
  cluster.start_server(nodes[0]);
  stop_and_repair(cluster, NodeId(2));
  cluster.start_server(nodes[2]);
  cluster.run_for(3 * kRemovalTime);
  cluster.check_disks(kRun, 2);
}

SIMULATION_TEST(SurplusCopiesTest, ANodeWithoutAForksReferenceReplacesNoCopy) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.finish_run();
  stop_and_repair(cluster, NodeId(0));
  const auto fork = make_closure_run(cluster.reference, 100);
  cluster.submit_run(*fork, fork->make_fork_request(kFork, cluster.options, kRun, 100));
  cluster.run_until_finished(kFork);
  const size_t size = cluster.count_stored_bytes("-repair-");
  cluster.get_nodes()[0].disk.is_full = true;
  cluster.start_server(cluster.get_nodes()[0]);
  cluster.run_for(kRemovalTime);
  EXPECT_EQ(cluster.count_stored_bytes("-repair-"), size);
  cluster.get_nodes()[0].disk.is_full = false;
  cluster.run_for(2 * kRemovalTime);
  EXPECT_EQ(cluster.count_stored_bytes("-repair-"), 0);
  cluster.check_disks(kRun, 2);
  cluster.check_disks(kFork, 2);
}

SIMULATION_TEST(SurplusCopiesTest, ADrainingNodeReplacesNoCopy) {
  TestCluster cluster({4, 4, 1});
  cluster.start_run();
  cluster.finish_run();
  cluster.call_leader([](Coordinator& leader, const Callback<>& callback) {
    leader.set_draining(NodeId(0), true, callback);
  });
  cluster.run_for(2 * kRemovalTime);
  ASSERT_EQ(cluster.get_node_status(NodeId(0)).state, NodeState::kDrained);
  cluster.stop_server(cluster.get_nodes()[0]);
  cluster.check_disks(kRun, 2);
}

}  // namespace
}  // namespace throng
