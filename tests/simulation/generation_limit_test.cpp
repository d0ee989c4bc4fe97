// Terms and generations have 32 bits, and each takes 1,000 numbers.

#include <gtest/gtest-spi.h>

#include "protocol/common/messenger.h"
#include "simulation/cluster_state.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;

void restart_with_last_generation(TestCluster& cluster, uint32_t generation) {
  Server& coordinator = cluster.get_coordinators()[0];
  cluster.stop_server(coordinator);
  cluster.run_for(1s);
  wire::ClusterState state = read_cluster_state(cluster);
  state.set_last_generation(generation);
  cluster.get_system().metadata["state"] = state.SerializeAsString();
  cluster.start_server(coordinator);
}

SIMULATION_TEST(GenerationLimitTest, ARunFinishesWithGenerationsAboveFourBillion) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  restart_with_last_generation(cluster, 4'000'000'000);
  cluster.finish_run();
}

SIMULATION_TEST(GenerationLimitTest, AnExhaustedClusterComputesNothingAndServesItsRuns) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  restart_with_last_generation(cluster, UINT32_MAX - 100'000);
  cluster.run_for(10s);
  const RunStatus status = cluster.find_run_status(kRun).value();
  EXPECT_EQ(status.state, RunState::kRunning);
  EXPECT_THAT(status.waiting_reason, testing::HasSubstr("generation numbers"));
  const uint32_t last_generation = read_cluster_state(cluster).last_generation();
  cluster.run_for(60s);
  EXPECT_EQ(read_cluster_state(cluster).last_generation(), last_generation);
  cluster.read_tick(kRun, status.committed_tick_count - 1);
}

SIMULATION_TEST(KnownIssueTest, ARunFinishesAfterFourMillionGenerations) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  restart_with_last_generation(cluster, UINT32_MAX - 100'000);
  cluster.run_for(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kFinished), "kFinished");
}

SIMULATION_TEST(GenerationLimitTest, TermsNeverWrapAround) {
  for (const uint32_t last_generation : {UINT32_MAX - 1000, UINT32_MAX}) {
    TestCluster cluster({3, 3, 1});
    cluster.start_run();
    // The exhaustion is logged as an error.
    cluster.disable_checks();
    restart_with_last_generation(cluster, last_generation);
    cluster.run_for(10s);
    EXPECT_EQ(read_cluster_state(cluster).last_generation(), last_generation);
    EXPECT_FALSE(cluster.get_coordinators()[0].get_coordinator().get_status().is_leader);
  }
}

}  // namespace
}  // namespace throng
