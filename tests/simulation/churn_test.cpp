// Nodes that keep joining, leaving or restarting halt nothing.

#include <gtest/gtest-spi.h>

#include "protocol/common/timing.h"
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

SIMULATION_TEST(ChurnTest, JoiningNodesDelayNoRecoveryOfTheClusterIdAndTheRunList) {
  TestCluster cluster({4, 4, 1});
  cluster.options.ticks_per_second = 10;
  cluster.options.initial_node_count = 0;
  cluster.start_run();
  start_joins(cluster);
  cluster.get_coordinators().front().disk.files.clear();
  restore_metadata(cluster, {}, {}, 0s);
  expect_commit_within(cluster, kRun, 8s);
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

SIMULATION_TEST(ChurnTest, ANodeInACrashLoopDelaysNoDrain) {
  TestCluster cluster({6, 6, 1});
  std::vector<std::unique_ptr<ReferenceRun>> references;
  for (RunId run = 1; run <= 8; ++run) {
    submit_and_wait(cluster, *references.emplace_back(make_short_run(0, run)), run);
    cluster.finish_run(run);
  }
  cluster.start_crash_loop(cluster.get_nodes()[5]);
  cluster.run_for(10s);
  cluster.stop_server(cluster.get_nodes()[1]);
  for (const NodeId node : {NodeId{0}, NodeId{1}}) EXPECT_EQ(request_drain(cluster, node), "");
  cluster.run_until(
      "both nodes are drained", [&] { return cluster.get_status().drained_nodes.size() == 2; }, 15s);
  for (const size_t index : {0, 5}) cluster.stop_server(cluster.get_nodes()[index]);
  for (RunId run = 1; run <= 8; ++run) cluster.check_disks(run, 2);
}

SIMULATION_TEST(ChurnTest, TheIdsOfReplacedNodesExpireUntilTheyReturn) {
  TestCluster cluster({4, 4, 1});
  auto& nodes = cluster.get_nodes();
  cluster.start_run();
  for (const size_t index : {2, 3}) {
    cluster.finish_run();
    cluster.stop_server(nodes[index]);
    cluster.run_for(5s);
  }
  cluster.forget_run(kRun);
  EXPECT_THROW(open_run(cluster, 7), UnavailableError);
  cluster.run_for(timing::kDepartureTime);
  for (const bool is_store_lost : {false, true}) {
    if (is_store_lost) restore_metadata(cluster, {}, {&nodes[2], &nodes[3]});
    EXPECT_TRUE(cluster.get_status().is_confirmed);
    EXPECT_EQ(cluster.get_status().nodes.size(), 2);
    EXPECT_THAT(read_cluster_state(cluster).known_nodes(), testing::ElementsAre(0, 1));
    EXPECT_THROW(open_run(cluster, 7), InputError);
  }
  EXPECT_EQ(request_drain(cluster, NodeId{3}), "");
  cluster.start_server(nodes[2]);
  cluster.run_for(2s);
  EXPECT_EQ(find_node_state(cluster, NodeId{2}), NodeState::kLive);
  EXPECT_THAT(read_cluster_state(cluster).known_nodes(), testing::ElementsAre(0, 1, 2));
}

// stale-expiry-of-returned-node.
SIMULATION_TEST(KnownIssueTest, ANodeThatReturnedAfterItsExpiryIsAwaitedIfOnlyAStaleNodeAnswers) {
  TestCluster cluster({3, 3, 1});
  auto& nodes = cluster.get_nodes();
  cluster.start_run();
  cluster.finish_run();
  cluster.forget_run(kRun);
  cluster.stop_server(nodes[0]);
  cluster.run_for(timing::kDepartureTime + 1min);
  ASSERT_THAT(read_cluster_state(cluster).expired_nodes(), testing::ElementsAre(0));
  cluster.stop_server(nodes[2]);
  cluster.start_server(nodes[0]);
  cluster.run_for(3s);
  restore_metadata(cluster, {}, {&nodes[0], &nodes[1]});
  const bool is_confirmed = cluster.get_status().is_confirmed;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_confirmed), "is_confirmed");
}

SIMULATION_TEST(ChurnTest, NoIdExpiresWhileItsNodeMayHaveTheOnlyCopyOfARun) {
  TestCluster cluster({4, 4, 1});
  auto& nodes = cluster.get_nodes();
  cluster.start_run();
  cluster.finish_run();
  cluster.forget_run(kRun);
  restore_metadata(cluster, std::map(cluster.get_system().metadata), {&nodes[2], &nodes[3]});
  cluster.run_for(timing::kDepartureTime + 1min);
  EXPECT_THAT(cluster.get_status().awaited_nodes, testing::ElementsAre(2, 3));
}

}  // namespace
}  // namespace throng
