// The counter of terms and generations has 32 bits, and each takes 1,000 numbers.

#include "protocol/common/messenger.h"
#include "simulation/cluster_state.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;

void restart_with_counter(TestCluster& cluster, uint32_t counter) {
  Server& coordinator = cluster.get_coordinators()[0];
  cluster.stop_server(coordinator);
  cluster.run_for(1s);
  cluster.get_system().metadata = edit_metadata(cluster, [&](wire::ClusterState& state) {
    state.set_last_generation(make_generation(get_incarnation(state.last_generation()), counter));
  });
  cluster.start_server(coordinator);
}

SIMULATION_TEST(GenerationLimitTest, ARunFinishesWhateverTheCounter) {
  for (const uint32_t counter : {4'000'000'000U, UINT32_MAX - 100'000, UINT32_MAX - 1000, UINT32_MAX}) {
    TestCluster cluster({3, 3, 1});
    cluster.start_run();
    const Generation limit = make_generation(get_incarnation(read_cluster_state(cluster).term()), counter);
    restart_with_counter(cluster, counter);
    cluster.finish_run();
    EXPECT_GT(read_cluster_state(cluster).term(), limit);
    for (const Tick tick : {0U, cluster.reference.get_tick_count() - 1}) cluster.read_tick(kRun, tick);
  }
}

SIMULATION_TEST(GenerationLimitTest, TheCounterOverflowsWithinATerm) {
  TestCluster cluster({3, 3, 1});
  cluster.options.ticks_per_second = 2;
  cluster.start_run(5);
  restart_with_counter(cluster, UINT32_MAX - 5000);
  for (int index = 0; index < 6; ++index) {
    cluster.run_for(6s);
    Server& node = cluster.find_busiest_node();
    cluster.stop_server(node);
    cluster.start_server(node);
  }
  const wire::ClusterState state = read_cluster_state(cluster);
  EXPECT_GT(get_incarnation(state.last_generation()), get_incarnation(state.term()));
  cluster.finish_run();
}

}  // namespace
}  // namespace throng
