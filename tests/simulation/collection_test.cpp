// Earlier releases stored no references to forks, so their records stay until a collection.

#include "simulation/metadata_loss_fixture.h"
#include "simulation/simulator/earlier_release.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kCollectionHint = "`throng cluster collect`";

size_t count_parent_files(TestCluster& cluster) {
  size_t count = 0;
  for (Server& node : cluster.get_nodes())
    count += node.disk.list_directory(fmt::format("/nodes/{}/runs/{:016x}", node.id, kRun)).size();
  return count;
}

void remove_fork_directory(Server& node) {
  node.disk.remove_path(fmt::format("/nodes/{}/runs/{:016x}", node.id, kFork));
}

/// Stops the cluster as the second release would have left it, and returns the holders of the fork's
/// manifest. Only they have files of the fork.
std::vector<Server*> convert_to_second_release(OrphanCluster& cluster) {
  convert_to_earlier_release(cluster, EarlierRelease::kSecond);
  const std::vector<Server*> holders = list_manifest_holders(cluster, kFork);
  for (Server& node : cluster.get_nodes()) {
    if (std::ranges::count(holders, &node) == 0) remove_fork_directory(node);
  }
  return holders;
}

void expect_only_fork_listed(TestCluster& cluster) {
  EXPECT_THAT(cluster.get_status().runs, ElementsAre(testing::Field(&RunStatus::run, kFork)));
}

void collect_and_await_removal(TestCluster& cluster) {
  EXPECT_EQ(cluster.collect_records(), "");
  cluster.run_until("the records are removed", [&] { return !cluster.has_files(kRun); });
  EXPECT_THAT(cluster.get_status().removal_blockers, IsEmpty());
}

SIMULATION_TEST(CollectionTest, SharedRecordsOfAnEarlierReleaseStayWhileTheNodesReturnInStages) {
  for (const bool is_rolled_back : {false, true}) {
    OrphanCluster cluster;
    cluster.add_node("new-0");
    cluster.run_for(1s);
    const std::vector<Server*> holders = convert_to_second_release(cluster);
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
    cluster.recover_runs();
    expect_only_fork_listed(cluster);
    EXPECT_EQ(cluster.delete_run(kFork), "");
    collect_and_await_removal(cluster);
  }
}

SIMULATION_TEST(CollectionTest, SharedRecordsOfAnEarlierReleaseStayAfterTheRestoreOfAnOlderMetadataStore) {
  OrphanCluster cluster;
  const std::vector<Server*> holders = convert_to_second_release(cluster);
  const size_t file_count = count_parent_files(cluster);
  restore_metadata(cluster, cluster.metadata_before_fork, holders);
  cluster.recover_runs();
  EXPECT_THAT(cluster.collect_records(), HasSubstr("have not reported their runs; start them"));
  cluster.run_for(5s);
  EXPECT_EQ(count_parent_files(cluster), file_count);
  EXPECT_THAT(cluster.get_status().removal_blockers, ElementsAre(HasSubstr(kCollectionHint)));
}

SIMULATION_TEST(CollectionTest, SharedRecordsOfAnEarlierReleaseStayUntilTheirForkIsDeleted) {
  OrphanCluster cluster;
  const std::vector<Server*> holders = convert_to_second_release(cluster);
  const size_t file_count = count_parent_files(cluster);
  for (int round = 0; round < 2; ++round) {
    restore_metadata(cluster, {}, holders);
    submit_and_wait(cluster, cluster.reference, 5);
    cluster.forget_run(5);
    cluster.recover_runs();
    cluster.run_for(5s);
    ASSERT_EQ(count_parent_files(cluster), file_count);
  }
  for (Server* const node : holders) cluster.start_server(*node);
  cluster.run_for(5s);
  cluster.recover_runs();
  EXPECT_EQ(cluster.find_run_status(kFork).value().state, RunState::kFinished);
  EXPECT_EQ(cluster.collect_records(), "");
  // The references and the collection outlast the processes and the metadata store.
  restore_metadata(cluster, {}, holders);
  EXPECT_GE(count_parent_files(cluster), file_count);
  cluster.delete_run(kFork);
  cluster.run_until("the records are removed", [&] { return !cluster.has_files(kRun); });
}

SIMULATION_TEST(CollectionTest, SharedRecordsOfAnEarlierReleaseStayForASecondFork) {
  OrphanCluster cluster;
  // The disks are the same if all nodes with files of a second fork are down.
  convert_to_second_release(cluster);
  const size_t file_count = count_parent_files(cluster);
  restore_metadata(cluster, {});
  cluster.recover_runs();
  expect_only_fork_listed(cluster);
  EXPECT_EQ(cluster.delete_run(kFork), "");
  cluster.run_for(10s);
  restore_metadata(cluster, {});
  EXPECT_THAT(request_drain(cluster, NodeId{0}), HasSubstr(kCollectionHint));
  cluster.recover_runs();
  cluster.run_for(10s);
  EXPECT_GE(count_parent_files(cluster), file_count);
  EXPECT_THAT(cluster.get_status().removal_blockers, ElementsAre(HasSubstr(kCollectionHint)));

  collect_and_await_removal(cluster);
  EXPECT_EQ(request_drain(cluster, NodeId{0}), "");
}

SIMULATION_TEST(CollectionTest, ADrainInProgressWaitsWhileRecordsAreKeptForAFork) {
  OrphanCluster cluster;
  convert_to_second_release(cluster);
  auto metadata = cluster.metadata_before_fork;
  auto state = decode_cluster_state(metadata);
  state.add_draining_nodes(0);
  replace_cluster_state(metadata, state);
  // The disks are the same if all nodes with files of the fork are down.
  std::ranges::for_each(cluster.get_nodes(), remove_fork_directory);
  restore_metadata(cluster, metadata);
  cluster.recover_runs();
  cluster.run_for(20s);
  EXPECT_EQ(find_node_state(cluster, NodeId{0}), NodeState::kDraining);
  cluster.stop_server(cluster.get_nodes()[0]);
  cluster.run_for(20s);
  EXPECT_THAT(cluster.get_status().drained_nodes, IsEmpty());
  cluster.start_server(cluster.get_nodes()[0]);
  cluster.run_for(5s);

  collect_and_await_removal(cluster);
  wait_until_drained(cluster, NodeId{0});
}

SIMULATION_TEST(CollectionTest, DeletingARecoveredRunOfAnEarlierReleaseSparesAnUnreachableFork) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.finish_run();
  cluster.forget_run(kRun);
  // As 6e5e9a0 left these nodes, if a fork has files only on others.
  remove_tombstone_files(cluster);
  restore_metadata(cluster, {});
  cluster.recover_runs();
  EXPECT_EQ(cluster.delete_run(kRun), "");
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.has_files(kRun));
  collect_and_await_removal(cluster);
}

SIMULATION_TEST(CollectionTest, ResubmittingARunOfAnEarlierReleaseIsNoCollection) {
  OrphanCluster cluster;
  submit_and_wait(cluster, cluster.reference, 5);
  cluster.finish_run(5);
  convert_to_second_release(cluster);
  restore_metadata(cluster, {}, {}, 0s);
  submit_and_wait(cluster, cluster.reference, 5);
  EXPECT_EQ(cluster.delete_run(5), "");
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.has_files(5));
}

SIMULATION_TEST(CollectionTest, RecordsThatAnEarlierReleaseSparedForAForkAreNotThinned) {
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
  convert_to_earlier_release(cluster, EarlierRelease::kSecond);
  std::ranges::for_each(cluster.get_nodes(), remove_fork_directory);
  const size_t file_count = count_parent_files(cluster);
  restore_metadata(
      cluster, edit_metadata(cluster, [](wire::ClusterState& state) { state.mutable_runs()->RemoveLast(); }));
  EXPECT_EQ(count_parent_files(cluster), file_count);
  EXPECT_THAT(request_drain(cluster, NodeId{0}), HasSubstr(kCollectionHint));

  EXPECT_EQ(cluster.collect_records(), "");
  EXPECT_LT(count_parent_files(cluster), file_count);
  cluster.check_disks(kRun, 2);
}

SIMULATION_TEST(CollectionTest, ACollectionNeedsEveryNodeAndEveryRun) {
  OrphanCluster cluster;
  convert_to_earlier_release(cluster, EarlierRelease::kThird);
  const std::vector<Server*> holders = list_manifest_holders(cluster, kFork);
  restore_metadata(cluster, {}, holders);
  EXPECT_THAT(cluster.collect_records(), HasSubstr("`throng cluster drain --lost`"));
  for (const Server* const node : holders) EXPECT_EQ(cluster.drain_lost_node(node->id), "");
  EXPECT_THAT(cluster.collect_records(), HasSubstr("run 0000000000000002 is unlisted"));
  EXPECT_EQ(cluster.delete_run(kFork), "");
  collect_and_await_removal(cluster);
}

SIMULATION_TEST(CollectionTest, ARunOfThisReleaseNeedsNoCollection) {
  OrphanCluster cluster;
  convert_to_earlier_release(cluster, EarlierRelease::kThird);
  restore_metadata(cluster, std::map(cluster.get_system().metadata));
  submit_and_wait(cluster, cluster.reference, 5);
  cluster.finish_run(5);
  EXPECT_EQ(cluster.delete_run(5), "");
  cluster.run_for(1s);
  EXPECT_FALSE(cluster.has_files(5));
  cluster.check_disks(kFork, 2);
}

}  // namespace
}  // namespace throng
