// Nodes that keep joining, leaving or restarting halt nothing.

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// Adds a node every 0.7 s, `count` times.
void start_joins(TestCluster& cluster, int count = 60) {
  if (count == 0) return;
  cluster.add_node(fmt::format("new-{}", count));
  cluster.get_system().events.schedule_event(700ms, [&cluster, count] { start_joins(cluster, count - 1); });
}

void expect_commit_within(TestCluster& cluster, RunId run, Duration timeout) {
  // Ticks that were durable before may still be committed.
  const Tick tick_count = cluster.get_checker().get_committed_tick_count(run) + 5;
  cluster.run_until(
      "the run commits", [&] { return cluster.get_checker().get_committed_tick_count(run) >= tick_count; },
      timeout);
}

SIMULATION_TEST(ChurnTest, JoiningNodesDelayNoNewLeader) {
  TestCluster cluster({4, 4, 2});
  cluster.options.ticks_per_second = 10;
  cluster.start_run();
  start_joins(cluster);
  cluster.run_for(2s);
  cluster.stop_server(*cluster.find_leader());
  expect_commit_within(cluster, kRun, 3s);
}

SIMULATION_TEST(ChurnTest, JoiningNodesDelayNoFork) {
  TestCluster cluster({4, 4, 1});
  cluster.start_run();
  cluster.finish_run();
  start_joins(cluster);
  const auto fork = make_closure_run(cluster.reference, 100);
  cluster.submit_run(*fork, fork->make_fork_request(kFork, {}, kRun, 100));
  cluster.run_until(
      "the fork computes", [&] { return cluster.get_checker().get_committed_tick_count(kFork) > 105; }, 2s);
}

SIMULATION_TEST(ChurnTest, DepartedNodesDelayNoTakeover) {
  TestCluster cluster({4, 4, 2});
  for (int round = 0; round < 12; ++round) {
    for (int index = 0; index < 100; ++index) cluster.add_node("new");
    cluster.run_for(100ms);
    for (Server& node : cluster.get_nodes()) {
      if (node.id >= 4) cluster.stop_server(node);
    }
  }
  cluster.options.ticks_per_second = 10;
  cluster.start_run(50);
  cluster.find_leader()->process->pause_process();
  expect_commit_within(cluster, kRun, 2500ms);
}

}  // namespace
}  // namespace throng
