// A coordinator of an earlier release uses the metadata store of an upgraded cluster. It reads and writes
// only kStateKey, and keeps the fields that it does not know.

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

wire::ClusterState read_head(TestCluster& cluster) {
  return parse_message<wire::ClusterState>(view_as_bytes(cluster.get_system().metadata.at(kStateKey)));
}

SIMULATION_TEST(EarlierCoordinatorTest, ItFindsNoReasonToDeposeALeaderThatLacksTheRunningModel) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.forget_run(kRun);
  restart_with_other_model(cluster);
  ASSERT_TRUE(read_cluster_state(cluster).lacks_running_model());
  ASSERT_EQ(read_cluster_state(cluster).host_count(), 3);
  const wire::ClusterState head = read_head(cluster);
  EXPECT_FALSE(head.lacks_running_model());
  // A standby with twice as many hosts would take over.
  EXPECT_GT(head.host_count(), 1'000'000);
}

SIMULATION_TEST(EarlierCoordinatorTest, AnUpgradedStandbyDeposesIt) {
  TestCluster cluster({3, 3, 2});
  cluster.start_run();
  cluster.finish_run();
  cluster.stop_server(*cluster.find_leader());
  wire::ClusterState head = read_head(cluster);
  head.set_leader_address("earlier-coordinator");
  head.set_host_count(3);
  bool is_deposed = false;
  for (int renewal = 0; renewal < 100 && !is_deposed; ++renewal) {
    head.set_sequence(head.sequence() + 1);
    auto metadata = cluster.get_system().metadata;
    metadata[kStateKey] = head.SerializeAsString();
    cluster.restore_metadata(metadata);
    cluster.run_for(100ms);
    is_deposed = read_head(cluster).leader_address() != head.leader_address();
  }
  EXPECT_TRUE(is_deposed);
}

SIMULATION_TEST(EarlierCoordinatorTest, ARunThatItHasRecoveredIsListedOnceAndKeepsItsDeletion) {
  for (const bool is_deleted : {false, true}) {
    TestCluster cluster({3, 3, 1});
    cluster.start_run();
    cluster.finish_run();
    cluster.forget_run(kRun);
    wire::ClusterState head = read_head(cluster);
    *head.add_runs() = read_cluster_state(cluster).runs(0);
    head.mutable_runs(0)->set_is_deleted(is_deleted);
    auto metadata = cluster.get_system().metadata;
    metadata[kStateKey] = head.SerializeAsString();
    restore_metadata(cluster, metadata);
    EXPECT_EQ(cluster.get_status().runs.size(), is_deleted ? 0 : 1);
  }
}

}  // namespace
}  // namespace throng
