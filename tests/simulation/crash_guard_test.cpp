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

}  // namespace
}  // namespace throng
