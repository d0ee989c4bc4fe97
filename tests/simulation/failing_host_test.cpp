// Hosts with several nodes, all of whose steps fail.

#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

constexpr RunId kRun = TestCluster::kRun;

/// Makes the steps fail on the first `failing_host_count` hosts, and returns the run's final state.
RunState run_with_failing_hosts(const ClusterShape& shape, uint32_t failing_host_count, uint64_t seed) {
  TestCluster cluster(shape, seed);
  cluster.start_run();
  // Each failed generation is logged as an error.
  cluster.disable_checks();
  for (Server& node : cluster.get_nodes()) {
    if (node.id % shape.host_count < failing_host_count) node.process->failing_executor = Executor::kTables;
  }
  cluster.run_until("the run ends",
                    [&] { return cluster.find_run_status(kRun)->state > RunState::kRunning; });
  return cluster.find_run_status(kRun)->state;
}

SIMULATION_TEST(FailingHostTest, ARunFinishesOnTheOtherHosts) {
  for (const uint32_t failing_host_count : {1, 2}) {
    for (uint64_t seed = 0; seed < 3; ++seed) {
      EXPECT_EQ(run_with_failing_hosts({16, 4, 1}, failing_host_count, seed), RunState::kFinished)
          << failing_host_count << " hosts, seed " << seed;
    }
  }
}

SIMULATION_TEST(FailingHostTest, ARunFailsIfItFailsOnEveryHost) {
  for (const uint32_t host_count : {2, 4})
    EXPECT_EQ(run_with_failing_hosts({12, host_count, 1}, host_count, 0), RunState::kFailed) << host_count;
}

}  // namespace
}  // namespace throng
