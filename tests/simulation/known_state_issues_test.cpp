// Open bugs after an upgrade or a loss of the metadata store. Each expected failure states the right value.

#include <gtest/gtest-spi.h>

#include "protocol/common/identity_file.h"
#include "simulation/metadata_loss_fixture.h"
#include "simulation/simulator/earlier_release.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// Removes what a release without cluster IDs did not store on the coordinators and on nodes 0 to 2.
void remove_identity_files(TestCluster& cluster) {
  for (Server& coordinator : cluster.get_coordinators())
    coordinator.disk.remove_path("/coordinator/identity");
  for (const size_t node : {0, 1, 2})
    cluster.get_nodes()[node].disk.remove_path(fmt::format("/nodes/{}/identity", node));
}

void clear_cluster_id(wire::ClusterState& state) {
  state.clear_cluster_id();
  state.clear_proposed_cluster_id();
}

void finish_first_run(TestCluster& cluster) {
  cluster.start_run();
  cluster.finish_run();
  cluster.forget_run(kRun);
  cluster.run_for(5s);
}

// D13.
SIMULATION_TEST(KnownIssueTest, ARunThatAnEarlierReleaseHasRecoveredIsListedOnce) {
  TestCluster cluster({3, 3, 1});
  finish_first_run(cluster);
  // The checker would report the duplicate before the status does.
  cluster.disable_checks();
  // That release keeps the fields and keys that it does not know, and appends recovered runs to kStateKey.
  auto metadata = cluster.get_system().metadata;
  wire::ClusterState head;
  ASSERT_TRUE(head.ParseFromString(metadata.at(kStateKey)));
  *head.add_runs() = read_cluster_state(cluster).runs(0);
  metadata[kStateKey] = head.SerializeAsString();
  restore_metadata(cluster, metadata);
  const size_t run_count = cluster.get_status().runs.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run_count, 1), "Which is: 2");
}

// D14.
SIMULATION_TEST(KnownIssueTest, NodesAddedAfterABackupWithoutAClusterIdRegisterAfterItsRestore) {
  TestCluster cluster({3, 3, 1});
  finish_first_run(cluster);
  const auto backup = edit_metadata(cluster, clear_cluster_id);
  for (Server& node : cluster.get_nodes()) cluster.stop_server(node);
  for (const char* host : {"added-0", "added-1"}) cluster.add_node(host);
  const auto later_run = make_short_run(0);
  submit_and_wait(cluster, *later_run, 2);
  cluster.run_until_finished(2);
  cluster.forget_run(2);
  restart_cluster(cluster, [&] {
    remove_identity_files(cluster);
    cluster.restore_metadata(backup);
  });
  cluster.run_for(30s);
  const size_t node_count = cluster.get_status().nodes.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(node_count, 5), "Which is: 3");
}

// D14.
SIMULATION_TEST(KnownIssueTest, AnUpgradeAdmitsNodesWithDataThatStartAfterAnEmptyNode) {
  TestCluster cluster({3, 3, 1});
  finish_first_run(cluster);
  convert_to_earlier_release(cluster, EarlierRelease::kSecond);
  remove_identity_files(cluster);
  cluster.restore_metadata(edit_metadata(cluster, [](wire::ClusterState& state) {
    clear_cluster_id(state);
    state.clear_known_nodes();
  }));
  cluster.add_node("empty-0");
  cluster.start_server(cluster.get_coordinators()[0]);
  cluster.run_for(10s);
  for (const size_t node : {0, 1, 2}) cluster.start_server(cluster.get_nodes()[node]);
  cluster.run_for(30s);
  const size_t node_count = cluster.get_status().nodes.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(node_count, 4), "Which is: 1");
}

// two-cluster-ids.
SIMULATION_TEST(KnownIssueTest, ANodeThatTookTheProposedIdBeforeALossOfTheStoreRegistersAgain) {
  TestCluster cluster({3, 3, 2});
  cluster.options.ticks_per_second = 10;
  cluster.start_run(1);
  auto& nodes = cluster.get_nodes();
  // The standby reads the store, and so could remember the proposal.
  cluster.run_for(500ms);
  ASSERT_EQ(read_cluster_state(cluster).cluster_id(), 0);
  Server& leader = *cluster.find_leader();
  Server& standby = cluster.get_coordinators()[leader.id == 0 ? 1 : 0];
  for (Server* const server : {&standby, &nodes[1], &nodes[2]}) cluster.stop_server(*server);
  cluster.run_for(5s);
  ASSERT_NE(read_identity(nodes[0].disk, "/nodes/0").cluster_id(), 0);
  cluster.forget_run(kRun);
  restore_metadata(cluster, {}, {&leader, &nodes[0]});
  cluster.start_server(nodes[0]);
  cluster.run_for(30s);
  const size_t node_count = cluster.get_status().nodes.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(node_count, 3), "Which is: 2");
}

// lost-cancellation.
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
