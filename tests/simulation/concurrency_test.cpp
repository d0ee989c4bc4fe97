#include <gtest/gtest-spi.h>

#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;
constexpr RunId kSecondRun = 2;

std::set<NodeId> list_run_nodes(TestCluster& cluster, RunId run) {
  std::set<NodeId> nodes;
  for (const NodeStatus& node : cluster.get_status().nodes) {
    if (node.run == run) nodes.insert(node.id);
  }
  return nodes;
}

Tick count_ticks(TestCluster& cluster, RunId run) {
  return cluster.find_run_status(run)->committed_tick_count;
}

/// Starts a paced run, and then an unpaced one of another scenario.
void start_two_runs(TestCluster& cluster) {
  const RunOptions unpaced_options = cluster.options;
  cluster.options.ticks_per_second = 5;
  cluster.start_run();
  cluster.submit_run(get_test_run(0), get_test_run(0).make_request(kSecondRun, unpaced_options));
  cluster.run_until_committed(kSecondRun, 10);
}

SIMULATION_TEST(ConcurrencyTest, NodesMoveToASecondRunAndBackWithoutARecovery) {
  TestCluster cluster({6, 6, 1});
  start_two_runs(cluster);
  EXPECT_EQ(list_run_nodes(cluster, kRun).size(), 3);
  EXPECT_EQ(list_run_nodes(cluster, kSecondRun).size(), 3);
  EXPECT_EQ(cluster.run_until_finished(kSecondRun).counters.recovery_count, 0);
  cluster.run_for(2s);
  EXPECT_EQ(list_run_nodes(cluster, kRun).size(), 6);
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
  cluster.finish_run(kSecondRun);
}

SIMULATION_TEST(KnownIssueTest, ALeaderBuildsTheModelsOfTwoRunsConcurrently) {
  TestCluster cluster({6, 6, 1});
  start_two_runs(cluster);
  Server& leader = cluster.get_coordinators()[0];
  cluster.stop_server(leader);
  cluster.start_server(leader);
  // RunDriver builds a model in a task of this executor.
  leader.process->blocked_executors = {Executor::kSmallRead};
  cluster.run_for(10s);
  leader.process->blocked_executors.clear();
  std::set<uint64_t> consecutive_tasks;
  while (const std::optional<ComputeTask> task = leader.process->get_compute_task(Executor::kSmallRead)) {
    consecutive_tasks.insert(task->number);
    cluster.run_for(100us);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(consecutive_tasks.size(), 1), "actual: 2 vs 1");
}

SIMULATION_TEST(ConcurrencyTest, ARunGetsTheNodesThatDoNotMakeAnotherFaster) {
  TestCluster cluster({8, 8, 1});
  // It has few agents, but its fine partition uses any number of nodes.
  cluster.start_run();
  const ReferenceRun& small_run = get_test_run(0);
  cluster.submit_run(small_run, small_run.make_request(kSecondRun, {.ticks_per_second = 10}));
  cluster.run_until("the second run needs one owner", [&] {
    const std::optional<RunStatus> status = cluster.find_run_status(kSecondRun);
    return status && status->balance.useful_node_count == 1;
  });
  cluster.run_until(
      "it keeps that, a replica and a spare", [&] { return list_run_nodes(cluster, kRun).size() == 5; }, 3s);
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
  EXPECT_EQ(cluster.finish_run(kSecondRun).counters.recovery_count, 0);
}

SIMULATION_TEST(ConcurrencyTest, AnUrgentForkSuspendsItsParentUnderAnyLeader) {
  TestCluster cluster({3, 3, 2});
  cluster.options.ticks_per_second = 10;
  cluster.start_run();
  cluster.options.priority = 1;
  const auto fork = make_closure_run(cluster.reference, 20);
  cluster.submit_run(*fork, fork->make_fork_request(kSecondRun, cluster.options, kRun, 20));
  cluster.run_until_committed(kSecondRun, 40);
  const Tick parent_count = count_ticks(cluster, kRun);
  cluster.stop_server(*cluster.find_leader());
  cluster.run_until_committed(kSecondRun, 60);
  const Tick later_count = count_ticks(cluster, kRun);
  // A new leader may resume the parent until it has loaded the fork.
  EXPECT_LE(later_count, parent_count + 5);
  EXPECT_EQ(cluster.run_until_finished(kSecondRun).priority, 1);
  EXPECT_LE(count_ticks(cluster, kRun), later_count + 5);
  cluster.finish_run();
}

SIMULATION_TEST(ConcurrencyTest, RecomputationsOfFinishedRunsDoNotSuspendARunningRun) {
  TestCluster cluster({2, 2, 1});
  const std::vector<RunId> finished_runs = {2, 3, 4};
  for (const RunId run : finished_runs) {
    cluster.submit_run(get_test_run(0), get_test_run(0).make_request(run, cluster.options));
    cluster.run_until_finished(run);
  }
  for (int index = 2; index < 6; ++index) cluster.add_node(fmt::format("host-{}", index));
  cluster.options.ticks_per_second = 1;
  cluster.start_run(10);
  cluster.destroy_nodes(kRun, {NodeId{0}, NodeId{1}});
  for (int index = 0; index < 30; ++index) {
    const Tick tick_count = count_ticks(cluster, kRun);
    cluster.run_for(3s);
    ASSERT_GT(count_ticks(cluster, kRun), tick_count) << "after " << 3 * index << " s";
  }
  cluster.run_until_replicated();
  ASSERT_EQ(cluster.find_run_status(kRun)->state, RunState::kRunning);
  for (const RunId run : finished_runs) cluster.check_disks(run, 2);
}

SIMULATION_TEST(ConcurrencyTest, AFailedNodeCostsTheOtherRunNothing) {
  TestCluster cluster({8, 8, 1});
  start_two_runs(cluster);
  const std::set<NodeId> nodes = list_run_nodes(cluster, kSecondRun);
  for (const NodeStatus& node : cluster.get_status().nodes) {
    if (node.run != kRun || node.region_count == 0) continue;
    cluster.stop_server(cluster.get_nodes()[node.id]);
    break;
  }
  cluster.run_for(1s);
  EXPECT_EQ(list_run_nodes(cluster, kSecondRun), nodes);
  EXPECT_EQ(cluster.run_until_finished(kSecondRun).counters.recovery_count, 0);
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 1);
}

SIMULATION_TEST(ConcurrencyTest, AForkComputesBesideItsParentFromRecordsOnTheParentsNodes) {
  TestCluster cluster({6, 6, 1});
  cluster.options.ticks_per_second = 10;
  cluster.start_run(120);
  cluster.options.ticks_per_second = 0;
  const auto fork = make_closure_run(cluster.reference, 110);
  cluster.submit_run(*fork, fork->make_fork_request(kSecondRun, cluster.options, kRun, 110));
  const RunStatus status = cluster.run_until_finished(kSecondRun);
  EXPECT_EQ(status.counters.recovery_count, 0);
  EXPECT_LT(count_ticks(cluster, kRun), cluster.reference.get_tick_count());
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
  cluster.finish_run(kSecondRun);
}

SIMULATION_TEST(ConcurrencyTest, OnTwoNodesARunOfAnotherScenarioSuspendsALongOne) {
  TestCluster cluster({2, 2, 1});
  start_two_runs(cluster);
  const Tick tick_count = count_ticks(cluster, kRun);
  cluster.run_until_committed(kSecondRun, 30);
  EXPECT_EQ(count_ticks(cluster, kRun), tick_count);
  EXPECT_EQ(cluster.find_run_status(kRun)->waiting_reason, "nodes that other runs use");
  cluster.finish_run(kSecondRun);
  cluster.finish_run();
}

SIMULATION_TEST(KnownIssueTest, LostTicksOfASuspendedRunAreRefilled) {
  TestCluster cluster({2, 2, 1});
  cluster.has_damaged_disks = true;
  cluster.options.ticks_per_second = 0.1;
  // After 150 s, the run yields its nodes for over two minutes.
  cluster.start_run(16);
  cluster.submit_run(get_test_run(0), get_test_run(0).make_request(kSecondRun, cluster.options));
  cluster.run_until_committed(kSecondRun, 1);
  for (Server& node : cluster.get_nodes()) {
    cluster.stop_server(node);
    std::erase_if(node.disk.files, [](const auto& file) {
      return file.first.find(fmt::format("/{:016x}/state-", kRun)) != std::string::npos;
    });
    cluster.start_server(node);
  }
  cluster.run_for(100s);
  ASSERT_EQ(cluster.find_run_status(kRun)->waiting_reason, "nodes that other runs use");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster.get_status().under_replicated_record_count, 0),
                          "under_replicated");
  cluster.delete_run(kSecondRun);
  cluster.run_until_replicated();
  cluster.read_tick(kRun, 10);
}

SIMULATION_TEST(ConcurrencyTest, OnTwoNodesAShortRunOfTheSameScenarioSuspendsALongOne) {
  TestCluster cluster({2, 2, 1});
  cluster.options.ticks_per_second = 10;
  cluster.start_run();
  RunDefinition definition = cluster.reference.get_definition();
  definition.last_tick = 10;
  const ReferenceRun short_run(cluster.reference.get_world(), definition);
  cluster.submit_run(short_run, short_run.make_request(kSecondRun, cluster.options));
  cluster.run_until_finished(kSecondRun);
  EXPECT_LT(count_ticks(cluster, kRun), 50);
  cluster.finish_run();
}

SIMULATION_TEST(ConcurrencyTest, BothRunsContinueUnderANewLeader) {
  TestCluster cluster({6, 3, 2});
  start_two_runs(cluster);
  const Tick tick_count = count_ticks(cluster, kRun);
  cluster.stop_server(*cluster.find_leader());
  cluster.run_until_committed(kRun, tick_count + 10);
  EXPECT_EQ(cluster.find_run_status(kSecondRun)->state, RunState::kRunning);
  cluster.finish_run(kSecondRun);
  cluster.finish_run();
}

SIMULATION_TEST(ConcurrencyTest, NoQueuedRunOvertakesARunningOneUnderANewLeader) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    TestCluster cluster({3, 3, 1 + static_cast<uint32_t>(seed % 2)}, seed);
    cluster.options.ticks_per_second = 5;
    cluster.start_run(10);
    cluster.submit_run(cluster.reference, cluster.reference.make_request(kSecondRun, cluster.options));
    cluster.run_until_answered(kSecondRun);
    Server& leader = *cluster.find_leader();
    cluster.stop_server(leader);
    cluster.run_for(2s);
    cluster.start_server(leader);
    cluster.run_until_committed(kRun, 50);
    EXPECT_EQ(cluster.find_run_status(kSecondRun)->state, RunState::kQueued) << "seed " << seed;
  }
}

}  // namespace
}  // namespace throng
