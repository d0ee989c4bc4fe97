// A cluster whose metadata store lacks its ID gets the same ID again.

#include <gtest/gtest-spi.h>

#include "protocol/common/identity_file.h"
#include "simulation/metadata_loss_fixture.h"
#include "simulation/simulator/earlier_release.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// Three nodes that have finished a run under a release without cluster IDs. All servers are stopped.
struct UnidentifiedCluster : TestCluster {
  explicit UnidentifiedCluster(Duration submission_delay = 0s) : TestCluster({3, 3, 1}) {
    if (submission_delay > 0s) run_for(submission_delay);
    start_run();
    finish_run();
    forget_run(kRun);
    run_for(5s);
    convert_to_earlier_release(*this, EarlierRelease::kSecond);
    remove_identity_files();
    restore_metadata(edit_metadata(*this, [](wire::ClusterState& state) {
      state.clear_cluster_id();
      state.clear_proposed_cluster_id();
      state.clear_is_cluster_id_offered();
      state.clear_known_nodes();
    }));
  }

  void remove_identity_files() {
    get_coordinators()[0].disk.remove_path("/coordinator/identity");
    for (const size_t node : {0, 1, 2})
      get_nodes()[node].disk.remove_path(fmt::format("/nodes/{}/identity", node));
  }
};

SIMULATION_TEST(DerivedClusterIdTest, NodesAddedAfterABackupWithoutAClusterIdRegisterAfterItsRestore) {
  for (const bool are_added_nodes_late : {false, true}) {
    UnidentifiedCluster cluster;
    const auto backup = cluster.get_system().metadata;
    restart_cluster(cluster, [] {});
    const uint64_t cluster_id = read_cluster_state(cluster).cluster_id();
    ASSERT_NE(cluster_id, 0);
    for (Server& node : cluster.get_nodes()) cluster.stop_server(node);
    for (const char* host : {"added-0", "added-1"}) cluster.add_node(host);
    const auto later_run = make_short_run(0);
    submit_and_wait(cluster, *later_run, 2);
    cluster.run_until_finished(2);
    cluster.forget_run(2);
    visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
    cluster.remove_identity_files();
    std::vector<Server*> late_nodes;
    if (are_added_nodes_late) late_nodes = {&cluster.get_nodes()[3], &cluster.get_nodes()[4]};
    restore_metadata(cluster, backup, late_nodes);
    for (Server* const node : late_nodes) cluster.start_server(*node);
    cluster.run_for(10s);
    EXPECT_EQ(read_cluster_state(cluster).cluster_id(), cluster_id);
    EXPECT_EQ(cluster.get_status().nodes.size(), 5);
    EXPECT_NO_THROW(open_run(cluster, 2));
  }
}

// D14.
SIMULATION_TEST(KnownIssueTest, NodesWithARandomClusterIdRegisterAfterTheRestoreOfABackupWithoutOne) {
  UnidentifiedCluster cluster;
  const auto backup = cluster.get_system().metadata;
  restore_metadata(cluster, edit_metadata(cluster, [](wire::ClusterState& state) {
                     state.set_proposed_cluster_id(77);
                     state.set_is_cluster_id_offered(true);
                   }));
  cluster.add_node("added-0");
  cluster.run_for(5s);
  restart_cluster(cluster, [&] {
    cluster.remove_identity_files();
    cluster.restore_metadata(backup);
  });
  cluster.run_for(10s);
  const size_t node_count = cluster.get_status().nodes.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(node_count, 4), "Which is: 3");
}

SIMULATION_TEST(DerivedClusterIdTest, AnUpgradeAdmitsNodesWithDataThatStartAfterAnEmptyNode) {
  UnidentifiedCluster cluster;
  cluster.add_node("empty-0");
  cluster.start_server(cluster.get_coordinators()[0]);
  cluster.run_for(10s);
  for (const size_t node : {0, 1, 2}) cluster.start_server(cluster.get_nodes()[node]);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_status().nodes.size(), 4);
}

SIMULATION_TEST(DerivedClusterIdTest, ANodeThatTookTheProposedIdBeforeALossOfTheStoreRegistersAgain) {
  TestCluster cluster({3, 3, 2});
  cluster.options.ticks_per_second = 10;
  cluster.start_run(1);
  auto& nodes = cluster.get_nodes();
  cluster.run_for(500ms);
  ASSERT_EQ(read_cluster_state(cluster).cluster_id(), 0);
  Server& leader = *cluster.find_leader();
  Server& standby = cluster.get_coordinators()[leader.id == 0 ? 1 : 0];
  for (Server* const server : {&standby, &nodes[1], &nodes[2]}) cluster.stop_server(*server);
  cluster.run_for(5s);
  ASSERT_NE(read_identity(nodes[0].disk, "/nodes/0").cluster_id(), 0);
  cluster.forget_run(kRun);
  restore_metadata(cluster, {}, {&leader, &nodes[0]});
  ASSERT_NE(read_cluster_state(cluster).cluster_id(), 0);
  cluster.start_server(nodes[0]);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_status().nodes.size(), 3);
}

SIMULATION_TEST(DerivedClusterIdTest, ALaterRunThatIsListedBeforeTheLostFirstOneDoesNotChangeTheId) {
  UnidentifiedCluster cluster;
  restart_cluster(cluster, [] {});
  const uint64_t cluster_id = read_cluster_state(cluster).cluster_id();
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  cluster.remove_identity_files();
  block_listing(cluster, kRun);
  restore_metadata(cluster, {}, {}, 0s);
  const auto later_run = make_short_run(0);
  submit_and_wait(cluster, *later_run, 2);
  cluster.run_for(3s);
  cluster.get_system().is_metadata_call_lost = nullptr;
  cluster.run_until("the store has an ID", [&] { return read_cluster_state(cluster).cluster_id() != 0; });
  EXPECT_EQ(read_cluster_state(cluster).cluster_id(), cluster_id);
}

// two-cluster-ids.
SIMULATION_TEST(KnownIssueTest, ANodeThatTookTheIdOfAClusterWithoutRunsBeforeALossOfTheStoreRegistersAgain) {
  TestCluster cluster({3, 3, 1});
  auto& nodes = cluster.get_nodes();
  cluster.run_for(3s);
  for (Server* const node : {&nodes[1], &nodes[2]}) cluster.stop_server(*node);
  cluster.run_for(5s);
  ASSERT_EQ(request_drain(cluster, nodes[1].id), "");
  cluster.run_for(3s);
  cluster.stop_server(cluster.get_coordinators()[0]);
  cluster.get_coordinators()[0].disk.remove_path("/coordinator/identity");
  restore_metadata(cluster, {}, {&nodes[0]});
  cluster.options.initial_node_count = 2;
  cluster.start_run();
  cluster.run_for(3s);
  cluster.start_server(nodes[0]);
  cluster.run_for(10s);
  const size_t node_count = cluster.get_status().nodes.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(node_count, 3), "Which is: 2");
}

SIMULATION_TEST(DerivedClusterIdTest, ClustersWithTheSameFirstRunIdGetDifferentIds) {
  std::set<uint64_t> cluster_ids;
  for (const Duration delay : {1s, 2s}) {
    TestCluster cluster({3, 3, 1});
    cluster.run_for(delay);
    cluster.start_run();
    cluster.run_until("the store has an ID", [&] { return read_cluster_state(cluster).cluster_id() != 0; });
    cluster_ids.insert(read_cluster_state(cluster).cluster_id());
  }
  EXPECT_EQ(cluster_ids.size(), 2);
}

SIMULATION_TEST(DerivedClusterIdTest, TheFirstCommitTimeReplacesAMissingSubmissionTime) {
  std::set<uint64_t> cluster_ids;
  for (const Duration delay : {1s, 2s}) {
    UnidentifiedCluster cluster(delay);
    MetadataStore::Values backup = edit_metadata(
        cluster, [](wire::ClusterState& state) { state.mutable_runs(0)->clear_spec_summary(); });
    std::string& value = backup.at(fmt::format("runs/{:016x}", kRun));
    auto spec = parse_message<wire::RunSpec>(view_as_bytes(value));
    spec.clear_submit_unix_time_us();
    value = spec.SerializeAsString();
    restore_metadata(cluster, backup);
    const uint64_t cluster_id = read_cluster_state(cluster).cluster_id();
    ASSERT_NE(cluster_id, 0);
    cluster_ids.insert(cluster_id);
    visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
    cluster.remove_identity_files();
    restore_metadata(cluster, backup);
    EXPECT_EQ(read_cluster_state(cluster).cluster_id(), cluster_id);
  }
  EXPECT_EQ(cluster_ids.size(), 2);
}

}  // namespace
}  // namespace throng
