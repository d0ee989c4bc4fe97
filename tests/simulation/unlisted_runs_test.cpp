// What the nodes know and the metadata store has lost, while some nodes are silent.

#include <gtest/gtest-spi.h>

#include "model/model.h"
#include "protocol/common/messenger.h"
#include "simulation/run_list_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr RunId kRun = TestCluster::kRun;
constexpr RunId kFork = 2;

std::vector<Server*> list_manifest_holders(TestCluster& cluster, RunId run) {
  std::vector<Server*> holders;
  for (Server& node : cluster.get_nodes()) {
    if (node.disk.has_path(fmt::format("/nodes/{}/runs/{:016x}/manifest", node.id, run)))
      holders.push_back(&node);
  }
  return holders;
}

/// Restarts the cluster with `metadata`, and without `absent_nodes`.
void restore_metadata(TestCluster& cluster, const std::map<std::string, std::string>& metadata,
                      const std::vector<Server*>& absent_nodes = {}, Duration duration = 10s) {
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  cluster.run_for(2s);
  cluster.restore_metadata(metadata);
  visit_servers(cluster, [&](Server& server) {
    if (std::ranges::count(absent_nodes, &server) == 0) cluster.start_server(server);
  });
  cluster.run_for(duration);
  cluster.run_until("a coordinator leads", [&] { return cluster.get_status().is_leader; });
}

size_t count_parent_files(TestCluster& cluster) {
  size_t count = 0;
  for (Server& node : cluster.get_nodes())
    count += node.disk.list_directory(fmt::format("/nodes/{}/runs/{:016x}", node.id, kRun)).size();
  return count;
}

std::string request_drain(TestCluster& cluster, NodeId node) {
  return cluster.call_leader(
      [node](Coordinator& leader, const Callback<>& callback) { leader.set_draining(node, true, callback); });
}

/// Submits `request` once, and throws the refusal. The run must never be listed meanwhile.
void submit_refused_request(TestCluster& cluster, const RunRequest& request) {
  const auto answer = std::make_shared<std::exception_ptr>();
  cluster.find_leader()->get_coordinator().submit_run(
      request, [answer](const std::exception_ptr& error, RunId) { *answer = error; });
  cluster.run_until("the leader refuses", [&] { return *answer != nullptr; });
  const auto state =
      parse_message<wire::ClusterState>(view_as_bytes(cluster.get_system().metadata.at("state")));
  for (const wire::RunEntry& entry : state.runs()) EXPECT_NE(entry.lineage(0), request.run);
  std::rethrow_exception(*answer);
}

/// Six nodes with a fork whose parent is deleted.
struct OrphanCluster : TestCluster {
  OrphanCluster() : TestCluster({6, 6, 1}) {
    start_run();
    finish_run();
    metadata_before_fork = get_system().metadata;
    submit_run(*fork, fork->make_fork_request(kFork, options, kRun, 100));
    finish_run(kFork);
    delete_run(kRun);
    forget_run(kFork);
  }

  const std::unique_ptr<ReferenceRun> fork = make_closure_run(reference, 100);
  std::map<std::string, std::string> metadata_before_fork;
};

SIMULATION_TEST(UnlistedRunsTest, ARepeatedForkOfADeletedParentIsUnavailableUntilTheRecovery) {
  OrphanCluster cluster;
  const RunRequest request = cluster.fork->make_fork_request(kFork, cluster.options, kRun, 100);
  // The older store lists the parent, which the nodes' tombstones then delete.
  for (const auto& metadata : {{}, cluster.metadata_before_fork}) {
    for (const Duration duration : {0s, 10s}) {
      restore_metadata(cluster, metadata, {}, duration);
      EXPECT_THROW(submit_refused_request(cluster, request), UnavailableError);
    }
  }
}

SIMULATION_TEST(UnlistedRunsTest, ARepeatedSubmissionDoesNotListADeletedRun) {
  OrphanCluster cluster;
  for (const Duration duration : {0s, 10s}) {
    restore_metadata(cluster, {}, {}, duration);
    EXPECT_THROW(submit_refused_request(cluster, cluster.reference.make_request(kRun, cluster.options)),
                 InputError);
  }
}

SIMULATION_TEST(UnlistedRunsTest, SharedRecordsStayWhileTheManifestHoldersAreSilent) {
  for (const bool is_rolled_back : {false, true}) {
    for (const bool were_holders_seen : {false, true}) {
      OrphanCluster cluster;
      const std::vector<Server*> holders = list_manifest_holders(cluster, kFork);
      ASSERT_EQ(holders.size(), 3);
      if (!is_rolled_back) cluster.metadata_before_fork.clear();
      restore_metadata(cluster, cluster.metadata_before_fork,
                       were_holders_seen ? std::vector<Server*>() : holders);
      for (Server* const node : holders) cluster.stop_server(*node);
      cluster.run_for(10s);
      EXPECT_THROW(open_run(cluster, kFork), UnavailableError);
      const RunRecovery early_recovery = cluster.recover_runs();
      EXPECT_THAT(early_recovery.added_runs, IsEmpty());
      EXPECT_THAT(early_recovery.warnings,
                  testing::Contains(HasSubstr("no reachable node has its manifest")));
      cluster.run_for(10s);

      for (Server* const node : holders) cluster.start_server(*node);
      cluster.run_for(5s);
      cluster.check_disks(kFork, 2);
      EXPECT_THAT(cluster.recover_runs().added_runs, ElementsAre(kFork));
    }
  }
}

/// Stops the cluster, and returns the holders of the fork's manifest.
std::vector<Server*> remove_announcements(OrphanCluster& cluster) {
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  // As 6e5e9a0 stored it, without announcements. Only the manifest holders have files of the fork.
  wire::Tombstones tombstones;
  tombstones.add_runs(kRun);
  Bytes bytes;
  append_value(bytes, compute_checksum(serialize_message(tombstones)));
  append_bytes(bytes, serialize_message(tombstones));
  const std::vector<Server*> holders = list_manifest_holders(cluster, kFork);
  for (Server& node : cluster.get_nodes()) {
    node.disk.replace_file(fmt::format("/nodes/{}/tombstones", node.id), bytes);
    if (std::ranges::count(holders, &node) == 0)
      node.disk.remove_path(fmt::format("/nodes/{}/runs/{:016x}", node.id, kFork));
  }
  return holders;
}

SIMULATION_TEST(UnlistedRunsTest, SharedRecordsOfAnEarlierReleaseStayWhileTheNodesReturnInStages) {
  for (const bool is_rolled_back : {false, true}) {
    OrphanCluster cluster;
    cluster.add_node("new-0");
    cluster.run_for(1s);
    const std::vector<Server*> holders = remove_announcements(cluster);
    // Only the last node starts at first, and it has just the tombstone.
    Server& last_node = cluster.get_nodes().back();
    for (const RunId run : {kRun, kFork})
      last_node.disk.remove_path(fmt::format("/nodes/{}/runs/{:016x}", last_node.id, run));
    std::vector<Server*> absent_nodes;
    for (Server& node : cluster.get_nodes()) absent_nodes.push_back(&node);
    absent_nodes.pop_back();
    const size_t file_count = count_parent_files(cluster);
    if (!is_rolled_back) cluster.metadata_before_fork.clear();
    restore_metadata(cluster, cluster.metadata_before_fork, absent_nodes);
    cluster.recover_runs();
    for (Server* const node : absent_nodes) {
      if (std::ranges::count(holders, node) == 0) cluster.start_server(*node);
    }
    cluster.run_for(10s);
    EXPECT_EQ(count_parent_files(cluster), file_count) << is_rolled_back;
    EXPECT_THAT(cluster.get_status().runs, IsEmpty());

    for (Server* const node : holders) cluster.start_server(*node);
    cluster.run_for(5s);
    EXPECT_THAT(cluster.recover_runs().added_runs, ElementsAre(kFork));
    cluster.delete_run(kFork);
    cluster.run_until("the records are removed", [&] { return !cluster.has_files(kRun); });
  }
}

SIMULATION_TEST(UnlistedRunsTest, SharedRecordsOfAnEarlierReleaseStayAfterTheRestoreOfAnOlderMetadataStore) {
  OrphanCluster cluster;
  const std::vector<Server*> holders = remove_announcements(cluster);
  const size_t file_count = count_parent_files(cluster);
  restore_metadata(cluster, cluster.metadata_before_fork, holders);
  EXPECT_THAT(cluster.recover_runs().warnings, testing::Contains(HasSubstr("kept for a fork")));
  cluster.run_for(5s);
  EXPECT_EQ(count_parent_files(cluster), file_count);
}

SIMULATION_TEST(UnlistedRunsTest, SharedRecordsOfAnEarlierReleaseStayUntilTheirForkIsRecovered) {
  OrphanCluster cluster;
  const std::vector<Server*> holders = remove_announcements(cluster);
  const size_t file_count = count_parent_files(cluster);
  for (int round = 0; round < 2; ++round) {
    restore_metadata(cluster, {}, holders);
    submit_and_wait(cluster, cluster.reference, 5);
    cluster.forget_run(5);
    EXPECT_THAT(cluster.recover_runs().warnings, testing::Contains(HasSubstr("kept for a fork")));
    cluster.run_for(5s);
    ASSERT_EQ(count_parent_files(cluster), file_count);
  }
  for (Server* const node : holders) cluster.start_server(*node);
  cluster.run_for(5s);
  EXPECT_THAT(cluster.recover_runs().added_runs, ElementsAre(kFork));
  cluster.delete_run(kFork);
  cluster.run_until("the records are removed", [&] { return !cluster.has_files(kRun); });
}

SIMULATION_TEST(UnlistedRunsTest, RecordsThatAnEarlierReleaseSparedForAForkAreNotThinned) {
  TestCluster cluster({3, 3, 1});
  cluster.options.retained_tick_count = 25;
  cluster.options.ticks_per_second = 5;
  cluster.start_run();
  cluster.run_until_committed(kRun, 21);
  const auto fork = make_closure_run(cluster.reference, 20);
  RunOptions options;
  options.ticks_per_second = 0.1;
  cluster.submit_run(*fork, fork->make_fork_request(kFork, options, kRun, 20));
  cluster.run_for(2s);
  cluster.call_leader(
      [](Coordinator& leader, const Callback<>& callback) { leader.cancel_run(kFork, callback); });
  cluster.finish_run();
  for (const RunId run : {kRun, kFork}) cluster.forget_run(run);
  // As if all nodes that know the fork were down.
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  for (Server& node : cluster.get_nodes()) {
    node.disk.remove_path(fmt::format("/nodes/{}/tombstones", node.id));
    node.disk.remove_path(fmt::format("/nodes/{}/runs/{:016x}", node.id, kFork));
  }
  const size_t file_count = count_parent_files(cluster);
  auto metadata = cluster.get_system().metadata;
  auto state = parse_message<wire::ClusterState>(view_as_bytes(metadata.at("state")));
  state.mutable_runs()->RemoveLast();
  for (const uint32_t model_version : {kModelVersion - 1, kModelVersion}) {
    state.mutable_runs(0)->set_model_version(model_version);
    metadata["state"] = state.SerializeAsString();
    restore_metadata(cluster, metadata);
    EXPECT_EQ(count_parent_files(cluster) < file_count, model_version == kModelVersion);
  }
}

SIMULATION_TEST(UnlistedRunsTest, DeletingARunWhoseManifestsAreLostLetsRemovalsContinue) {
  OrphanCluster cluster;
  restore_metadata(cluster, {}, list_manifest_holders(cluster, kFork));
  cluster.recover_runs();
  ASSERT_TRUE(cluster.has_files(kRun));
  EXPECT_EQ(cluster.delete_run(kFork), "");
  cluster.run_until("the records are removed",
                    [&] { return !cluster.has_files(kRun) && !cluster.has_files(kFork); });
  EXPECT_EQ(cluster.get_status().unlisted_run_count, 0);
}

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
  EXPECT_THROW(open_run(cluster, kRun), UnavailableError);
}

SIMULATION_TEST(KnownIssueTest, NoRunIsUnknownWhileAllNodesThatKnowItAreDown) {
  TestCluster cluster({3, 3, 1});
  elect_leader_of_empty_node(cluster);
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(open_run(cluster, kRun), UnavailableError), "has no run");
}

SIMULATION_TEST(UnlistedRunsTest, NoRunIsUnknownUntilTheNodesThatOthersRememberReturn) {
  TestCluster cluster({4, 4, 1});
  const auto reference = make_short_run(0);
  auto& nodes = cluster.get_nodes();
  submit_and_wait(cluster, *reference, 5);
  cluster.delete_run(5);
  cluster.run_for(5s);
  for (const size_t index : {0, 1}) cluster.stop_server(nodes[index]);
  submit_and_wait(cluster, *reference, 6);
  cluster.forget_run(6);
  restore_metadata(cluster, {}, {&nodes[2], &nodes[3]});
  EXPECT_THROW(open_run(cluster, 5), InputError);
  EXPECT_THROW(open_run(cluster, 6), UnavailableError);
  for (const NodeId node : {NodeId{2}, NodeId{3}})
    EXPECT_THAT(request_drain(cluster, node), HasSubstr("nodes 2, 3 have been down"));
  EXPECT_THAT(cluster.recover_runs().warnings, ElementsAre(HasSubstr("nodes 2, 3 have been down")));
  for (const size_t index : {2, 3}) cluster.start_server(nodes[index]);
  cluster.run_for(5s);
  EXPECT_THROW(open_run(cluster, 7), InputError);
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

SIMULATION_TEST(UnlistedRunsTest, ANodeThatOnlyALayoutNamesCanBeDrained) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.finish_run();
  // As an earlier release left the cluster.
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  for (Server& node : cluster.get_nodes())
    node.disk.remove_path(fmt::format("/nodes/{}/tombstones", node.id));
  auto metadata = cluster.get_system().metadata;
  auto state = parse_message<wire::ClusterState>(view_as_bytes(metadata.at("state")));
  state.clear_known_nodes();
  metadata["state"] = state.SerializeAsString();
  restore_metadata(cluster, metadata, {&cluster.get_nodes()[2]}, 0s);
  EXPECT_EQ(request_drain(cluster, NodeId{2}), "");
  EXPECT_THAT(request_drain(cluster, NodeId{3}), HasSubstr("no node 3"));
}

SIMULATION_TEST(UnlistedRunsTest, NoNodeIsDrainedWhileARunIsUnlisted) {
  TestCluster cluster({4, 4, 1});
  cluster.start_run();
  cluster.finish_run();
  cluster.forget_run(kRun);
  restore_metadata(cluster, {});
  cluster.call_leader([](Coordinator& leader, const Callback<>& callback) {
    leader.set_draining(NodeId{0}, true, callback);
  });
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_node_status(NodeId{0}).state, NodeState::kDraining);
  cluster.recover_runs();
  cluster.run_until("the node is drained",
                    [&] { return cluster.get_node_status(NodeId{0}).state == NodeState::kDrained; });
  cluster.stop_server(cluster.get_nodes()[0]);
  cluster.check_disks(kRun, 2);
}

SIMULATION_TEST(UnlistedRunsTest, ADeletedIdIsRefusedAlthoughItsManifestHoldersAreNew) {
  for (const bool is_recovered : {false, true}) {
    TestCluster cluster({3, 3, 1});
    const auto reference = make_short_run(0);
    submit_and_wait(cluster, *reference, kRun);
    cluster.finish_run();
    cluster.delete_run(kRun);
    cluster.run_until("the records are removed", [&] { return !cluster.has_files(kRun); });
    for (const char* host : {"new-0", "new-1", "new-2"}) cluster.add_node(host);
    restore_metadata(cluster, {});
    if (is_recovered) cluster.recover_runs();
    for (const NodeId node : {NodeId{0}, NodeId{1}, NodeId{2}}) {
      if (is_recovered) cluster.stop_server(cluster.get_nodes()[node]);
      cluster.call_leader([node](Coordinator& leader, const Callback<>& callback) {
        leader.set_draining(node, true, callback);
      });
    }
    TestCluster::upload_world(*cluster.find_leader(), *reference);
    EXPECT_THAT(cluster.submit_request(reference->make_request(kRun, cluster.options)),
                HasSubstr("was deleted"));
  }
}

SIMULATION_TEST(UnlistedRunsTest, ACancellationSurvivesTheRestoreOfAnOlderMetadataStore) {
  TestCluster cluster({4, 4, 1});
  cluster.options.ticks_per_second = 5;
  cluster.start_run();
  const auto metadata = cluster.get_system().metadata;
  cluster.run_until_committed(kRun, 50);
  cluster.call_leader(
      [](Coordinator& leader, const Callback<>& callback) { leader.cancel_run(kRun, callback); });
  restore_metadata(cluster, metadata);
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kCancelled);
  EXPECT_GE(cluster.find_run_status(kRun)->committed_tick_count, 50);
}

SIMULATION_TEST(UnlistedRunsTest, ACancellationSurvivesWhileItsManifestHoldersAreDown) {
  TestCluster cluster({6, 6, 1});
  cluster.options.ticks_per_second = 5;
  cluster.start_run();
  const auto metadata = cluster.get_system().metadata;
  cluster.run_until_committed(kRun, 50);
  cluster.call_leader(
      [](Coordinator& leader, const Callback<>& callback) { leader.cancel_run(kRun, callback); });
  cluster.forget_run(kRun);
  restore_metadata(cluster, metadata, list_manifest_holders(cluster, kRun));
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kCancelled);
}

SIMULATION_TEST(UnlistedRunsTest, ACancellationKeepsItsTickCountWhileItsHistoryIsUnreachable) {
  TestCluster cluster({3, 3, 1});
  cluster.options.ticks_per_second = 5;
  cluster.start_run();
  const auto metadata = cluster.get_system().metadata;
  cluster.run_until_committed(kRun, 50);
  cluster.call_leader(
      [](Coordinator& leader, const Callback<>& callback) { leader.cancel_run(kRun, callback); });
  cluster.add_node("new-0");
  cluster.run_for(5s);
  const Tick tick_count = cluster.find_run_status(kRun)->committed_tick_count;
  cluster.forget_run(kRun);
  auto& nodes = cluster.get_nodes();
  restore_metadata(cluster, metadata, {&nodes[0], &nodes[1], &nodes[2]});
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kCancelled);
  EXPECT_EQ(cluster.find_run_status(kRun)->committed_tick_count, tick_count);
}

SIMULATION_TEST(UnlistedRunsTest, ACancelledRunOfARunDirectoryResumes) {
  TestCluster cluster({3, 3, 1});
  cluster.options.has_run_directory = true;
  cluster.options.ticks_per_second = 5;
  cluster.get_checker().add_run(kRun, cluster.reference);
  // Each `throng run` starts with an empty metadata store.
  for (int attempt = 0; attempt < 2; ++attempt) {
    restore_metadata(cluster, {});
    TestCluster::upload_world(*cluster.find_leader(), cluster.reference);
    EXPECT_EQ(cluster.submit_request(cluster.reference.make_request(kRun, cluster.options)), "");
    cluster.run_for(5s);
    EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kRunning) << attempt;
    cluster.call_leader(
        [](Coordinator& leader, const Callback<>& callback) { leader.cancel_run(kRun, callback); });
    cluster.run_for(1s);
  }
}

SIMULATION_TEST(UnlistedRunsTest, AParentIsUnlistedAlthoughItsForkIsListed) {
  TestCluster cluster({6, 6, 1});
  cluster.start_run();
  cluster.finish_run();
  const auto fork = make_closure_run(cluster.reference, 100);
  cluster.submit_run(*fork, fork->make_fork_request(kFork, cluster.options, kRun, 100));
  cluster.finish_run(kFork);
  for (const RunId run : {kRun, kFork}) cluster.forget_run(run);
  // As after a recovery during which the parent's manifest holders were down.
  auto metadata = cluster.get_system().metadata;
  auto state = parse_message<wire::ClusterState>(view_as_bytes(metadata.at("state")));
  state.mutable_runs()->DeleteSubrange(0, 1);
  metadata["state"] = state.SerializeAsString();
  for (const auto& absent_nodes : {list_manifest_holders(cluster, kRun), {}}) {
    restore_metadata(cluster, metadata, absent_nodes);
    EXPECT_EQ(cluster.get_status().unlisted_run_count, 1);
    EXPECT_THROW(open_run(cluster, kRun), UnavailableError);
  }
  EXPECT_THAT(cluster.recover_runs().added_runs, ElementsAre(kRun));
}

SIMULATION_TEST(UnlistedRunsTest, ARecoveredRunDoesNotAwaitTheMinimumNodeCountAgain) {
  TestCluster cluster({3, 3, 1});
  cluster.options.min_node_count = 3;
  cluster.options.ticks_per_second = 20;
  cluster.start_run();
  submit_and_wait(cluster, cluster.reference, kRun + 1);
  cluster.run_for(1s);
  ASSERT_EQ(cluster.find_run_status(kRun + 1)->state, RunState::kQueued);
  for (const RunId run : {kRun, kRun + 1}) cluster.forget_run(run);
  restore_metadata(cluster, {}, {&cluster.get_nodes().back()});
  cluster.recover_runs();
  cluster.run_for(300s);
  EXPECT_EQ(cluster.find_run_status(kRun + 1)->state, RunState::kFinished);
}

SIMULATION_TEST(UnlistedRunsTest, AStaleManifestDoesNotRestoreTheWaitForTheMinimumNodeCount) {
  for (const size_t stale_index : {0, 1, 2}) {
    for (const bool is_stale_holder_first : {false, true}) {
      TestCluster cluster({3, 3, 1});
      auto& nodes = cluster.get_nodes();
      cluster.options.min_node_count = 4;
      cluster.options.ticks_per_second = 0.1;
      const auto reference = make_short_run(0);
      // The last run stays queued behind the others.
      for (const RunId run : {5, 6, 7}) submit_and_wait(cluster, *reference, run);
      cluster.run_for(1s);
      cluster.stop_server(nodes[stale_index]);
      for (const char* host : {"new-0", "new-1"}) cluster.add_node(host);
      cluster.run_for(3s);
      ASSERT_EQ(cluster.find_run_status(7)->state, RunState::kQueued);
      for (const RunId run : {5, 6, 7}) cluster.forget_run(run);
      std::vector absent_nodes = {&nodes[3], &nodes[4], &nodes[(stale_index + 1) % 3],
                                  &nodes[(stale_index + 2) % 3]};
      if (!is_stale_holder_first) absent_nodes.resize(2);
      restore_metadata(cluster, {}, absent_nodes);
      cluster.recover_runs();
      for (const size_t index : {0, 1, 2}) cluster.start_server(nodes[index]);
      for (const RunId run : {5, 6}) cluster.delete_run(run);
      cluster.run_for(20s);
      EXPECT_GT(cluster.find_run_status(7)->committed_tick_count, 0) << stale_index << is_stale_holder_first;
    }
  }
}

SIMULATION_TEST(UnlistedRunsTest, ARecoveryAwaitsTheFirstRegistration) {
  TestCluster cluster({3, 3, 1});
  auto& nodes = cluster.get_nodes();
  restore_metadata(cluster, {}, {&nodes[0], &nodes[1], &nodes[2]});
  const auto answer = std::make_shared<std::optional<std::exception_ptr>>();
  cluster.find_leader()->get_coordinator().recover_runs(
      {}, [answer](const std::exception_ptr& error, const RunRecovery&) { *answer = error; });
  for (Server& node : nodes) cluster.start_server(node);
  cluster.run_until("the leader answers", [&] { return answer->has_value(); });
  EXPECT_TRUE(*answer == std::exception_ptr());
}

SIMULATION_TEST(UnlistedRunsTest, ARunThatIsResubmittedBeforeTheRecoveryKeepsItsPosition) {
  TestCluster cluster({3, 3, 1});
  const auto reference = make_short_run(0);
  for (const RunId run : {7, 5}) {
    submit_and_wait(cluster, *reference, run);
    cluster.forget_run(run);
  }
  restore_metadata(cluster, {});
  EXPECT_EQ(cluster.submit_request(reference->make_request(7, cluster.options)), "");
  cluster.recover_runs();
  EXPECT_EQ(cluster.get_status().runs.at(0).run, 7);
}

SIMULATION_TEST(UnlistedRunsTest, RecoveredRunsPrecedeLaterSubmissions) {
  TestCluster cluster({3, 3, 1});
  const auto reference = make_short_run(0);
  for (const RunId run : {7, 5}) {
    submit_and_wait(cluster, *reference, run);
    cluster.forget_run(run);
  }
  restore_metadata(cluster, {});
  submit_and_wait(cluster, *reference, 6);
  cluster.recover_runs();
  const auto has_id = [](RunId run) { return testing::Field(&RunStatus::run, run); };
  EXPECT_THAT(cluster.get_status().runs, ElementsAre(has_id(7), has_id(5), has_id(6)));
}

SIMULATION_TEST(UnlistedRunsTest, ARecoveryReplacesAnInferredDefinitionByTheStoredOne) {
  TestCluster cluster({3, 3, 1});
  const auto reference = make_short_run(0, 77);
  submit_and_wait(cluster, *reference, kRun);
  cluster.finish_run();
  cluster.forget_run(kRun);
  // As after a recovery during which the manifest holders were down.
  auto metadata = cluster.get_system().metadata;
  auto state = parse_message<wire::ClusterState>(view_as_bytes(metadata.at("state")));
  state.mutable_runs(0)->set_model_version(0);
  metadata["state"] = state.SerializeAsString();
  std::string& key_value = metadata.at(fmt::format("runs/{:016x}", kRun));
  auto spec = parse_message<wire::RunSpec>(view_as_bytes(key_value));
  spec.set_definition(
      serialize_run_definition({.world_hash = reference->get_definition().world_hash, .last_tick = 10}));
  key_value = spec.SerializeAsString();
  restore_metadata(cluster, metadata);

  cluster.recover_runs();
  RunDefinition definition;
  cluster.call_leader([&](Coordinator& leader, const Callback<>& callback) {
    leader.open_run(kRun, [&definition, callback](const std::exception_ptr& error, const RunView& view) {
      definition = view.definition;
      callback(error);
    });
  });
  EXPECT_EQ(definition, reference->get_definition());
}

}  // namespace
}  // namespace throng
