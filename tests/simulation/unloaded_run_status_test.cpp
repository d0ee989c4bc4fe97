// A confirmed status has the right values for runs that a new leader has not loaded yet.

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// kRun is cancelled and kFork is running, so that a new leader defers the loading of kRun.
struct TwoRunCluster : TestCluster {
  TwoRunCluster() : TestCluster({4, 4, 2}) {
    options.ticks_per_second = 2;
    options.priority = 3;
    for (const RunId run : {kRun, kFork}) {
      RunRequest request = reference.make_request(run, options);
      request.labels = {"name", "owner"};
      submit_run(reference, request);
      run_until_committed(run, 5);
      if (run == kRun) request_cancellation(*this, run);
    }
    run_for(2s);
    earlier_runs = get_status().runs;
  }

  /// Checks each confirmed status of the next 10 s, and returns whether one had a run that was not loaded.
  bool check_confirmed_statuses() {
    bool has_unloaded_run = false;
    for (const Time end_time = get_time() + 10s; get_time() < end_time; run_for(5ms)) {
      const ClusterStatus status = get_status();
      if (!status.is_confirmed) continue;
      for (const RunStatus& run : status.runs) {
        const RunStatus& earlier = *std::ranges::find(earlier_runs, run.run, &RunStatus::run);
        has_unloaded_run |= run.waiting_kind == WaitReason::kDefinition;
        EXPECT_EQ(run.labels.name, "name");
        EXPECT_EQ(run.labels.owner, "owner");
        EXPECT_EQ(run.priority, 3);
        EXPECT_EQ(run.submit_unix_time_us, earlier.submit_unix_time_us);
        EXPECT_GT(run.agent_count, 0);
        EXPECT_GE(run.counters.split_count, earlier.counters.split_count);
        EXPECT_GE(run.counters.cpu_seconds, earlier.counters.cpu_seconds);
        if (run.run == kRun) {
          EXPECT_EQ(run.agent_count, earlier.agent_count);
        }
      }
      if (testing::Test::HasFailure()) break;
    }
    EXPECT_TRUE(get_status().is_confirmed);
    return has_unloaded_run;
  }

  std::vector<RunStatus> earlier_runs;
};

SIMULATION_TEST(UnloadedRunStatusTest, ANewLeaderHasTheValuesFromTheRunList) {
  TwoRunCluster cluster;
  cluster.stop_server(*cluster.find_leader());
  EXPECT_TRUE(cluster.check_confirmed_statuses());
}

SIMULATION_TEST(UnloadedRunStatusTest, TheEntriesOfAnEarlierReleaseAreUnconfirmedUntilTheyAreLoaded) {
  TwoRunCluster cluster;
  cluster.stop_server(*cluster.find_leader());
  cluster.restore_metadata(edit_metadata(cluster, [](wire::ClusterState& state) {
    for (wire::RunEntry& entry : *state.mutable_runs()) {
      entry.clear_spec_summary();
      entry.clear_history_summary();
    }
  }));
  EXPECT_FALSE(cluster.check_confirmed_statuses());
  const wire::ClusterState state = read_cluster_state(cluster);
  EXPECT_EQ(state.runs(0).history_summary().agent_count(), cluster.earlier_runs[0].agent_count);
  EXPECT_EQ(state.runs(0).spec_summary().owner(), "owner");
}

SIMULATION_TEST(UnloadedRunStatusTest, OnlyTheFirstLeaderAwaitsTheLostHistoryOfAnEarlierRelease) {
  TestCluster cluster({3, 3, 2});
  cluster.start_run();
  cluster.finish_run();
  cluster.run_for(5s);
  cluster.forget_run(kRun);
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  for (Server& node : cluster.get_nodes())
    std::erase_if(node.disk.files,
                  [](const auto& file) { return file.first.find("history") != std::string::npos; });
  const auto metadata = edit_metadata(cluster, [](wire::ClusterState& state) {
    state.mutable_runs(0)->set_model_version(kModelVersion - 1);
    state.mutable_runs(0)->clear_history_summary();
  });
  restore_metadata(cluster, metadata);
  EXPECT_FALSE(cluster.get_status().is_confirmed);
  cluster.run_for(30s);
  EXPECT_TRUE(cluster.get_status().is_confirmed);
  cluster.stop_server(*cluster.find_leader());
  cluster.run_for(10s);
  const ClusterStatus status = cluster.get_status();
  EXPECT_TRUE(status.is_confirmed);
  EXPECT_FALSE(status.runs.at(0).is_confirmed);
}

}  // namespace
}  // namespace throng
