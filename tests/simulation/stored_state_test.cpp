// Only what the metadata store holds removes data or reaches a client.

#include "protocol/common/messenger.h"
#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

void ignore_answer(const std::exception_ptr&) {}

/// Calls `start` on the leader during an outage of the metadata store, which lasts until `check` has returned
/// and the leader is killed.
void lose_edit(TestCluster& cluster, const std::function<void(Coordinator&)>& start,
               const std::function<void()>& check) {
  Server& leader = *cluster.find_leader();
  cluster.block_links({leader.address}, {SimulatedSystem::kMetadataAddress});
  cluster.get_system().metadata_outage_count = 1;
  cluster.run_for(500ms);
  start(leader.get_coordinator());
  cluster.run_for(3s);
  check();
  cluster.stop_server(leader);
  cluster.get_system().metadata_outage_count = 0;
  cluster.run_until("a standby leads", [&] { return cluster.get_status().is_confirmed; });
}

SIMULATION_TEST(StoredStateTest, AnUnstoredDeletionOfAForkThinsNoneOfItsTicks) {
  constexpr Tick kForkTick = 65;
  TestCluster cluster({4, 4, 2});
  cluster.options.retained_tick_count = 25;
  cluster.options.ticks_per_second = 10;
  cluster.start_run(kForkTick + 1);
  RunDefinition definition = cluster.reference.get_definition();
  definition.last_tick = kForkTick + 2;
  const ReferenceRun fork(cluster.reference.get_world(), definition);
  cluster.submit_run(fork, fork.make_fork_request(kFork, cluster.options, kRun, kForkTick));
  cluster.finish_run(kFork);
  cluster.finish_run(kRun);
  lose_edit(
      cluster, [](Coordinator& leader) { leader.delete_run(kFork, ignore_answer); },
      [&] {
        EXPECT_TRUE(cluster.find_run_status(kFork));
        cluster.check_disks(kFork, 2);
      });
  EXPECT_TRUE(cluster.find_run_status(kFork));
}

SIMULATION_TEST(StoredStateTest, AnUnstoredCancellationIsNotReported) {
  TestCluster cluster({3, 3, 2});
  cluster.start_run();
  lose_edit(
      cluster, [](Coordinator& leader) { leader.cancel_run(kRun, ignore_answer); },
      [&] {
        EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kRunning);
        EXPECT_FALSE(cluster.find_run_status(kRun)->is_confirmed);
      });
  cluster.finish_run();
}

SIMULATION_TEST(StoredStateTest, ADeposedLeaderServesNoRunThatItsSuccessorHasDeleted) {
  TestCluster cluster({5, 5, 2});
  cluster.start_run();
  cluster.finish_run();
  Server& old_leader = *cluster.find_leader();
  const Server& standby = cluster.get_coordinators()[1 - old_leader.id];
  cluster.block_links({old_leader.address, "node-0", "node-1", "node-2"},
                      {standby.address, "node-3", "node-4", SimulatedSystem::kMetadataAddress});
  cluster.run_until("the standby leads", [&] { return cluster.find_leader() == &standby; });
  ASSERT_EQ(cluster.delete_run(kRun), "");

  const ClusterStatus status = old_leader.get_coordinator().get_status();
  ASSERT_EQ(status.runs.size(), 1);
  EXPECT_FALSE(status.runs[0].is_confirmed);
  const auto answer = std::make_shared<std::optional<std::exception_ptr>>();
  old_leader.get_coordinator().open_run(
      kRun, [answer](const std::exception_ptr& error, const RunView&) { *answer = error; });
  cluster.run_until("the old leader answers", [&] { return answer->has_value(); });
  ASSERT_TRUE(**answer);
  EXPECT_THROW(std::rethrow_exception(**answer), UnavailableError);
}

SIMULATION_TEST(StoredStateTest, ASuccessorAcknowledgesNoRunDuringThePreviousLease) {
  TestCluster cluster({5, 5, 2});
  cluster.start_run();
  Server& standby = cluster.get_coordinators()[1 - cluster.find_leader()->id];
  cluster.stop_server(*cluster.find_leader());
  for (int step = 0; step < 5000 && cluster.find_leader() != &standby; ++step) cluster.run_for(1ms);
  cluster.run_for(50ms);
  // A successor has no status until that lease has ended.
  ASSERT_FALSE(standby.get_coordinator().get_status().is_leader);
  const RunRequest request = cluster.reference.make_request(kRun + 1, cluster.options);
  cluster.submit_run(cluster.reference, request);
  bool is_acknowledged = false;
  standby.get_coordinator().submit_run(request, [&](const std::exception_ptr& error, RunId) {
    is_acknowledged = !error;
    EXPECT_TRUE(standby.get_coordinator().get_status().is_leader);
  });
  cluster.run_until("the run is acknowledged", [&] { return is_acknowledged; });
}

wire::RunEntry read_stored_entry(TestCluster& cluster) {
  return decode_cluster_state(cluster.get_system().metadata).runs(0);
}

SIMULATION_TEST(StoredStateTest, ACancelledRunGainsNoTicksAfterItsCountWasFinal) {
  int unmarked_case_count = 0;
  for (Duration delay = 0ms; delay < 100ms; delay += 10ms) {
    TestCluster cluster({3, 3, 2});
    cluster.start_run();
    cluster.run_for(delay);
    Server& leader = *cluster.find_leader();
    leader.get_coordinator().cancel_run(kRun, ignore_answer);
    while (static_cast<RunState>(read_stored_entry(cluster).state()) != RunState::kCancelled)
      cluster.run_for(100us);
    cluster.stop_server(leader, true);
    unmarked_case_count +=
        read_stored_entry(cluster).watermark_tick_count() > read_stored_entry(cluster).marked_tick_count()
            ? 1
            : 0;
    cluster.run_for(3s);
    cluster.run_until_replicated();
    EXPECT_EQ(cluster.find_run_status(kRun)->committed_tick_count,
              read_stored_entry(cluster).watermark_tick_count());
  }
  EXPECT_GT(unmarked_case_count, 0);
}

SIMULATION_TEST(StoredStateTest, ARunThatIsCancelledBeforeItsNextGenerationMarksItsDurableTicks) {
  TestCluster cluster({2, 2, 1});
  cluster.options.ticks_per_second = 2;
  cluster.start_run(5);
  while (read_stored_entry(cluster).watermark_tick_count() > read_stored_entry(cluster).marked_tick_count())
    cluster.run_for(100us);
  // The commit mark after the next watermark reaches no node.
  while (read_stored_entry(cluster).watermark_tick_count() == read_stored_entry(cluster).marked_tick_count())
    cluster.run_for(10us);
  cluster.stop_server(cluster.get_coordinators()[0], true);
  // The next leader starts no generation of a run of another model version.
  cluster.forget_run(kRun);
  restart_with_other_model(cluster);
  request_cancellation(cluster, kRun);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.find_run_status(kRun)->committed_tick_count,
            read_stored_entry(cluster).watermark_tick_count());
}

SIMULATION_TEST(StoredStateTest, ARunOfAnotherModelIsReadableOnceItsLastTicksAreKnownToBeLost) {
  TestCluster cluster({3, 3, 1});
  auto& nodes = cluster.get_nodes();
  cluster.start_run();
  std::vector<decltype(nodes[0].disk.files)> backups;
  for (const Server& node : nodes) backups.push_back(node.disk.files);
  cluster.run_until_committed(kRun, 100);
  cluster.forget_run(kRun);
  cluster.disable_checks();
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  for (Server& node : nodes) node.disk.files = backups[node.id];
  restart_with_other_model(cluster, {&nodes[2]});
  cluster.run_for(1min);
  EXPECT_THROW(open_run(cluster, kRun), UnavailableError);
  cluster.start_server(nodes[2]);
  cluster.run_for(1min);
  ASSERT_NO_THROW(open_run(cluster, kRun));
  cluster.read_tick(kRun, 20);
  EXPECT_THAT(cluster.find_run_status(kRun)->error, testing::HasSubstr("no reachable copy"));
}

SIMULATION_TEST(StoredStateTest, AForkThatLosesEveryHistoryKeepsItsParentsRetention) {
  TestCluster cluster({3, 3, 1});
  cluster.options.retained_tick_count = 25;
  cluster.start_run();
  cluster.finish_run();
  const auto fork = make_closure_run(cluster.reference, 100);
  cluster.submit_run(*fork, fork->make_fork_request(kFork, cluster.options, kRun, 100));
  cluster.finish_run(kFork);
  cluster.has_damaged_disks = true;
  restart_cluster(cluster, [&] {
    for (Server& node : cluster.get_nodes())
      std::erase_if(node.disk.files, [](const auto& file) { return file.first.ends_with(".segment"); });
  });
  cluster.finish_run(kFork);
  cluster.find_leader()->get_coordinator().open_run(
      kFork, [](const std::exception_ptr& error, const RunView& view) {
        ASSERT_FALSE(error);
        view.access_history(
            [](const History& history) { EXPECT_EQ(history.get_retention().recent_tick_count, 25); });
      });
  cluster.run_for(1s);
}

}  // namespace
}  // namespace throng
