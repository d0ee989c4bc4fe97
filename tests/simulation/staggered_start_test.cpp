// After a power loss, some nodes start long before the others.

#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;

size_t count_file_bytes(const Server& node, std::string_view name) {
  size_t count = 0;
  for (const auto& [path, file] : node.disk.files)
    count += path.find(name) == std::string::npos ? 0 : file.bytes.size();
  return count;
}

size_t count_state_bytes(TestCluster& cluster) {
  size_t count = 0;
  for (const Server& node : cluster.get_nodes()) count += count_file_bytes(node, "/state-");
  return count;
}

/// Stops all servers, and starts the coordinator and two holders of the history.
void restart_two_nodes(TestCluster& cluster, std::optional<Executor> failing_executor) {
  cluster.has_damaged_disks = true;
  cluster.stop_server(cluster.get_coordinators()[0]);
  int started_count = 0;
  for (Server& node : cluster.get_nodes()) cluster.stop_server(node);
  cluster.run_for(1s);
  for (Server& node : cluster.get_nodes()) {
    if (count_file_bytes(node, "/history-") == 0 || ++started_count > 2) continue;
    cluster.start_server(node);
    node.process->failing_executor = failing_executor;
  }
  cluster.start_server(cluster.get_coordinators()[0]);
}

void start_all_nodes(TestCluster& cluster) {
  for (Server& node : cluster.get_nodes()) {
    cluster.start_server(node);
    node.process->failing_executor.reset();
  }
}

SIMULATION_TEST(StaggeredStartTest, ARecomputationEndsWhenTheCopiesReturn) {
  const auto square = make_square_run(40, 900, 1500);
  const auto reference = std::make_unique<ReferenceRun>(square->get_world(), square->get_definition());
  TestCluster cluster({6, 6, 1});
  // Under retention a generation recomputes the lost ticks, and no refill does.
  cluster.options.retained_tick_count = 10'000;
  cluster.submit_run(*reference, reference->make_request(kRun, cluster.options));
  cluster.finish_run();
  const size_t byte_count = count_state_bytes(cluster);
  restart_two_nodes(cluster, std::nullopt);
  cluster.run_for(20s);
  cluster.run_until("the recomputation starts",
                    [&] { return cluster.find_run_status(kRun)->region_count > 0; });
  cluster.get_system().timing.compute = 200ms;
  const size_t repaired_byte_count = count_state_bytes(cluster);
  start_all_nodes(cluster);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.find_run_status(kRun)->generation, 0);
  cluster.finish_run();
  EXPECT_LT(count_state_bytes(cluster) - repaired_byte_count, byte_count / 2);
}

SIMULATION_TEST(StaggeredStartTest, ARunThatTheFirstNodesCannotComputeDoesNotFail) {
  for (const RunState state : {RunState::kRunning, RunState::kFinished}) {
    TestCluster cluster({6, 6, 1});
    cluster.start_run(120);
    if (state == RunState::kFinished) cluster.finish_run();
    // The failed generations are logged as errors.
    cluster.disable_checks();
    restart_two_nodes(cluster, Executor::kTables);
    cluster.run_for(60s);
    ASSERT_EQ(cluster.find_run_status(kRun)->state, state);
    start_all_nodes(cluster);
    cluster.run_for(60s);
    EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kFinished);
    EXPECT_EQ(cluster.find_run_status(kRun)->error, "");
    EXPECT_EQ(cluster.get_status().under_replicated_record_count, 0);
  }
}

}  // namespace
}  // namespace throng
