#include <gtest/gtest-spi.h>

#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;

RunState get_state(TestCluster& cluster, RunId run = kRun) {
  const std::optional<RunStatus> status = cluster.find_run_status(run);
  return status ? status->state : RunState::kQueued;
}

SIMULATION_TEST(CrashGuardTest, ARunThatCrashesEveryNodeFails) {
  TestCluster cluster;
  cluster.start_run();
  // The run's failure is logged as an error.
  cluster.disable_checks();
  cluster.run_until("the run ends", [&] {
    for (const NodeStatus& status : cluster.get_status().nodes) {
      Server& node = cluster.get_nodes().at(status.id);
      (node.process && status.run == kRun) ? cluster.stop_server(node) : cluster.start_server(node);
    }
    return get_state(cluster) > RunState::kRunning;
  });
  EXPECT_EQ(get_state(cluster), RunState::kFailed);
  EXPECT_THAT(cluster.find_run_status(kRun)->error, testing::HasSubstr("process ended"));
  for (Server& node : cluster.get_nodes()) cluster.start_server(node);
  cluster.submit_run(cluster.reference, cluster.reference.make_request(kRun + 1, cluster.options));
  cluster.run_until("the next run finishes",
                    [&] { return get_state(cluster, kRun + 1) == RunState::kFinished; });
}

SIMULATION_TEST(CrashGuardTest, ARunFinishesOnTheNodesThatDoNotCrash) {
  for (const uint32_t min_region_count : {0, 1}) {
    TestCluster cluster({9, 9, 1});
    cluster.options.ticks_per_second = 1;
    cluster.start_run(3);
    while (get_state(cluster) == RunState::kRunning && cluster.get_time() < 10min) {
      for (const NodeStatus& status : cluster.get_status().nodes) {
        Server& node = cluster.get_nodes().at(status.id);
        if (node.id < 4 || !node.process || status.run != kRun || status.region_count < min_region_count)
          continue;
        cluster.stop_server(node);
        cluster.get_system().events.schedule_event(cluster.get_system().random.draw_duration(10ms, 2s),
                                                   [&cluster, &node] { cluster.start_server(node); });
      }
      cluster.run_for(30ms);
    }
    EXPECT_EQ(get_state(cluster), RunState::kFinished) << min_region_count;
  }
}

SIMULATION_TEST(CrashGuardTest, ARollingRestartDoesNotPauseASlowRun) {
  TestCluster cluster({10, 10, 1});
  cluster.options.ticks_per_second = 1;
  cluster.options.split_threshold = 3;
  cluster.start_run();
  for (Server& node : cluster.get_nodes()) {
    cluster.stop_server(node);
    cluster.start_server(node);
    cluster.run_until_committed(kRun, cluster.get_checker().get_committed_tick_count(kRun) + 1);
  }
  EXPECT_LT(cluster.get_longest_commit_gap(), 3s);
}

SIMULATION_TEST(CrashGuardTest, KillsThatAreIndependentOfASlowRunDoNotFailIt) {
  for (const Duration interval : {100ms, 2000ms, 30'000ms}) {
    TestCluster cluster;
    cluster.options.ticks_per_second = 0.001;
    cluster.start_run(1);
    for (size_t index = 0; index < 40; ++index) {
      Server& node = cluster.get_nodes().at(index % 3);
      cluster.stop_server(node);
      cluster.run_for(50ms);
      cluster.start_server(node);
      cluster.run_for(interval);
    }
    EXPECT_EQ(get_state(cluster), RunState::kRunning) << interval.count();
  }
}

/// Kills and restarts one of `nodes` in turn after each `interval`, 12 times, and expects kRun not to fail.
void kill_periodically(TestCluster& cluster, const std::vector<Server*>& nodes, Duration interval) {
  for (size_t index = 0; index < 12; ++index) {
    Server& node = *nodes[index % nodes.size()];
    cluster.run_for(interval);
    cluster.stop_server(node);
    cluster.run_for(200ms);
    cluster.start_server(node);
    ASSERT_NE(get_state(cluster), RunState::kFailed);
  }
}

SIMULATION_TEST(CrashGuardTest, CrashesThatGoOnWhileARunPausesDoNotFailIt) {
  TestCluster cluster;
  cluster.start_run();
  for (size_t index = 0; index < 100; ++index) {
    Server& node = cluster.get_nodes()[index % cluster.get_nodes().size()];
    cluster.stop_server(node);
    cluster.run_for(10ms);
    cluster.start_server(node);
    cluster.run_for(20ms);
  }
  cluster.finish_run();
}

SIMULATION_TEST(CrashGuardTest, KillsAtLongIntervalsDoNotFailASlowRun) {
  TestCluster cluster;
  cluster.options.ticks_per_second = 0.01;
  cluster.start_run(1);
  kill_periodically(cluster, {&cluster.get_nodes()[0], &cluster.get_nodes()[1]}, 30s);
}

SIMULATION_TEST(CrashGuardTest, ManyKillsOfOneNodeAndThenOfAnotherDoNotFailARun) {
  TestCluster cluster({2, 2, 1});
  cluster.options.ticks_per_second = 0.01;
  cluster.start_run(1);
  for (Server& node : cluster.get_nodes()) kill_periodically(cluster, {&node}, 2s);
}

SIMULATION_TEST(CrashGuardTest, KillsDoNotFailARunThatWaitsForASecondHost) {
  TestCluster cluster({4, 2, 1});
  cluster.start_run();
  const std::string host = cluster.get_node_status(NodeId(0)).host;
  std::vector<Server*> live_nodes;
  for (const NodeStatus& status : cluster.get_status().nodes) {
    Server& node = cluster.get_nodes().at(status.id);
    status.host == host ? live_nodes.push_back(&node) : cluster.stop_server(node);
  }
  kill_periodically(cluster, live_nodes, 30s);
  EXPECT_THAT(cluster.find_run_status(kRun)->waiting_reason, testing::Not(testing::HasSubstr("pause")));
  for (Server& node : cluster.get_nodes()) cluster.start_server(node);
  cluster.finish_run();
}

SIMULATION_TEST(CrashGuardTest, RecomputedTicksCountAsProgress) {
  TestCluster cluster;
  cluster.start_run(200);
  cluster.has_damaged_disks = true;
  cluster.get_system().timing.compute = 1s;
  for (Server& node : cluster.get_nodes()) {
    cluster.stop_server(node, true);
    std::erase_if(node.disk.files,
                  [](const auto& file) { return file.first.find("/state-") != std::string::npos; });
    cluster.start_server(node);
  }
  for (uint32_t index = 0; index < 8; ++index) {
    cluster.run_for(12s);
    Server& node = cluster.get_nodes()[index % 5];
    cluster.stop_server(node);
    cluster.start_server(node);
    cluster.run_for(1s);
    EXPECT_THAT(cluster.find_run_status(kRun)->waiting_reason, testing::Not(testing::HasSubstr("pause")));
  }
  cluster.get_system().timing.compute = 20ms;
  cluster.finish_run();
}

SIMULATION_TEST(CrashGuardTest, KillsOfTwoNodesInTurnDoNotFailARunThatAdvances) {
  TestCluster cluster;
  cluster.options.ticks_per_second = 5;
  cluster.start_run(3);
  kill_periodically(cluster, {&cluster.get_nodes()[0], &cluster.get_nodes()[1]}, 4s);
  cluster.finish_run();
}

/// Submits `run_count` runs, and kills each node that takes part in one until all have failed. A killed node
/// restarts within 2 s. Returns the number of kills.
size_t crash_until_failed(TestCluster& cluster, RunId run_count) {
  cluster.options.ticks_per_second = 1;
  for (RunId run = kRun; run < kRun + run_count; ++run) {
    cluster.submit_run(cluster.reference, cluster.reference.make_request(run, cluster.options));
    cluster.run_until_answered(run);
  }
  // The runs' failures are logged as errors.
  cluster.disable_checks();
  // No tick is computed before its node is killed.
  cluster.get_system().timing.compute = 500ms;
  size_t kill_count = 0;
  const auto kill_participants = [&] {
    const ClusterStatus status = cluster.get_status();
    for (const NodeStatus& node_status : status.nodes) {
      Server& node = cluster.get_nodes().at(node_status.id);
      if (!node.process || !node_status.run) continue;
      cluster.stop_server(node);
      ++kill_count;
      cluster.get_system().events.schedule_event(cluster.get_system().random.draw_duration(200ms, 2s),
                                                 [&cluster, &node] { cluster.start_server(node); });
    }
    return std::cmp_equal(std::ranges::count(status.runs, RunState::kFailed, &RunStatus::state), run_count);
  };
  cluster.run_until("all runs fail", kill_participants, 30min);
  return kill_count;
}

SIMULATION_TEST(CrashGuardTest, ConcurrentRunsThatCrashEveryNodeAllFail) {
  for (const uint32_t node_count : {4, 6}) {
    TestCluster cluster({node_count, node_count, 1});
    EXPECT_LT(crash_until_failed(cluster, 3), 3 * 12 * node_count);
  }
}

SIMULATION_TEST(KnownIssueTest, ARunThatCrashesEveryNodeEndsEachProcessAtMostTwice) {
  TestCluster cluster({4, 4, 1});
  const size_t kill_count = crash_until_failed(cluster, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(kill_count, 2 * 4), "kill_count");
}

/// Applies `inject_fault` to the participants of a slow run 20 times, and expects the run never to pause.
void check_fault_is_no_crash(const std::function<void(TestCluster&, Server&)>& inject_fault) {
  TestCluster cluster({3, 3, 1});
  cluster.options.ticks_per_second = 0.001;
  cluster.start_run(1);
  for (int index = 0; index < 20; ++index) {
    for (Server& node : cluster.get_nodes()) inject_fault(cluster, node);
    cluster.run_for(6s);
    ASSERT_EQ(get_state(cluster), RunState::kRunning);
    ASSERT_THAT(cluster.find_run_status(kRun)->waiting_reason, testing::Not(testing::HasSubstr("pause")));
  }
}

SIMULATION_TEST(CrashGuardTest, ABrokenConnectionIsNoCrash) {
  check_fault_is_no_crash([](TestCluster& cluster, Server& node) {
    cluster.find_leader()->process->reset_streams(node.address);
  });
}

SIMULATION_TEST(CrashGuardTest, ALostFileIsNoCrash) {
  check_fault_is_no_crash([](TestCluster& cluster, Server& node) {
    cluster.has_damaged_disks = true;
    std::erase_if(node.disk.files, [](const auto& file) { return file.first.ends_with("/manifest"); });
  });
}

}  // namespace
}  // namespace throng
