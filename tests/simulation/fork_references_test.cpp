// A node keeps the records that a fork shares, whatever the metadata store lists and whichever nodes are
// silent.

#include "protocol/node/store/lifecycle_file.h"
#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

bool has_durable_reference(Server& node) {
  return LifecycleFile(node.disk, {fmt::format("/nodes/{}", node.id)}).get_referenced_forks().contains(kFork);
}

bool has_parent_states(Server& node) {
  return std::ranges::any_of(node.disk.list_directory(fmt::format("/nodes/{}/runs/{:016x}", node.id, kRun)),
                             [](const std::string& name) { return name.starts_with("state-"); });
}

/// A cluster with a finished run, and the reference run of a fork at tick 100.
struct ParentCluster : TestCluster {
  explicit ParentCluster(const ClusterShape& shape) : TestCluster(shape) {
    start_run();
    finish_run();
  }

  void submit_fork() {
    submit_run(*fork, fork->make_fork_request(kFork, options, kRun, 100));
    ASSERT_TRUE(run_until_answered(kFork));
  }

  const std::unique_ptr<ReferenceRun> fork = make_closure_run(reference, 100);
};

SIMULATION_TEST(ForkReferencesTest, AForkIsAcknowledgedOnlyAfterEveryWorkingNodeHasItsReference) {
  for (size_t index = 0; index < 5; ++index) {
    ParentCluster cluster({5, 5, 1});
    cluster.get_nodes()[index].process->disk_hang_end = cluster.get_time() + 2800ms;
    cluster.submit_fork();
    for (Server& node : cluster.get_nodes()) EXPECT_TRUE(has_durable_reference(node)) << index << node.id;
  }
}

SIMULATION_TEST(ForkReferencesTest, ACopyWithoutAReferenceDoesNotCountForTheFork) {
  ParentCluster cluster({4, 4, 1});
  Server& full_node = *std::ranges::find_if(cluster.get_nodes(), has_parent_states);
  full_node.disk.is_full = true;
  cluster.run_for(2s);
  cluster.submit_fork();
  cluster.run_until_finished(kFork);
  cluster.run_until_replicated();
  ASSERT_FALSE(has_durable_reference(full_node));
  full_node.disk.files.clear();
  cluster.check_disks(kFork, 2);
}

SIMULATION_TEST(ForkReferencesTest, ANodeWhoseDiskCannotBeReadDelaysNoFork) {
  ParentCluster cluster({4, 4, 1});
  SimulatedDisk& disk = cluster.get_nodes()[0].disk;
  disk.has_read_errors = true;
  disk.write_error = std::errc::io_error;
  cluster.has_damaged_disks = true;
  cluster.run_for(5s);
  const Time start_time = cluster.get_time();
  cluster.submit_fork();
  EXPECT_LT(cluster.get_time() - start_time, 2s);
  cluster.run_until_finished(kFork);
}

SIMULATION_TEST(ForkReferencesTest, ARunningNodeReplacesADamagedReference) {
  OrphanCluster cluster;
  Server& node = cluster.get_nodes()[0];
  node.disk.files.at("/nodes/0/tombstones").bytes.back() ^= 1;
  ASSERT_FALSE(has_durable_reference(node));
  cluster.run_for(1500ms);
  EXPECT_TRUE(has_durable_reference(node));
}

SIMULATION_TEST(ForkReferencesTest, ANodeThatReturnsGetsTheReferenceBeforeItRemovesTheParent) {
  ParentCluster cluster({2, 2, 1});
  Server& absent_node = cluster.get_nodes()[0];
  cluster.add_node("new-0");
  cluster.stop_server(absent_node);
  cluster.submit_fork();
  cluster.delete_run(kRun);
  restore_metadata(cluster, std::map(cluster.get_system().metadata));
  EXPECT_TRUE(has_durable_reference(absent_node));
  EXPECT_TRUE(has_parent_states(absent_node));
}

SIMULATION_TEST(ForkReferencesTest, SharedRecordsStayWhileTheManifestHoldersAreSilent) {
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
      if (!were_holders_seen) {
        EXPECT_THROW(open_run(cluster, kFork), UnavailableError);
        EXPECT_THAT(cluster.recover_runs().warnings,
                    testing::Contains(HasSubstr("no reachable node has its manifest")));
      }
      cluster.run_for(10s);

      for (Server* const node : holders) cluster.start_server(*node);
      cluster.run_for(5s);
      cluster.check_disks(kFork, 2);
      cluster.recover_runs();
      EXPECT_TRUE(cluster.find_run_status(kFork));
    }
  }
}

SIMULATION_TEST(ForkReferencesTest, AParentThatIsDeletedWhileItsForkIsUnlistedKeepsTheSharedRecords) {
  ParentCluster cluster({6, 6, 1});
  const auto metadata = cluster.get_system().metadata;
  cluster.submit_fork();
  cluster.finish_run(kFork);
  cluster.forget_run(kFork);
  const std::vector<Server*> holders = list_manifest_holders(cluster, kFork);
  restore_metadata(cluster, metadata, holders);
  EXPECT_EQ(cluster.delete_run(kRun), "");
  cluster.run_for(10s);
  for (Server* const node : holders) cluster.start_server(*node);
  cluster.check_disks(kFork, 2);
}

SIMULATION_TEST(ForkReferencesTest, SilentNodesDelayNoRemovalAndNoDrain) {
  for (const bool is_rolled_back : {false, true}) {
    ParentCluster cluster({5, 5, 1});
    auto& nodes = cluster.get_nodes();
    cluster.forget_run(kRun);
    auto metadata = cluster.get_system().metadata;
    if (!is_rolled_back) metadata.clear();
    restore_metadata(cluster, metadata, {&nodes[3], &nodes[4]});
    cluster.recover_runs();
    EXPECT_EQ(cluster.delete_run(kRun), "");
    cluster.run_for(1s);
    EXPECT_FALSE(cluster.has_files(kRun));
    EXPECT_THAT(cluster.get_status().removal_blockers, IsEmpty());
    EXPECT_EQ(request_drain(cluster, NodeId{0}), "");
    wait_until_drained(cluster, NodeId{0});
  }
}

SIMULATION_TEST(ForkReferencesTest, ANodeWithTicksOfAnUnlistedForkIsNotDrained) {
  TestCluster cluster({6, 6, 1});
  cluster.options.retained_tick_count = 25;
  cluster.options.ticks_per_second = 10;
  cluster.start_run(21);
  const auto metadata = cluster.get_system().metadata;
  RunDefinition definition = cluster.reference.get_definition();
  definition.last_tick = 22;
  const ReferenceRun fork(cluster.reference.get_world(), definition);
  cluster.submit_run(fork, fork.make_fork_request(kFork, cluster.options, kRun, 20));
  cluster.finish_run(kFork);
  cluster.finish_run();
  for (const RunId run : {kRun, kFork}) cluster.forget_run(run);
  const std::vector<Server*> holders = list_manifest_holders(cluster, kFork);
  restore_metadata(cluster, metadata, holders);
  const NodeId node = std::ranges::find_if(cluster.get_nodes(), [](const Server& server) {
                        return server.process != nullptr;
                      })->id;
  request_drain(cluster, node);
  cluster.run_for(60s);
  EXPECT_NE(find_node_state(cluster, node), NodeState::kDrained);
  for (Server* const holder : holders) cluster.start_server(*holder);
  cluster.check_disks(kFork, 2);
}

SIMULATION_TEST(ForkReferencesTest, DeletingARunWhoseManifestHoldersStayDownLetsRemovalsContinue) {
  OrphanCluster cluster;
  restore_metadata(cluster, {}, list_manifest_holders(cluster, kFork));
  cluster.recover_runs();
  EXPECT_THAT(cluster.get_status().removal_blockers, ElementsAre(HasSubstr("or delete it")));
  EXPECT_EQ(cluster.delete_run(kFork), "");
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_status().unlisted_run_count, 0);
  EXPECT_THAT(cluster.get_status().removal_blockers, IsEmpty());
  EXPECT_FALSE(cluster.has_files(kRun));
}

SIMULATION_TEST(ForkReferencesTest, DeletingARunWhoseManifestsAreLostLetsRemovalsContinue) {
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

SIMULATION_TEST(ForkReferencesTest, RepairUsesNodesThatRemovedTheParentBeforeTheyKnewItsFork) {
  TestCluster cluster({4, 4, 1});
  auto& nodes = cluster.get_nodes();
  const std::vector<Server*> holders = {&nodes[0], &nodes[1]};
  const std::vector<Server*> others = {&nodes[2], &nodes[3]};
  cluster.options.initial_node_count = 0;
  cluster.run_for(2s);
  for (Server* const node : others) cluster.stop_server(*node);
  cluster.start_run();
  cluster.finish_run();
  restore_metadata(cluster, std::map(cluster.get_system().metadata), others);
  const auto metadata = cluster.get_system().metadata;
  const auto fork = make_closure_run(cluster.reference, 100);
  cluster.submit_run(*fork, fork->make_fork_request(kFork, cluster.options, kRun, 100));
  cluster.finish_run(kFork);
  for (const RunId run : {kRun, kFork}) cluster.forget_run(run);
  restore_metadata(cluster, metadata, holders);
  EXPECT_EQ(cluster.delete_run(kRun), "");
  cluster.run_for(5s);

  for (Server* const node : holders) cluster.start_server(*node);
  cluster.run_for(5s);
  cluster.recover_runs();
  cluster.stop_server(nodes[0]);
  cluster.run_for(5s);
  cluster.run_until_replicated();
  cluster.check_disks(kFork, 2);
}

}  // namespace
}  // namespace throng
