// An event that concerns every listed run makes the leader call runs x nodes, but not at once.

#include <gtest/gtest-spi.h>

#include <ranges>

#include "protocol/common/messenger.h"
#include "simulation/run_list_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRunCount = 100;
constexpr uint32_t kNodeCount = 40;

/// Counts the inventory and scrub requests of the coordinator, by intervals of 10 ms.
class ManyRunCluster : public TestCluster {
 public:
  ManyRunCluster()
      : TestCluster({.node_count = 4, .host_count = 4, .coordinator_count = 1, .scrub_interval = 24h}) {
    options = {.split_threshold = 1000};
    get_system().timing.compute = 1ms;
    for (RunId run = 1; run <= kRunCount; ++run) {
      submit_and_wait(*this, *short_run_, run);
      run_until_finished(run);
      forget_run(run);
    }
    // A new leader then reads the specs of the others together, when all nodes have registered.
    options.ticks_per_second = 0.1;
    submit_and_wait(*this, reference, kRunCount + 1);
    get_system().send_listener = [this](const Address&, const Address&, const Message& message) {
      const auto envelope = parse_message<wire::Envelope>(message.envelope);
      if (envelope.has_inventory_request() || envelope.has_scrub_request())
        ++request_counts_[get_time() / 10ms];
      manifest_counts[get_time()] += envelope.has_store_manifest_request() ? 1 : 0;
      lifecycle_counts[get_time()] += envelope.sweep_request().lifecycles_size();
    };
  }

  void add_nodes() {
    while (get_nodes().size() < kNodeCount) add_node(fmt::format("host-{}", get_nodes().size()));
  }

  /// Returns the most requests of one interval, from the previous call until all runs are audited.
  size_t count_peak_requests() {
    run_for(2s);
    run_until_replicated();
    size_t peak_count = 0;
    size_t total_count = 0;
    for (const auto& [interval, count] : std::exchange(request_counts_, {})) {
      peak_count = std::max(peak_count, count);
      total_count += count;
    }
    EXPECT_GE(total_count, kRunCount * (kNodeCount - 4));
    return peak_count;
  }

  /// By the instant at which they were sent.
  std::map<Time, int> manifest_counts;
  std::map<Time, int> lifecycle_counts;

 private:
  const std::shared_ptr<const ReferenceRun> short_run_ = make_square_run(1, 3, 20'000);
  std::map<int64_t, size_t> request_counts_;
};

SIMULATION_TEST(BroadcastPacingTest, NoEventMakesTheLeaderCallAllNodesForAllRunsAtOnce) {
  constexpr size_t kMaxPeakCount = 700;
  ManyRunCluster cluster;
  cluster.add_nodes();
  EXPECT_LT(cluster.count_peak_requests(), kMaxPeakCount) << "after a scale-out";

  Server& coordinator = cluster.get_coordinators()[0];
  cluster.stop_server(coordinator);
  cluster.manifest_counts.clear();
  cluster.start_server(coordinator);
  EXPECT_LT(cluster.count_peak_requests(), kMaxPeakCount) << "after a restart of the leader";
  EXPECT_LT(std::ranges::max(cluster.manifest_counts | std::views::values), 150);

  for (const int node : {0, 1}) cluster.give_notice(cluster.get_nodes()[node]);
  cluster.run_until("the nodes exit",
                    [&] { return !cluster.get_nodes()[0].process && !cluster.get_nodes()[1].process; });
  for (const int node : {0, 1}) EXPECT_TRUE(cluster.get_nodes()[node].has_exited_as_dispensable);
  for (RunId run = 1; run <= kRunCount; ++run) cluster.check_disks(run, 2);
  EXPECT_LT(cluster.count_peak_requests(), kMaxPeakCount) << "after a departure";
}

/// Has a finished run, then many queued or finished ones, and a node that restarts periodically.
class QueuedRunCluster : public TestCluster {
 public:
  QueuedRunCluster(bool has_finished_runs, Duration restart_period)
      : TestCluster({.node_count = 4, .host_count = 4, .coordinator_count = 1, .scrub_interval = 24h}),
        restart_period_(restart_period) {
    options = {.split_threshold = 1000};
    submit_and_wait(*this, reference, kRun);
    run_until_finished(kRun);
    get_system().timing.compute = 1ms;
    if (!has_finished_runs) options.ticks_per_second = 0.01;
    for (RunId run = kRun + 1; run <= 2 * kRunCount; ++run) {
      submit_and_wait(*this, has_finished_runs ? *short_run_ : reference, run);
      if (has_finished_runs) run_until_finished(run);
      forget_run(run);
    }
    while (get_nodes().size() < kNodeCount) add_node(fmt::format("host-{}", get_nodes().size()));
    run_for(10s);
    restart_node();
    run_for(4s);
  }

  Server& find_holder() { return get_nodes()[list_holders(kRun).front()]; }

  bool hand_over_run() {
    Server& holder = find_holder();
    give_notice(holder, 10s);
    run_until("the node exits", [&] { return !holder.process; });
    return holder.has_exited_as_dispensable;
  }

 private:
  void restart_node() {
    stop_server(get_nodes().back());
    start_server(get_nodes().back());
    get_system().events.schedule_event(restart_period_, [this] { restart_node(); });
  }

  const Duration restart_period_;
  const std::shared_ptr<const ReferenceRun> short_run_ = make_square_run(1, 3, 20'000);
};

SIMULATION_TEST(BroadcastPacingTest, QueuedRunsDoNotStarveTheRepairOfAFinishedRun) {
  QueuedRunCluster cluster(false, 40ms);
  Server& holder = cluster.find_holder();
  cluster.stop_server(holder);
  holder.disk.files.clear();
  cluster.run_for(6s);
  cluster.check_disks(TestCluster::kRun, 2);
}

SIMULATION_TEST(BroadcastPacingTest, QueuedRunsDoNotKeepALeavingNodeWhileAnotherRestarts) {
  QueuedRunCluster cluster(false, 700ms);
  ASSERT_TRUE(cluster.hand_over_run());
  cluster.check_disks(TestCluster::kRun, 2);
}

// L6.
SIMULATION_TEST(KnownIssueTest, ManyRunsWithTicksDoNotKeepALeavingNodeWhileAnotherRestarts) {
  QueuedRunCluster cluster(true, 700ms);
  const bool is_handed_over = cluster.hand_over_run();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_handed_over), "is_handed_over");
}

// L6.
SIMULATION_TEST(KnownIssueTest, OneSweepDoesNotSendAllLifecyclesToAllNewNodes) {
  ManyRunCluster cluster;
  cluster.add_nodes();
  cluster.run_for(5s);
  const int peak_count = std::ranges::max(cluster.lifecycle_counts | std::views::values);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(peak_count, 2200), "peak_count");
}

}  // namespace
}  // namespace throng
