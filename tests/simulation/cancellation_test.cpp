// The tick count of a cancelled run is final in every confirmed status.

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

}  // namespace
}  // namespace throng
