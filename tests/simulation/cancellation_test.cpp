// The tick count of a cancelled run is final in every confirmed status.

#include <gtest/gtest-spi.h>

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// Cancels `run`, and returns the tick counts that confirmed statuses show for it as cancelled within 3 s.
std::set<Tick> list_cancelled_tick_counts(TestCluster& cluster, RunId run) {
  cluster.find_leader()->get_coordinator().cancel_run(run, [](const std::exception_ptr&) {});
  std::set<Tick> counts;
  for (const Time end_time = cluster.get_time() + 3s; cluster.get_time() < end_time; cluster.run_for(1ms)) {
    const RunStatus status = cluster.find_run_status(run).value();
    if (status.state == RunState::kCancelled && status.is_confirmed)
      counts.insert(status.committed_tick_count);
  }
  return counts;
}

SIMULATION_TEST(CancellationTest, ARunThatWasCommittingShowsOneTickCount) {
  for (Duration delay = 0ms; delay < 40ms; delay += 5ms) {
    TestCluster cluster({3, 3, 1});
    cluster.start_run();
    cluster.run_for(delay);
    EXPECT_THAT(list_cancelled_tick_counts(cluster, kRun), testing::SizeIs(1));
  }
}

SIMULATION_TEST(CancellationTest, AForkThatWasLoadingShowsOneTickCount) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.finish_run();
  const std::unique_ptr<ReferenceRun> fork = make_closure_run(cluster.reference, 100);
  cluster.submit_run(*fork, fork->make_fork_request(kFork, cluster.options, kRun, 100));
  while (!cluster.find_run_status(kFork)) cluster.run_for(1ms);
  EXPECT_THAT(list_cancelled_tick_counts(cluster, kFork), testing::SizeIs(1));
}

SIMULATION_TEST(CancellationTest, ANewLeaderShowsOneTickCountOfAForkThatWasLoading) {
  TestCluster cluster({3, 3, 2});
  cluster.options.ticks_per_second = 10;
  cluster.start_run(110);
  // A new leader defers the loading of a cancelled run while another one is running.
  const std::unique_ptr<ReferenceRun> fork = make_closure_run(cluster.reference, 100);
  cluster.submit_run(*fork, fork->make_fork_request(kFork, cluster.options, kRun, 100));
  while (!cluster.find_run_status(kFork)) cluster.run_for(100us);
  cluster.find_leader()->get_coordinator().cancel_run(kFork, [](const std::exception_ptr&) {});
  while (cluster.find_run_status(kFork).value().state != RunState::kCancelled) cluster.run_for(100us);
  cluster.stop_server(*cluster.find_leader());
  ASSERT_EQ(read_cluster_state(cluster).runs(1).watermark_tick_count(), 0);
  std::set<Tick> counts;
  for (const Time end_time = cluster.get_time() + 10s; cluster.get_time() < end_time; cluster.run_for(5ms)) {
    if (const std::optional<RunStatus> status = cluster.find_run_status(kFork);
        status && status->is_confirmed)
      counts.insert(status->committed_tick_count);
  }
  EXPECT_THAT(counts, testing::ElementsAre(101));
}

/// A paced run of which the metadata store has a backup, and whose `absent_nodes` are then stopped.
struct BackupCluster : TestCluster {
  BackupCluster(uint32_t coordinator_count, uint32_t absent_node_count)
      : TestCluster({6, 6, coordinator_count}) {
    options.ticks_per_second = 10;
    start_run();
    run_for(2s);
    forget_run(kRun);
    backup = get_system().metadata;
    for (uint32_t index = 0; index < absent_node_count; ++index) stop_server(get_nodes()[index]);
    run_for(3s);
  }

  /// Cuts the power and restores the backup. Nodes 0 and 1 and `coordinator` start a minute before the other
  /// nodes. Returns the first confirmed status.
  RunStatus restore_backup(Server& coordinator) {
    visit_servers(*this, [&](Server& server) {
      if (server.process) stop_server(server, true);
    });
    run_for(2s);
    restore_metadata(backup);
    for (Server* const server : {&coordinator, &get_nodes()[0], &get_nodes()[1]}) start_server(*server);
    run_for(1min);
    for (Server& node : get_nodes()) {
      if (!node.process) start_server(node);
    }
    run_until_replicated();
    return wait_for_confirmed_status();
  }

  RunStatus wait_for_confirmed_status() {
    run_until("the status is confirmed", [&] {
      const std::optional<RunStatus> status = find_run_status(kRun);
      return status && status->is_confirmed;
    });
    return find_run_status(kRun).value();
  }

  std::map<std::string, std::string> backup;
};

SIMULATION_TEST(CancellationTest, ARunStaysCancelledWhileOnlyNodesThatMissedItFollowARestore) {
  for (const bool is_leader_lost : {false, true}) {
    BackupCluster cluster(2, 2);
    request_cancellation(cluster, kRun);
    const Tick tick_count = cluster.wait_for_confirmed_status().committed_tick_count;
    cluster.run_for(2s);
    const bool is_first_leading = cluster.find_leader() == &cluster.get_coordinators().front();
    const RunStatus status =
        cluster.restore_backup(cluster.get_coordinators()[is_first_leading == is_leader_lost ? 1 : 0]);
    EXPECT_EQ(status.state, RunState::kCancelled);
    EXPECT_EQ(status.committed_tick_count, tick_count);
    cluster.check_disks(kRun, 2);
  }
}

SIMULATION_TEST(CancellationTest, ACancellationWithoutNodesSurvivesAPowerLossAndARestore) {
  BackupCluster cluster(1, 6);
  bool is_acknowledged = false;
  cluster.find_leader()->get_coordinator().cancel_run(
      kRun, [&](const std::exception_ptr& error) { is_acknowledged = !error; });
  for (const Time end_time = cluster.get_time() + 10s; !is_acknowledged && cluster.get_time() < end_time;)
    cluster.run_for(100us);
  ASSERT_TRUE(is_acknowledged);
  EXPECT_EQ(cluster.restore_backup(cluster.get_coordinators()[0]).state, RunState::kCancelled);
}

SIMULATION_TEST(CancellationTest, TheFileOfAnEarlierClusterCancelsNoRunWithTheSameId) {
  Bytes file;
  {
    BackupCluster earlier_cluster(1, 0);
    request_cancellation(earlier_cluster, kRun);
    earlier_cluster.run_for(2s);
    file = earlier_cluster.get_coordinators()[0].disk.read_file("/coordinator/cancellations");
  }
  TestCluster cluster({3, 3, 1});
  Server& coordinator = cluster.get_coordinators()[0];
  cluster.run_for(1min);
  cluster.stop_server(coordinator);
  coordinator.disk.replace_file("/coordinator/cancellations", file);
  cluster.start_server(coordinator);
  cluster.start_run();
  EXPECT_EQ(cluster.finish_run().state, RunState::kFinished);
}

SIMULATION_TEST(KnownIssueTest, ARunStaysCancelledAfterARestoreWithoutTheCoordinatorsFile) {
  BackupCluster cluster(1, 2);
  request_cancellation(cluster, kRun);
  cluster.run_for(2s);
  Server& coordinator = cluster.get_coordinators()[0];
  cluster.stop_server(coordinator);
  coordinator.disk.files.erase("/coordinator/cancellations");
  const bool is_cancelled = cluster.restore_backup(coordinator).state == RunState::kCancelled;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_cancelled), "is_cancelled");
}

}  // namespace
}  // namespace throng
