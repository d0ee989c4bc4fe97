// The nodes restore the parts of a run's state that the metadata store has lost.

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// Cancels a run after 50 ticks, and returns an earlier copy of the metadata store.
std::map<std::string, std::string> start_and_cancel_run(TestCluster& cluster) {
  cluster.options.ticks_per_second = 5;
  cluster.start_run();
  auto metadata = cluster.get_system().metadata;
  cluster.run_until_committed(kRun, 50);
  request_cancellation(cluster, kRun);
  return metadata;
}

SIMULATION_TEST(UnlistedRunsTest, ACancellationSurvivesTheRestoreOfAnOlderMetadataStore) {
  TestCluster cluster({4, 4, 1});
  const auto metadata = start_and_cancel_run(cluster);
  restore_metadata(cluster, metadata);
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kCancelled);
  EXPECT_GE(cluster.find_run_status(kRun)->committed_tick_count, 50);
}

SIMULATION_TEST(UnlistedRunsTest, ACancellationSurvivesWhileItsManifestHoldersAreDown) {
  TestCluster cluster({6, 6, 1});
  const auto metadata = start_and_cancel_run(cluster);
  cluster.forget_run(kRun);
  restore_metadata(cluster, metadata, list_manifest_holders(cluster, kRun));
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kCancelled);
}

SIMULATION_TEST(UnlistedRunsTest, ACancellationKeepsItsTickCountWhileItsHistoryIsUnreachable) {
  TestCluster cluster({3, 3, 1});
  const auto metadata = start_and_cancel_run(cluster);
  cluster.add_node("new-0");
  cluster.run_for(5s);
  const Tick tick_count = cluster.find_run_status(kRun)->committed_tick_count;
  cluster.forget_run(kRun);
  auto& nodes = cluster.get_nodes();
  restore_metadata(cluster, metadata, {&nodes[0], &nodes[1], &nodes[2]});
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kCancelled);
  EXPECT_EQ(cluster.find_run_status(kRun)->committed_tick_count, tick_count);
}

SIMULATION_TEST(UnlistedRunsTest, AFallenTickCountIsRestoredWhenTheHoldersOfTheLastMarkReturn) {
  for (const bool has_finished : {false, true}) {
    TestCluster cluster({4, 4, 1});
    cluster.options.ticks_per_second = 2;
    cluster.options.initial_node_count = 2;
    cluster.start_run(10);
    cluster.run_until_replicated();
    const std::vector<Server*> first_holders = list_manifest_holders(cluster, kRun);
    std::vector<Server*> last_holders;
    for (Server& node : cluster.get_nodes()) {
      if (std::ranges::count(first_holders, &node) == 0) last_holders.push_back(&node);
    }
    while (last_holders.size() < 2) last_holders.push_back(first_holders.at(last_holders.size()));
    for (Server& node : cluster.get_nodes()) {
      if (std::ranges::count(last_holders, &node) == 0) cluster.stop_server(node);
    }
    cluster.run_until_committed(kRun, 120);
    if (has_finished) cluster.finish_run();
    const Tick tick_count = cluster.find_run_status(kRun)->committed_tick_count;
    restore_metadata(cluster, {}, last_holders, 20s);
    ASSERT_EQ(cluster.find_run_status(kRun)->state, RunState::kRunning);
    ASSERT_LT(cluster.find_run_status(kRun)->committed_tick_count, tick_count - 30);
    for (Server* const node : last_holders) cluster.start_server(*node);
    cluster.run_for(5s);
    EXPECT_GE(cluster.find_run_status(kRun)->committed_tick_count, tick_count) << has_finished;
    cluster.finish_run();
  }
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
    request_cancellation(cluster, kRun);
    cluster.run_for(1s);
  }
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

SIMULATION_TEST(UnlistedRunsTest, ANodeThatIsNewerThanARestoredBackupHidesNoTicks) {
  TestCluster cluster({2, 2, 1});
  auto& nodes = cluster.get_nodes();
  const auto wait_until_finished = [&] {
    cluster.run_until("the run is finished", [&] {
      const std::optional<RunStatus> status = cluster.find_run_status(kRun);
      return status && status->state == RunState::kFinished;
    });
    cluster.run_until_replicated();
  };
  cluster.options.ticks_per_second = 2;
  cluster.start_run(5);
  const auto metadata = cluster.get_system().metadata;
  const std::array files = {nodes[0].disk.files, nodes[1].disk.files};
  Server& late_node = cluster.add_node("new-0");
  // The restore takes committed ticks back.
  cluster.disable_checks();
  for (int index = 0; index < 4; ++index) restart_cluster(cluster, [] {});
  wait_until_finished();
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  for (const size_t index : {0, 1}) nodes[index].disk.files = files[index];
  restore_metadata(cluster, metadata, {&late_node});
  wait_until_finished();
  cluster.start_server(late_node);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_status().under_replicated_record_count, 0);
  // The cluster's own reads follow only the ticks that it has checked.
  Coordinator& leader = cluster.find_leader()->get_coordinator();
  std::vector<RecordQuery> queries;
  leader.open_run(kRun, [&](const std::exception_ptr& error, const RunView& view) {
    ASSERT_FALSE(error);
    view.access_history([&](const History& history) {
      for (Tick tick = 0; tick < cluster.reference.get_tick_count(); tick += 10)
        queries.push_back(
            {kRun, history.get_generation(tick), tick, history.get_layout(tick).regions, kEverywhere});
    });
  });
  ASSERT_FALSE(queries.empty());
  const auto result_count = std::make_shared<size_t>();
  for (const RecordQuery& query : queries) {
    leader.read_records(query, [=](const std::exception_ptr& error, const std::vector<Bytes>&) {
      *result_count += error ? 0 : 1;
    });
  }
  cluster.run_for(11s);
  EXPECT_EQ(*result_count, queries.size());
}

}  // namespace
}  // namespace throng
