// Records that a fork may share stay while the metadata store may have lost that fork.

#include <gtest/gtest-spi.h>

#include "model/model.h"
#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

size_t count_parent_files(TestCluster& cluster) {
  size_t count = 0;
  for (Server& node : cluster.get_nodes())
    count += node.disk.list_directory(fmt::format("/nodes/{}/runs/{:016x}", node.id, kRun)).size();
  return count;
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
    for (const RunId run : {kFork, kRun}) EXPECT_EQ(cluster.delete_run(run), "");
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
  EXPECT_EQ(cluster.delete_run(kRun), "");
  cluster.run_for(10s);
  EXPECT_GE(count_parent_files(cluster), file_count);
  EXPECT_THAT(cluster.recover_runs().warnings, IsEmpty());
  cluster.delete_run(kFork);
  cluster.run_until("the records are removed", [&] { return !cluster.has_files(kRun); });
}

SIMULATION_TEST(UnlistedRunsTest, SharedRecordsOfAnEarlierReleaseStayForASecondFork) {
  OrphanCluster cluster;
  // The disks are the same if all nodes with files of a second fork are down.
  remove_announcements(cluster);
  const size_t file_count = count_parent_files(cluster);
  restore_metadata(cluster, {});
  EXPECT_THAT(cluster.recover_runs().added_runs, ElementsAre(kFork));
  cluster.delete_run(kFork);
  cluster.run_for(10s);
  restore_metadata(cluster, {});
  EXPECT_THAT(request_drain(cluster, NodeId{0}), HasSubstr("kept for a fork"));
  EXPECT_THAT(cluster.recover_runs().warnings, ElementsAre(HasSubstr("kept for a fork")));
  cluster.run_for(10s);
  EXPECT_EQ(count_parent_files(cluster), file_count);
  EXPECT_THAT(cluster.get_status().removal_blockers, ElementsAre(HasSubstr("delete that run again")));

  EXPECT_EQ(cluster.delete_run(kRun), "");
  cluster.run_until("the records are removed", [&] { return !cluster.has_files(kRun); });
  EXPECT_EQ(request_drain(cluster, NodeId{0}), "");
}

SIMULATION_TEST(UnlistedRunsTest, NoRecordsAreRemovedUntilARecoveryIsComplete) {
  for (const bool is_rolled_back : {false, true}) {
    TestCluster cluster({4, 4, 1});
    auto& nodes = cluster.get_nodes();
    cluster.start_run();
    cluster.finish_run();
    cluster.forget_run(kRun);
    auto metadata = cluster.get_system().metadata;
    if (!is_rolled_back) metadata.clear();
    // Nodes 2 and 3 may have stored a fork while the others were down.
    restore_metadata(cluster, metadata, {&nodes[2], &nodes[3]});
    cluster.recover_runs();
    EXPECT_EQ(cluster.delete_run(kRun), "");
    restore_metadata(cluster, std::map(cluster.get_system().metadata), {&nodes[2], &nodes[3]});
    EXPECT_TRUE(nodes[0].disk.has_path(fmt::format("/nodes/0/runs/{:016x}", kRun))) << is_rolled_back;
    EXPECT_THAT(request_drain(cluster, NodeId{0}), HasSubstr("nodes 2, 3 have been down"));
    EXPECT_THAT(cluster.get_status().removal_blockers, ElementsAre(HasSubstr("nodes 2, 3 have been down")));
    for (Server& node : nodes) cluster.start_server(node);
    cluster.run_until("the records are removed", [&] { return !cluster.has_files(kRun); });
    EXPECT_THAT(cluster.get_status().removal_blockers, IsEmpty());
  }
}

SIMULATION_TEST(UnlistedRunsTest, ThinnedRecordsPreventADrainWhileAForkMayBeMissing) {
  for (const Tick retained_tick_count : {0, 25}) {
    TestCluster cluster({5, 5, 1});
    auto& nodes = cluster.get_nodes();
    cluster.options.retained_tick_count = retained_tick_count;
    cluster.start_run();
    cluster.run_until_finished(kRun);
    cluster.run_until_replicated();
    cluster.forget_run(kRun);
    // Nodes 3 and 4 may have stored a fork, for which the others have spared thinned ticks.
    restore_metadata(cluster, std::map(cluster.get_system().metadata), {&nodes[3], &nodes[4]});
    cluster.recover_runs();
    if (retained_tick_count > 0) {
      EXPECT_THAT(request_drain(cluster, NodeId{0}), HasSubstr("nodes 3, 4 have been down"));
      cluster.start_server(nodes[3]);
      cluster.run_for(5s);
    }
    EXPECT_EQ(request_drain(cluster, NodeId{0}), "");
  }
}

SIMULATION_TEST(UnlistedRunsTest, ADrainInProgressWaitsWhileRecordsAreKeptForAFork) {
  OrphanCluster cluster;
  remove_announcements(cluster);
  auto metadata = cluster.metadata_before_fork;
  auto state = parse_message<wire::ClusterState>(view_as_bytes(metadata.at("state")));
  state.add_draining_nodes(0);
  metadata["state"] = state.SerializeAsString();
  // The disks are the same if all nodes with files of the fork are down.
  for (Server& node : cluster.get_nodes())
    node.disk.remove_path(fmt::format("/nodes/{}/runs/{:016x}", node.id, kFork));
  restore_metadata(cluster, metadata);
  EXPECT_THAT(cluster.recover_runs().warnings, ElementsAre(HasSubstr("kept for a fork")));
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_node_status(NodeId{0}).state, NodeState::kDraining);

  EXPECT_EQ(cluster.delete_run(kRun), "");
  cluster.run_until("the node is drained",
                    [&] { return cluster.get_node_status(NodeId{0}).state == NodeState::kDrained; });
}

SIMULATION_TEST(KnownIssueTest, DeletingARecoveredRunOfAnEarlierReleaseSparesAnUnreachableFork) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.finish_run();
  cluster.forget_run(kRun);
  // As 6e5e9a0 left these nodes, if a fork has files only on others.
  remove_tombstone_files(cluster);
  restore_metadata(cluster, {});
  cluster.recover_runs();
  cluster.delete_run(kRun);
  cluster.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.has_files(kRun)), "has_files");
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
  request_cancellation(cluster, kFork);
  cluster.finish_run();
  for (const RunId run : {kRun, kFork}) cluster.forget_run(run);
  // As if all nodes that know the fork were down.
  remove_tombstone_files(cluster);
  for (Server& node : cluster.get_nodes())
    node.disk.remove_path(fmt::format("/nodes/{}/runs/{:016x}", node.id, kFork));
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

SIMULATION_TEST(KnownIssueTest, DeletingARunWhoseManifestHoldersStayDownLetsRemovalsContinue) {
  OrphanCluster cluster;
  restore_metadata(cluster, {}, list_manifest_holders(cluster, kFork));
  cluster.recover_runs();
  EXPECT_THAT(cluster.get_status().removal_blockers,
              ElementsAre(HasSubstr("start them"), HasSubstr("or delete it")));
  EXPECT_EQ(cluster.delete_run(kFork), "");
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_status().unlisted_run_count, 0);
  EXPECT_THAT(cluster.get_status().removal_blockers, ElementsAre(HasSubstr("start them")));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(cluster.has_files(kRun)), "has_files");
}

SIMULATION_TEST(UnlistedRunsTest, DeletingARunWhoseManifestsAreLostLetsRemovalsContinue) {
  OrphanCluster cluster;
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  for (Server* const node : list_manifest_holders(cluster, kFork))
    node->disk.remove_path(fmt::format("/nodes/{}", node->id));
  restore_metadata(cluster, {});
  cluster.recover_runs();
  ASSERT_TRUE(cluster.has_files(kRun));
  EXPECT_EQ(cluster.delete_run(kFork), "");
  cluster.run_until("the records are removed",
                    [&] { return !cluster.has_files(kRun) && !cluster.has_files(kFork); });
  EXPECT_EQ(cluster.get_status().unlisted_run_count, 0);
}

}  // namespace
}  // namespace throng
