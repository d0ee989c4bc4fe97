#include <gtest/gtest-spi.h>

#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSlowDiskDelay = 1100ms;

/// A cluster whose run keeps eight nodes busy for half a minute.
class LongRunCluster : public TestCluster {
 public:
  explicit LongRunCluster(Tick round_ticks = 1)
      : TestCluster({8, 8, 1}), run_(make_square_run(400, round_ticks == 1 ? 1500 : 4000, 400)) {
    options.round_ticks = round_ticks;
    get_system().timing.compute = 10ms;
    options.split_threshold = 12;
    submit_run(*run_, run_->make_request(kRun, options));
    run_until_committed(kRun, 100);
  }

  Tick count_ticks_in(Duration duration) {
    const Tick tick_count = find_run_status(kRun)->committed_tick_count;
    run_for(duration);
    return find_run_status(kRun)->committed_tick_count - tick_count;
  }

 private:
  const std::unique_ptr<ReferenceRun> run_;
};

void check_slow_node(Duration SimulatedProcess::* delay, Duration value, Tick round_ticks = 1) {
  LongRunCluster cluster(round_ticks);
  const Tick healthy_tick_count = cluster.count_ticks_in(2s);
  Server& node = cluster.find_busiest_node();
  (*node.process).*delay = value;
  cluster.run_for(4s);
  EXPECT_GE(cluster.count_ticks_in(2s), 0.85 * healthy_tick_count);
  cluster.run_for(6s);
  EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kQuarantined);
  (*node.process).*delay = {};
  cluster.run_until(
      "the node owns regions again", [&] { return cluster.get_node_status(node.id).region_count > 0; }, 10s);
  EXPECT_EQ(cluster.find_run_status(TestCluster::kRun)->counters.recovery_count, 1);
}

SIMULATION_TEST(SlowNodeTest, ANodeWhosePacketsAreLateLeavesUntilItIsFastAgain) {
  check_slow_node(&SimulatedProcess::send_delay, 100ms);
}

SIMULATION_TEST(SlowNodeTest, ANodeWhosePacketsAreLateAlsoLeavesARunWithAdaptiveRounds) {
  check_slow_node(&SimulatedProcess::send_delay, 100ms, 0);
}

SIMULATION_TEST(SlowNodeTest, ANodeWithASlowDiskLeavesUntilItIsFastAgain) {
  check_slow_node(&SimulatedProcess::disk_delay, kSlowDiskDelay);
}

SIMULATION_TEST(SlowNodeTest, ANodeWithMuchStealTimeOwnsNothingAndReturnsWithoutARecovery) {
  LongRunCluster cluster;
  Server& node = cluster.find_busiest_node();
  for (int period = 0; period < 40; ++period) {
    node.process->stolen_time += 50ms;
    cluster.run_for(100ms);
  }
  EXPECT_EQ(cluster.get_node_status(node.id).region_count, 0);
  EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kLive);
  cluster.run_until(
      "the node owns regions again", [&] { return cluster.get_node_status(node.id).region_count > 0; }, 10s);
  EXPECT_EQ(cluster.find_run_status(TestCluster::kRun)->counters.recovery_count, 0);
}

SIMULATION_TEST(SlowNodeTest, ALargeRunOmitsANodeThatIsLateByLessThanARoundWithoutARecovery) {
  constexpr uint32_t kNodeCount = 36;
  const std::unique_ptr<ReferenceRun> run = make_square_run(400, 1000, 400);
  TestCluster cluster({kNodeCount, kNodeCount, 1});
  cluster.get_system().timing.compute = 40ms;
  cluster.options.round_ticks = 5;
  cluster.options.split_threshold = 6;
  cluster.submit_run(*run, run->make_request(TestCluster::kRun, cluster.options));
  cluster.run_until_committed(TestCluster::kRun, 60);
  Server& node = cluster.find_busiest_node();
  node.process->send_delay = 100ms;
  cluster.run_until(
      "the node owns nothing", [&] { return cluster.get_node_status(node.id).region_count == 0; }, 8s);
  node.process->send_delay = {};
  cluster.run_until(
      "the node owns regions again", [&] { return cluster.get_node_status(node.id).region_count > 0; }, 20s);
  EXPECT_EQ(cluster.find_run_status(TestCluster::kRun)->counters.recovery_count, 0);
  // A relapse shows that the fault lasts.
  node.process->send_delay = 100ms;
  cluster.run_for(4s);
  EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kQuarantined);
}

SIMULATION_TEST(SlowNodeTest, TheSlowOwnerOfASingleRegionLeaves) {
  TestCluster cluster({6, 6, 1});
  cluster.options.split_threshold = 0;
  cluster.options.ticks_per_second = 10;
  cluster.start_run();
  Server& node = cluster.find_busiest_node();
  node.process->send_delay = 300ms;
  cluster.run_for(6s);
  EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kQuarantined);
  EXPECT_EQ(cluster.run_until_finished(TestCluster::kRun).counters.recovery_count, 1);
}

SIMULATION_TEST(SlowNodeTest, ShortDelaysAndDelaysOfAllNodesEvictNobody) {
  LongRunCluster cluster;
  for (Server& node : cluster.get_nodes()) {
    node.process->send_delay = 100ms;
    cluster.run_for(400ms);
    node.process->send_delay = {};
    cluster.run_for(1s);
  }
  for (Server& node : cluster.get_nodes()) node.process->send_delay = 30ms;
  cluster.run_for(5s);
  for (Server& node : cluster.get_nodes()) node.process->disk_delay = 400ms;
  EXPECT_GT(cluster.count_ticks_in(5s), 0);
  EXPECT_EQ(cluster.find_run_status(TestCluster::kRun)->counters.recovery_count, 0);
}

SIMULATION_TEST(SlowNodeTest, AWriteDelayThatEvictsOneNodeEvictsNoneIfAllHaveIt) {
  LongRunCluster cluster;
  for (Server& node : cluster.get_nodes()) node.process->disk_delay = kSlowDiskDelay;
  EXPECT_GT(cluster.count_ticks_in(15s), 0);
  EXPECT_EQ(cluster.find_run_status(TestCluster::kRun)->counters.recovery_count, 0);
}

SIMULATION_TEST(SlowNodeTest, ALateLeaderEvictsNobody) {
  // With few regions per node, some nodes exchange few messages with peers.
  for (const uint32_t split_threshold : {60, 120}) {
    const std::unique_ptr<ReferenceRun> run = make_square_run(400, 300, 400);
    TestCluster cluster({16, 16, 1});
    cluster.get_system().timing.compute = 10ms;
    cluster.options.split_threshold = split_threshold;
    cluster.submit_run(*run, run->make_request(TestCluster::kRun, cluster.options));
    cluster.run_until_committed(TestCluster::kRun, 50);
    cluster.find_leader()->process->send_delay = 100ms;
    EXPECT_EQ(cluster.run_until_finished(TestCluster::kRun).counters.recovery_count, 0) << split_threshold;
  }
}

SIMULATION_TEST(SlowNodeTest, ANodeWithSlowReadsDoesNotHaltANewLeader) {
  TestCluster cluster;
  cluster.start_run();
  Server& node = cluster.find_busiest_node();
  node.process->read_delay = 100s;
  cluster.stop_server(*cluster.find_leader());
  cluster.run_until_finished(TestCluster::kRun);
  EXPECT_LT(cluster.get_longest_commit_gap(), 20s);
  EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kQuarantined);
  cluster.run_until_replicated();
  node.process->read_delay = {};
  cluster.run_until("the node returns",
                    [&] { return cluster.get_node_status(node.id).state == NodeState::kLive; });
}

SIMULATION_TEST(SlowNodeTest, SlowReadsOfAllNodesEvictOnlyOne) {
  TestCluster cluster;
  cluster.start_run();
  for (Server& node : cluster.get_nodes()) {
    node.process->read_delay = 20s;
    node.process->post_task(Executor::kRead, [] {}, [](Duration) {});
  }
  cluster.run_for(30s);
  EXPECT_EQ(std::ranges::count(cluster.get_status().nodes, NodeState::kQuarantined, &NodeStatus::state), 1);
}

SIMULATION_TEST(SlowNodeTest, ANodeWithSlowReadsReturnsWhenAnotherHostFails) {
  for (const uint32_t node_count : {3U, 5U}) {
    TestCluster cluster({node_count, node_count, 1});
    cluster.start_run();
    cluster.finish_run();
    Server& node = cluster.get_nodes()[0];
    node.process->read_delay = 12s;
    node.process->post_task(Executor::kRead, [] {}, [](Duration) {});
    cluster.run_until("the node is quarantined",
                      [&] { return cluster.get_node_status(node.id).state == NodeState::kQuarantined; });
    node.process->read_delay = {};
    cluster.stop_server(cluster.get_nodes()[1]);
    cluster.run_for(3s);
    EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kLive);
  }
}

/// Whether a run commits within 40 s after `inject_fault`, with each of many seeds. They vary the holders of
/// the world file, which need not fetch it from another node.
bool do_all_runs_start(const std::function<void(TestCluster&)>& inject_fault) {
  for (uint64_t seed = 0; seed < 48; ++seed) {
    TestCluster cluster({5, 5, 1}, seed);
    cluster.run_for(10s);
    inject_fault(cluster);
    cluster.submit_run(cluster.reference, cluster.reference.make_request(TestCluster::kRun, cluster.options));
    const Time deadline = cluster.get_time() + 40s;
    const auto has_committed = [&] {
      return cluster.get_checker().get_committed_tick_count(TestCluster::kRun) > 0;
    };
    cluster.run_until("a commit or the deadline",
                      [&] { return has_committed() || cluster.get_time() >= deadline; });
    if (!has_committed()) return false;
  }
  return true;
}

SIMULATION_TEST(SlowNodeTest, SlowReadsBesideADeadHostDoNotHaltARun) {
  EXPECT_TRUE(do_all_runs_start([](TestCluster& cluster) {
    cluster.stop_server(cluster.get_nodes()[1]);
    cluster.get_nodes()[0].process->read_delay = 100s;
  }));
}

SIMULATION_TEST(KnownIssueTest, SlowReadsBesideADeadHostDoNotDelayADrain) {
  TestCluster cluster({5, 5, 1});
  cluster.start_run();
  cluster.finish_run();
  cluster.stop_server(cluster.get_nodes()[1]);
  cluster.get_nodes()[0].process->read_delay = 100s;
  cluster.call_leader([](Coordinator& leader, const Callback<>& callback) {
    leader.set_draining(NodeId(2), true, callback);
  });
  cluster.run_for(40s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster.get_node_status(NodeId(2)).state, NodeState::kDrained),
                          "kDrained");
}

SIMULATION_TEST(SlowNodeTest, AHostWhoseCopiesWereReplacedDoesNotPreventAQuarantineForSlowReads) {
  TestCluster cluster({5, 5, 1});
  cluster.start_run();
  cluster.finish_run();
  cluster.stop_server(cluster.get_nodes()[1]);
  cluster.run_for(20s);
  Server& node = cluster.get_nodes()[0];
  node.process->read_delay = 100s;
  node.process->post_task(Executor::kRead, [] {}, [](Duration) {});
  cluster.run_for(15s);
  ASSERT_EQ(cluster.get_node_status(node.id).state, NodeState::kQuarantined);
  cluster.finish_run();
  // After its return the host may receive records again.
  cluster.start_server(cluster.get_nodes()[1]);
  cluster.run_for(2s);
  cluster.stop_server(cluster.get_nodes()[1]);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kLive);
}

/// A cluster with a finished run, in which a holder of `last_tick` reads slowly, but too fast for a
/// quarantine.
struct SlowReadCluster : TestCluster {
  explicit SlowReadCluster(Duration read_delay) : TestCluster({5, 5, 1}) {
    start_run();
    finish_run();
    SimulatedProcess& holder = *get_nodes()[list_holders(kRun)[0]].process;
    holder.read_delay = read_delay;
    holder.reads_per_second = 50;
    last_tick = find_run_status(kRun)->committed_tick_count - 1;
  }

  Tick last_tick;
};

SIMULATION_TEST(SlowNodeTest, QueuedReadsAboveTheMinimumRateDoNotHaltARun) {
  SlowReadCluster cluster(1s);
  for (Tick index = 0; index < 300; ++index)
    cluster.start_read(*cluster.find_leader(), TestCluster::kRun, cluster.last_tick - index % 2, kEverywhere,
                       [](bool) {});
  cluster.run_for(1s);
  constexpr RunId kNewRun = TestCluster::kRun + 1;
  cluster.submit_run(cluster.reference, cluster.reference.make_request(kNewRun, cluster.options));
  cluster.run_for(20s);
  EXPECT_GT(cluster.find_run_status(kNewRun).value_or(RunStatus()).committed_tick_count, 0);
  EXPECT_EQ(std::ranges::count(cluster.get_status().nodes, NodeState::kLive, &NodeStatus::state), 5);
}

SIMULATION_TEST(SlowNodeTest, ReadsPreferTheHolderThatHasNotAnsweredLate) {
  SlowReadCluster cluster(5s);
  const Time start_time = cluster.get_time();
  for (Tick index = 0; index < 10; ++index)
    cluster.read_tick(TestCluster::kRun, cluster.last_tick - index % 2);
  EXPECT_LT(cluster.get_time() - start_time, 10s);
  cluster.stop_server(cluster.get_nodes()[cluster.list_holders(TestCluster::kRun)[1]]);
  cluster.read_tick(TestCluster::kRun, cluster.last_tick);
  EXPECT_LT(cluster.get_time() - start_time, 20s);
}

SIMULATION_TEST(KnownIssueTest, ASlowInventoryAboveTheMinimumRateDoesNotHaltARun) {
  const bool have_all_started = do_all_runs_start([](TestCluster& cluster) {
    cluster.get_nodes()[0].process->read_delay = 100s;
    cluster.get_nodes()[0].process->reads_per_second = 50;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(have_all_started), "have_all_started");
}

}  // namespace
}  // namespace throng
