// Open bugs of a cluster without a loss of metadata. Each expected failure states the right value.

#include <gtest/gtest-spi.h>

#include "protocol/common/file_cache.h"
#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

// J5.
SIMULATION_TEST(KnownIssueTest, AWorldFileThatNoRunNamesIsRemoved) {
  TestCluster cluster({2, 2, 1});
  Server& coordinator = cluster.get_coordinators()[0];
  const auto path = get_cached_world_path("/worlds", cluster.reference.get_definition().world_hash);
  TestCluster::upload_world(coordinator, cluster.reference);
  ASSERT_TRUE(coordinator.disk.has_path(path));
  cluster.run_for(30min);
  ASSERT_EQ(cluster.collect_records(), "");
  restart_cluster(cluster, [] {});
  cluster.run_for(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(coordinator.disk.has_path(path)), "has_path");
}

// L9.
SIMULATION_TEST(KnownIssueTest, AFastRunWithoutFaultsHasNoRecovery) {
  const auto reference = make_square_run(4, 20'000, 4'000'000);
  TestCluster cluster({.node_count = 12, .host_count = 12, .wide_checkpoint_interval_ticks = 600});
  // A batch then has over 200 ticks, and many audits end while one is written.
  cluster.get_system().timing = {.network = 20us, .compute = 200us, .disk = 100us, .metadata = 100ms};
  cluster.run_for(3s);
  cluster.options = {.split_threshold = 1000};
  submit_and_wait(cluster, *reference, kRun);
  const uint64_t recovery_count = cluster.run_until_finished(kRun).counters.recovery_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(recovery_count, 0), "recovery_count");
}

struct WaitSample {
  Duration duration{};
  /// The fraction of the statuses that name the metadata store or the history's fsync.
  double commit_wait_fraction = 0;
};

/// Samples the status from tick 30 to the end of the run.
WaitSample sample_waits(Duration compute_duration) {
  TestCluster cluster({3, 3, 1});
  cluster.get_system().timing.compute = compute_duration;
  cluster.start_run();
  const Time start_time = cluster.get_time();
  int status_count = 0;
  int commit_wait_count = 0;
  for (RunStatus status; status.state != RunState::kFinished; ++status_count) {
    cluster.run_for(7ms);
    status = cluster.find_run_status(kRun).value();
    for (const WaitReason reason : {WaitReason::kMetadataStore, WaitReason::kHistorySync})
      commit_wait_count += status.waiting_reason == format_wait_reason(reason) ? 1 : 0;
  }
  return {cluster.get_time() - start_time, static_cast<double>(commit_wait_count) / status_count};
}

// L11.
SIMULATION_TEST(KnownIssueTest, ARunThatIsBoundByItsComputationDoesNotNameTheCommit) {
  const WaitSample baseline = sample_waits(5ms);
  const WaitSample sample = sample_waits(20ms);
  // The computation limits the rate.
  ASSERT_GT(sample.duration, baseline.duration * 3 / 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(sample.commit_wait_fraction, 0.5), "commit_wait_fraction");
}

// two-runs-block-drain.
SIMULATION_TEST(KnownIssueTest, EachDrainEndsWhileTwoRunsShareFiveNodesOfThreeHosts) {
  const auto reference = make_square_run(4, 20'000, 4'000'000);
  TestCluster cluster({5, 3, 1});
  cluster.run_for(3s);
  cluster.options.split_threshold = 1000;
  cluster.options.ticks_per_second = 10;
  for (const RunId run : {kRun, kRun + 1}) {
    submit_and_wait(cluster, *reference, run);
    cluster.run_until_committed(run, 20);
  }
  size_t unfinished_drain_count = 0;
  for (uint32_t round = 0; round < 15; ++round) {
    const NodeId node{round % 5};
    ASSERT_EQ(request_drain(cluster, node), "");
    const Time deadline = cluster.get_time() + 20s;
    while (cluster.get_status().drained_nodes.empty() && cluster.get_time() < deadline)
      cluster.run_for(100ms);
    if (cluster.get_status().drained_nodes.empty()) ++unfinished_drain_count;
    ASSERT_EQ(request_drain(cluster, node, false), "");
    cluster.run_for(2s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unfinished_drain_count, 0), "unfinished_drain_count");
}

// queue-starves-drains.
SIMULATION_TEST(KnownIssueTest, QueuedRunsDoNotDelayADrainThatNeedsARecomputation) {
  TestCluster cluster({6, 6, 1});
  cluster.options.split_threshold = 1000;
  cluster.start_run();
  cluster.finish_run();
  cluster.forget_run(kRun);
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  cluster.options.ticks_per_second = 0.5;
  const std::array<RunId, 4> later_runs = {2, 3, 4, 5};
  for (const RunId run : later_runs) submit_and_wait(cluster, cluster.reference, run);
  for (const NodeId node : holders) cluster.stop_server(cluster.get_nodes()[node]);
  ASSERT_EQ(request_drain(cluster, holders[0]), "");
  const auto is_drained = [&] { return !cluster.get_status().drained_nodes.empty(); };
  cluster.run_for(5min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_drained()), "is_drained");
  // Only the queue delays it.
  for (const RunId run : later_runs) cluster.delete_run(run);
  cluster.run_until("the node is drained", is_drained, 2min);
}

}  // namespace
}  // namespace throng
