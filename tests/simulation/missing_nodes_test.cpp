// Unknown runs and drains, while nodes that may know more than the metadata store are silent.

#include <gtest/gtest-spi.h>

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

SIMULATION_TEST(UnlistedRunsTest, NoRunIsUnknownBeforeANodeHasAnswered) {
  TestCluster cluster({3, 3, 2});
  cluster.start_run();
  cluster.forget_run(kRun);
  restore_metadata(cluster, {});
  for (Server& node : cluster.get_nodes()) cluster.stop_server(node, true);
  cluster.stop_server(*cluster.find_leader());
  cluster.run_for(10s);
  EXPECT_THROW(open_run(cluster, kRun), UnavailableError);
}

/// Loses the metadata store, and elects a coordinator that as a standby has found only a new, empty node. The
/// other nodes stay down.
void elect_leader_of_empty_node(TestCluster& cluster) {
  cluster.start_run();
  cluster.forget_run(kRun);
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  cluster.run_for(2s);
  cluster.restore_metadata({});
  Server& coordinator = cluster.get_coordinators().front();
  cluster.block_links({coordinator.address}, {SimulatedSystem::kMetadataAddress});
  cluster.start_server(coordinator);
  cluster.add_node("new-0");
  cluster.run_for(3s);
  cluster.get_system().blocked_links.clear();
  cluster.run_until("the coordinator leads", [&] { return cluster.get_status().is_leader; });
}

SIMULATION_TEST(UnlistedRunsTest, NoRunIsUnknownBeforeTheNodesCouldRegisterWithANewLeader) {
  TestCluster cluster({3, 3, 1});
  elect_leader_of_empty_node(cluster);
  cluster.get_system().events.schedule_event(
      800ms, [&] { visit_servers(cluster, [&](Server& server) { cluster.start_server(server); }); });
  EXPECT_NO_THROW(open_run(cluster, kRun));
}

SIMULATION_TEST(UnlistedRunsTest, NoRunIsUnknownWhileAllNodesThatKnowItAreDown) {
  TestCluster cluster({3, 3, 1});
  elect_leader_of_empty_node(cluster);
  EXPECT_THROW(open_run(cluster, kRun), UnavailableError);
}

SIMULATION_TEST(UnlistedRunsTest, AClusterWithoutAnIdAwaitsTheManifestOfAnUnlistedRun) {
  TestCluster cluster({3, 3, 1});
  const auto reference = make_short_run(0);
  submit_and_wait(cluster, *reference, 5);
  cluster.forget_run(5);
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  auto& nodes = cluster.get_nodes();
  std::erase_if(nodes[0].disk.files, [](const auto& file) { return file.first.ends_with("manifest"); });
  restore_metadata(cluster, {}, {&nodes[1], &nodes[2]});
  ASSERT_EQ(cluster.get_status().unlisted_run_count, 1U);
  EXPECT_FALSE(cluster.get_status().is_confirmed);
  for (const size_t index : {1, 2}) cluster.start_server(nodes[index]);
  cluster.run_until("the status is confirmed", [&] { return cluster.get_status().is_confirmed; });
  EXPECT_EQ(cluster.get_status().runs.size(), 1U);
}

SIMULATION_TEST(UnlistedRunsTest, TheStatusIsConfirmedAfterReportedManifestsAreLost) {
  TestCluster cluster({3, 3, 1});
  const auto reference = make_short_run(0);
  submit_and_wait(cluster, *reference, 5);
  cluster.run_for(5s);
  cluster.forget_run(5);
  restore_metadata(cluster, {}, {}, 0s);
  cluster.run_until("the nodes report the run", [&] { return cluster.get_status().unlisted_run_count == 1; });
  for (Server& node : cluster.get_nodes())
    std::erase_if(node.disk.files, [](const auto& file) { return file.first.ends_with("manifest"); });
  cluster.run_for(30s);
  EXPECT_TRUE(cluster.get_status().is_confirmed);
  EXPECT_TRUE(cluster.get_status().runs.empty());
}

SIMULATION_TEST(KnownIssueTest, NoRunIsUnknownWhileOnlyNodesThatNothingRemembersKnowIt) {
  TestCluster cluster({2, 2, 2});
  const auto reference = make_short_run(0);
  submit_and_wait(cluster, *reference, 5);
  cluster.run_for(5s);
  const auto metadata = cluster.get_system().metadata;
  Server& leader = *cluster.find_leader();
  cluster.stop_server(cluster.get_coordinators()[leader.id == 0 ? 1 : 0]);
  auto& nodes = cluster.get_nodes();
  for (Server& node : nodes) cluster.stop_server(node);
  for (const char* host : {"added-0", "added-1"}) cluster.add_node(host);
  submit_and_wait(cluster, *reference, 6);
  cluster.forget_run(6);
  restore_metadata(cluster, metadata, {&leader, &nodes[2], &nodes[3]});
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(open_run(cluster, 6), UnavailableError), "has no run");
}

/// Submits run 6 while nodes 0 and 1 are down, and returns the metadata store of before. Run 5 is deleted.
std::map<std::string, std::string> submit_without_first_nodes(TestCluster& cluster,
                                                              const ReferenceRun& reference) {
  submit_and_wait(cluster, reference, 5);
  cluster.delete_run(5);
  cluster.run_for(5s);
  auto metadata = cluster.get_system().metadata;
  for (const size_t index : {0, 1}) cluster.stop_server(cluster.get_nodes()[index]);
  submit_and_wait(cluster, reference, 6);
  cluster.forget_run(6);
  return metadata;
}

SIMULATION_TEST(UnlistedRunsTest, SilentHoldersAreNotDrainedAfterTheRestoreOfAnOlderMetadataStore) {
  TestCluster cluster({4, 4, 1});
  const auto reference = make_short_run(0);
  auto& nodes = cluster.get_nodes();
  restore_metadata(cluster, submit_without_first_nodes(cluster, *reference), {&nodes[2], &nodes[3]});
  for (const NodeId node : {NodeId{2}, NodeId{3}})
    EXPECT_THAT(request_drain(cluster, node), HasSubstr("nodes 2, 3 have been down"));
  EXPECT_THROW(open_run(cluster, 6), UnavailableError);
  EXPECT_THAT(cluster.recover_runs().warnings, ElementsAre(HasSubstr("nodes 2, 3 do not answer")));

  // An answer to an earlier leader does not count.
  const auto metadata = cluster.get_system().metadata;
  cluster.start_server(nodes[2]);
  cluster.run_for(5s);
  restore_metadata(cluster, metadata, {&nodes[2], &nodes[3]});
  EXPECT_THROW(open_run(cluster, 6), UnavailableError);

  cluster.start_server(nodes[2]);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.find_run_status(6));
  EXPECT_EQ(request_drain(cluster, NodeId{3}), "");
  EXPECT_THROW(open_run(cluster, 7), InputError);
}

SIMULATION_TEST(UnlistedRunsTest, NoStatusIsConfirmedWhileAllNodesThatStoredAChangeMayBeDown) {
  for (const bool is_restored : {false, true}) {
    TestCluster cluster({4, 4, 2});
    const auto reference = make_short_run(0);
    auto& nodes = cluster.get_nodes();
    submit_and_wait(cluster, *reference, 4);
    auto metadata = submit_without_first_nodes(cluster, *reference);
    EXPECT_EQ(cluster.delete_run(4), "");
    if (!is_restored) metadata.clear();
    restore_metadata(cluster, metadata, {&nodes[2], &nodes[3]});
    // The second leader has seen its predecessor write.
    cluster.stop_server(*cluster.find_leader());
    cluster.run_for(10s);
    ASSERT_TRUE(cluster.get_status().has_lease);
    EXPECT_FALSE(cluster.get_status().is_confirmed);
    EXPECT_THAT(cluster.get_status().awaited_nodes, ElementsAre(2, 3));

    cluster.start_server(nodes[2]);
    cluster.run_until("the leader is confirmed", [&] { return cluster.get_status().is_confirmed; });
    EXPECT_THAT(cluster.get_status().runs, ElementsAre(testing::Field(&RunStatus::run, 6)));
  }
}

SIMULATION_TEST(UnlistedRunsTest, NoStatusIsConfirmedIfTheHoldersOfALostRunStopAfterTheirReport) {
  TestCluster cluster({2, 2, 1});
  cluster.start_run();
  cluster.forget_run(kRun);
  block_listing(cluster, kRun);
  restore_metadata(cluster, {});
  for (Server& node : cluster.get_nodes()) cluster.stop_server(node);
  cluster.get_system().is_metadata_call_lost = nullptr;
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.get_status().is_confirmed);
  EXPECT_THAT(cluster.get_status().awaited_nodes, ElementsAre(0, 1));
}

SIMULATION_TEST(UnlistedRunsTest, NoRunIsUnknownWhileItsDrainingHoldersAreDown) {
  TestCluster cluster({4, 4, 1});
  const auto reference = make_short_run(0);
  auto& nodes = cluster.get_nodes();
  submit_and_wait(cluster, *reference, 5);
  cluster.finish_run(5);
  // Without other hosts, the drains do not finish, and their nodes store runs.
  for (const size_t index : {0, 1}) cluster.stop_server(nodes[index]);
  for (const NodeId node : {NodeId{2}, NodeId{3}}) EXPECT_EQ(request_drain(cluster, node), "");
  submit_and_wait(cluster, *reference, 6);
  cluster.forget_run(6);
  const auto metadata =
      edit_metadata(cluster, [](wire::ClusterState& state) { state.mutable_runs()->RemoveLast(); });
  restore_metadata(cluster, metadata, {&nodes[2], &nodes[3]}, 30s);
  EXPECT_THROW(open_run(cluster, 6), UnavailableError);
  EXPECT_THAT(cluster.get_status().drained_nodes, testing::IsEmpty());
  EXPECT_EQ(cluster.drain_lost_node(NodeId{2}), "");
  cluster.run_until("the leader is confirmed", [&] { return cluster.get_status().is_confirmed; });
}

SIMULATION_TEST(UnlistedRunsTest, TheDrainOfAClusterWithoutRunsSurvivesTheLossOfTheMetadataStore) {
  TestCluster cluster({3, 3, 1});
  cluster.run_for(3s);
  EXPECT_EQ(request_drain(cluster, NodeId{2}), "");
  restore_metadata(cluster, {});
  EXPECT_EQ(find_node_state(cluster, NodeId{2}), NodeState::kDrained);
}

SIMULATION_TEST(UnlistedRunsTest, HostsThatWereLostInTurnCanBeDrainedUnderANewLeader) {
  TestCluster cluster({4, 4, 1});
  auto& nodes = cluster.get_nodes();
  cluster.start_run();
  cluster.finish_run();
  for (const size_t index : {2, 3}) {
    cluster.stop_server(nodes[index]);
    cluster.run_for(10s);
    cluster.run_until_replicated();
  }
  cluster.stop_server(cluster.get_coordinators().front());
  cluster.start_server(cluster.get_coordinators().front());
  cluster.run_for(10s);
  // The disks and the metadata store are the same if nodes 2 and 3 hold a run that a restore has lost.
  EXPECT_THAT(request_drain(cluster, NodeId{2}), HasSubstr("add --lost"));
  EXPECT_THAT(cluster.drain_lost_node(NodeId{1}), HasSubstr("is running"));
  EXPECT_EQ(cluster.drain_lost_node(NodeId{2}), "");
  EXPECT_EQ(request_drain(cluster, NodeId{3}), "");
}

SIMULATION_TEST(UnlistedRunsTest, TheNodesOfOneLostHostAreNotTheOnlyHoldersOfARun) {
  TestCluster cluster({2, 2, 1});
  for (int index = 0; index < 2; ++index) cluster.add_node("lost");
  cluster.start_run();
  cluster.finish_run();
  cluster.forget_run(kRun);
  restore_metadata(cluster, {}, {&cluster.get_nodes()[2], &cluster.get_nodes()[3]});
  EXPECT_THAT(cluster.recover_runs().warnings, testing::IsEmpty());
  EXPECT_THROW(open_run(cluster, 7), InputError);
  for (const NodeId node : {NodeId{2}, NodeId{3}}) EXPECT_EQ(request_drain(cluster, node), "");
}

SIMULATION_TEST(UnlistedRunsTest, ADrainAndItsUndoSurviveTheRestoreOfAnOlderMetadataStore) {
  TestCluster cluster({4, 4, 1});
  cluster.start_run();
  cluster.finish_run();
  for (const bool is_draining : {true, false}) {
    const auto metadata = cluster.get_system().metadata;
    // This node returns with an outdated list.
    cluster.stop_server(cluster.get_nodes()[0]);
    EXPECT_EQ(request_drain(cluster, NodeId{3}, is_draining), "");
    cluster.run_for(1s);
    restore_metadata(cluster, metadata);
    cluster.recover_runs();
    cluster.run_for(20s);
    EXPECT_EQ(cluster.get_node_status(NodeId{3}).state, is_draining ? NodeState::kDrained : NodeState::kLive);
  }
}

SIMULATION_TEST(UnlistedRunsTest, AnAcknowledgedDrainSurvivesTheImmediateLossOfTheMetadataStore) {
  TestCluster cluster({4, 4, 1});
  cluster.start_run();
  cluster.finish_run();
  const auto read_drains_after_loss = [&] {
    restore_metadata(cluster, {});
    return read_cluster_state(cluster).draining_nodes();
  };
  EXPECT_EQ(request_drain(cluster, NodeId{3}), "");
  EXPECT_THAT(read_drains_after_loss(), ElementsAre(3));
  EXPECT_EQ(request_drain(cluster, NodeId{3}, false), "");
  EXPECT_THAT(read_drains_after_loss(), testing::IsEmpty());
  EXPECT_EQ(cluster.drain_lost_node(NodeId{9}), "");
  EXPECT_THAT(read_drains_after_loss(), ElementsAre(9));
}

SIMULATION_TEST(UnlistedRunsTest, NoRunIsUnknownUntilTheNodesThatOthersRememberReturn) {
  TestCluster cluster({4, 4, 1});
  const auto reference = make_short_run(0);
  auto& nodes = cluster.get_nodes();
  submit_without_first_nodes(cluster, *reference);
  restore_metadata(cluster, {}, {&nodes[2], &nodes[3]});
  EXPECT_THROW(open_run(cluster, 5), InputError);
  EXPECT_THROW(open_run(cluster, 6), UnavailableError);
  for (const NodeId node : {NodeId{2}, NodeId{3}})
    EXPECT_THAT(request_drain(cluster, node), HasSubstr("nodes 2, 3 have been down"));
  EXPECT_THAT(cluster.recover_runs().warnings, ElementsAre(HasSubstr("nodes 2, 3 do not answer")));
  for (const size_t index : {2, 3}) cluster.start_server(nodes[index]);
  cluster.run_for(5s);
  EXPECT_THROW(open_run(cluster, 7), InputError);
}

SIMULATION_TEST(UnlistedRunsTest, TheNodesOfAnotherClusterAreForgottenWithItsDirectory) {
  Bytes foreign_file;
  {
    TestCluster other({6, 6, 1});
    other.start_run();
    other.run_for(5s);
    foreign_file = other.get_nodes()[2].disk.read_file("/nodes/2/tombstones");
  }
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  SimulatedDisk& disk = cluster.get_nodes()[2].disk;
  restart_cluster(cluster, [&] { disk.replace_file("/nodes/2/tombstones", foreign_file); });
  restart_cluster(cluster, [&] { disk.remove_path("/nodes/2/tombstones"); });
  EXPECT_THROW(open_run(cluster, 7), InputError);
}

/// Gives `receivers` the tombstone file of another cluster, which has drained its node 0.
void add_foreign_drain_list(TestCluster& cluster, const Bytes& foreign_file,
                            const std::vector<size_t>& receivers) {
  cluster.start_run();
  cluster.finish_run();
  restart_cluster(cluster, [&] {
    for (const size_t index : receivers)
      cluster.get_nodes()[index].disk.replace_file(fmt::format("/nodes/{}/tombstones", index), foreign_file);
  });
}

Bytes make_foreign_drain_file() {
  TestCluster other({3, 3, 1});
  // The clusters of a test have one clock, and would derive the same ID from their first runs.
  other.run_for(1s);
  other.start_run();
  other.finish_run();
  EXPECT_EQ(request_drain(other, NodeId{0}), "");
  other.run_for(5s);
  return other.get_nodes()[2].disk.read_file("/nodes/2/tombstones");
}

SIMULATION_TEST(UnlistedRunsTest, ARecoveryIgnoresTheDrainListOfForeignHosts) {
  const Bytes foreign_file = make_foreign_drain_file();
  for (const std::vector<size_t>& receivers : {std::vector<size_t>{3}, {2, 3}}) {
    TestCluster cluster({4, 4, 1});
    add_foreign_drain_list(cluster, foreign_file, receivers);
    cluster.recover_runs();
    cluster.run_for(5s);
    EXPECT_EQ(cluster.get_node_status(NodeId{0}).state, NodeState::kLive);
  }
}

SIMULATION_TEST(UnlistedRunsTest, ARecoveryStopsAwaitingTheNodesWhoseDrainItRestores) {
  TestCluster cluster({5, 5, 1});
  auto& nodes = cluster.get_nodes();
  cluster.start_run();
  cluster.finish_run();
  cluster.forget_run(kRun);
  cluster.run_for(5s);
  cluster.stop_server(nodes[0]);
  for (const NodeId node : {NodeId{3}, NodeId{4}}) EXPECT_EQ(request_drain(cluster, node), "");
  cluster.run_for(20s);
  restore_metadata(cluster, {}, {&nodes[1], &nodes[2], &nodes[3], &nodes[4]});
  cluster.recover_runs();
  for (const size_t index : {1, 2}) cluster.start_server(nodes[index]);
  cluster.run_for(5s);
  EXPECT_THAT(read_cluster_state(cluster).draining_nodes(), ElementsAre(3, 4));
  EXPECT_THROW(open_run(cluster, 7), InputError);
  EXPECT_EQ(cluster.delete_run(kRun), "");
  cluster.run_for(10s);
  EXPECT_FALSE(cluster.has_files(kRun));
}

SIMULATION_TEST(UnlistedRunsTest, DrainedAndRetiredNodesAreNotMissing) {
  for (const bool is_drained : {false, true}) {
    TestCluster cluster({4, 4, 1});
    const auto reference = make_short_run(0);
    auto& nodes = cluster.get_nodes();
    submit_and_wait(cluster, *reference, 5);
    cluster.delete_run(5);
    cluster.run_for(5s);
    for (const NodeId node : {NodeId{2}, NodeId{3}}) {
      if (is_drained) {
        EXPECT_EQ(request_drain(cluster, node), "");
      } else {
        const auto path =
            nodes[0].retired_directories.emplace_back(fmt::format("/nodes/{}", node)) / "tombstones";
        nodes[0].disk.replace_file(path, nodes[node].disk.read_file(path));
      }
    }
    cluster.run_for(5s);
    restore_metadata(cluster, {}, {&nodes[2], &nodes[3]});
    EXPECT_THROW(open_run(cluster, 7), InputError) << is_drained;
  }
}

SIMULATION_TEST(UnlistedRunsTest, ANodeThatDiedBeforeTheLossOfTheMetadataStoreCanBeDrained) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.finish_run();
  cluster.forget_run(kRun);
  restore_metadata(cluster, {}, {&cluster.get_nodes()[2]}, 0s);
  EXPECT_EQ(request_drain(cluster, NodeId{2}), "");
  EXPECT_THAT(request_drain(cluster, NodeId{3}), HasSubstr("no node 3"));
}

/// Restarts the cluster without node 2, and without the node IDs that 6e5e9a0 did not store.
void upgrade_without_last_node(TestCluster& cluster) {
  remove_tombstone_files(cluster);
  const auto metadata = edit_metadata(cluster, [](wire::ClusterState& state) { state.clear_known_nodes(); });
  restore_metadata(cluster, metadata, {&cluster.get_nodes()[2]}, 0s);
}

SIMULATION_TEST(UnlistedRunsTest, ANodeThatOnlyALayoutNamesCanBeDrained) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.finish_run();
  upgrade_without_last_node(cluster);
  EXPECT_EQ(request_drain(cluster, NodeId{2}), "");
  EXPECT_THAT(request_drain(cluster, NodeId{3}), HasSubstr("no node 3"));
}

SIMULATION_TEST(UnlistedRunsTest, AnIdleNodeThatDiedBeforeTheUpgradeCanBeDrained) {
  TestCluster cluster({3, 3, 1});
  cluster.run_for(5s);
  upgrade_without_last_node(cluster);
  // Nothing tells this ID from a mistyped one.
  EXPECT_THAT(request_drain(cluster, NodeId{2}), HasSubstr("add --lost"));
  EXPECT_EQ(cluster.drain_lost_node(NodeId{2}), "");
  EXPECT_THAT(read_cluster_state(cluster).draining_nodes(), ElementsAre(2));
}

SIMULATION_TEST(UnlistedRunsTest, NoNodeIsDrainedWhileARunIsUnlisted) {
  TestCluster cluster({4, 4, 1});
  cluster.start_run();
  cluster.finish_run();
  cluster.forget_run(kRun);
  block_listing(cluster, kRun);
  restore_metadata(cluster, {});
  request_drain(cluster, NodeId{0});
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_node_status(NodeId{0}).state, NodeState::kDraining);
  cluster.get_system().is_metadata_call_lost = nullptr;
  cluster.run_until("the node is drained",
                    [&] { return cluster.get_node_status(NodeId{0}).state == NodeState::kDrained; });
  cluster.stop_server(cluster.get_nodes()[0]);
  cluster.check_disks(kRun, 2);
}

}  // namespace
}  // namespace throng
