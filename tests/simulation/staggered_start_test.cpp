// After a power loss, some nodes start long before the others.

#include <gtest/gtest-spi.h>

#include "protocol/common/messenger.h"
#include "protocol/coordinator/archive/record_audit.h"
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
  // Repair's copies become surplus meanwhile.
  const auto count_computed_bytes = [&] {
    return count_state_bytes(cluster) - cluster.count_stored_bytes("/state-repair-");
  };
  const size_t stored_byte_count = count_state_bytes(cluster);
  const size_t computed_byte_count = count_computed_bytes();
  start_all_nodes(cluster);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.find_run_status(kRun)->generation, 0);
  cluster.finish_run();
  EXPECT_LT(count_computed_bytes() - computed_byte_count, byte_count / 2);
  EXPECT_LT(count_state_bytes(cluster), stored_byte_count + byte_count / 2);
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

/// Computes 700 ticks of a longer run on seven nodes, and stops all servers.
class StoppedCluster : public TestCluster {
 public:
  explicit StoppedCluster(double ticks_per_second = 0) : TestCluster({7, 7, 1}) {
    options.ticks_per_second = ticks_per_second;
    has_damaged_disks = true;
    options.split_threshold = 0;
    submit_run(run_, run_.make_request(kRun, options));
    run_until_committed(kRun, 700);
    holders = list_holders(kRun);
    while (read_entry().watermark_tick_count() == read_entry().marked_tick_count()) run_for(1ms);
    stop_server(get_coordinators()[0]);
    for (Server& node : get_nodes()) stop_server(node);
    run_for(1s);
    start_server(get_coordinators()[0]);
  }

  wire::RunEntry read_entry() { return decode_cluster_state(get_system().metadata).runs(0); }

  void start_empty_nodes() {
    for (const char* const host : {"host-7", "host-8"}) add_node(host);
  }

  void run_until_computing() {
    run_until("a generation starts",
              [this] { return find_run_status(kRun).value_or(RunStatus()).region_count > 0; });
  }

  std::vector<NodeId> holders;

 private:
  const std::unique_ptr<ReferenceRun> square_ = make_square_run(40, 900, 1500);
  const ReferenceRun run_{square_->get_world(), square_->get_definition()};
};

void check_skip_to_returned_checkpoint(bool has_dead_link) {
  StoppedCluster cluster;
  for (const NodeId id : cluster.holders) {
    Server& node = cluster.get_nodes()[id];
    std::erase_if(node.disk.files,
                  [](const auto& file) { return file.first.find("/state-") != std::string::npos; });
  }
  for (Server& node : cluster.get_nodes()) {
    if (count_file_bytes(node, "/state-") == 0) cluster.start_server(node);
  }
  cluster.get_system().timing.compute = 200ms;
  cluster.run_until_computing();
  if (has_dead_link) {
    cluster.run_for(2s);
    const Server& owner = cluster.find_busiest_node();
    for (const Server& node : cluster.get_nodes()) cluster.block_links({owner.address}, {node.address});
    Address quarantined_address;
    cluster.run_until("an end of a link is quarantined", [&] {
      for (const NodeStatus& node : cluster.get_status().nodes) {
        if (node.state == NodeState::kQuarantined) quarantined_address = node.address;
      }
      return !quarantined_address.empty();
    });
    std::erase_if(cluster.get_system().blocked_links, [&](const auto& link) {
      return link.first != quarantined_address && link.second != quarantined_address;
    });
    cluster.run_until_computing();
  }
  start_all_nodes(cluster);
  const Time start_time = cluster.get_time();
  cluster.run_until_committed(kRun, 780);
  const Duration recovery_time = cluster.get_time() - start_time;
  cluster.run_until_committed(kRun, 880);
  EXPECT_LT(recovery_time, 6 * (cluster.get_time() - start_time - recovery_time));
}

SIMULATION_TEST(StaggeredStartTest, ARecoverySkipsToACheckpointThatReturns) {
  check_skip_to_returned_checkpoint(false);
}

SIMULATION_TEST(StaggeredStartTest, ADeadLinkOfAnotherNodeDoesNotPreventTheSkip) {
  check_skip_to_returned_checkpoint(true);
}

TEST(StaggeredStartTest, TheTickToSkipToIsRetainedAndNotLost) {
  const Retention retention{.recent_tick_count = 1, .interval_ticks = 100, .thinned_tick_count = 600};
  EXPECT_EQ(count_ticks_before_loss({retention, {{100, 100}, {400, 400}, {500, 500}, {600, 650}}}), 301);
  EXPECT_EQ(count_ticks_before_loss({retention, {{500, 500}, {601, 650}}}), 601);
  EXPECT_EQ(count_ticks_before_loss({retention, {{0, 0}, {100, 100}}}), 0);
  EXPECT_EQ(count_ticks_before_loss({retention, {}}), 0);
  EXPECT_EQ(count_ticks_before_loss({{}, {{1, 39}, {41, 650}}}), 41);
}

SIMULATION_TEST(StaggeredStartTest, ABusyRecomputationEndsWhenTheHistoryReturns) {
  StoppedCluster cluster;
  cluster.start_empty_nodes();
  cluster.get_system().timing.compute = 50ms;
  cluster.run_until_computing();
  cluster.run_for(2s);
  // A commit is always pending from here on.
  ++cluster.get_system().metadata_outage_count;
  cluster.run_for(1s);
  start_all_nodes(cluster);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.find_run_status(kRun).value().generation, 0);
  --cluster.get_system().metadata_outage_count;
  const Time start_time = cluster.get_time();
  cluster.read_tick(kRun, 690);
  EXPECT_LT(cluster.get_time() - start_time, 12s);
}

SIMULATION_TEST(StaggeredStartTest, ARecomputationWithSlowCommitsEndsWhenTheHistoryReturns) {
  for (const bool is_disk_slow : {false, true}) {
    StoppedCluster cluster;
    cluster.start_empty_nodes();
    auto& timing = cluster.get_system().timing;
    if (is_disk_slow) {
      timing.disk = 100ms;
      timing.compute = 50ms;
    } else {
      timing.metadata = 300ms;
      timing.compute = 40ms;
    }
    cluster.run_until_computing();
    cluster.run_for(2s);
    start_all_nodes(cluster);
    const Time start_time = cluster.get_time();
    cluster.read_tick(kRun, 690);
    EXPECT_LT(cluster.get_time() - start_time, 12s) << is_disk_slow;
  }
}

SIMULATION_TEST(StaggeredStartTest, TheRateLimitDoesNotDelayTheRecomputationOfALostHistory) {
  StoppedCluster cluster(5);
  cluster.start_empty_nodes();
  cluster.run_until_computing();
  const Time start_time = cluster.get_time();
  cluster.run_until_committed(kRun, 710);
  EXPECT_LT(cluster.get_time() - start_time, 60s);
  cluster.run_for(10s);
  EXPECT_LT(cluster.find_run_status(kRun)->committed_tick_count, 770);
}

SIMULATION_TEST(StaggeredStartTest, ACancelledRunGainsNoTicksWhenItsHistoryReturns) {
  StoppedCluster cluster;
  cluster.start_empty_nodes();
  cluster.call_leader(
      [](Coordinator& leader, const Callback<>& callback) { leader.cancel_run(kRun, callback); });
  cluster.run_until_replicated();
  cluster.run_for(5s);
  const Tick tick_count = cluster.find_run_status(kRun)->committed_tick_count;
  start_all_nodes(cluster);
  cluster.run_for(40s);
  EXPECT_EQ(cluster.find_run_status(kRun)->committed_tick_count, tick_count);
}

/// Returns the factor by which the records of a run and its forks grow when all of them are lost.
double measure_growth_after_loss(uint32_t fork_count) {
  TestCluster cluster({2, 2, 1});
  cluster.has_damaged_disks = true;
  cluster.start_run();
  const Tick tick = cluster.finish_run().committed_tick_count - 2;
  for (RunId fork = kRun + 1; fork <= kRun + fork_count; ++fork) {
    cluster.submit_run(cluster.reference,
                       cluster.reference.make_fork_request(fork, cluster.options, kRun, tick));
    cluster.finish_run(fork);
  }
  const size_t byte_count = count_state_bytes(cluster);
  for (Server& node : cluster.get_nodes())
    std::erase_if(node.disk.files,
                  [](const auto& file) { return file.first.find("/state-") != std::string::npos; });
  cluster.run_for(5s);
  cluster.run_until_replicated();
  return static_cast<double>(count_state_bytes(cluster)) / static_cast<double>(byte_count);
}

SIMULATION_TEST(DiskFaultTest, LostSharedTicksAreRefilledOnceForManyForks) {
  EXPECT_LT(measure_growth_after_loss(8), 2);
}

SIMULATION_TEST(KnownIssueTest, LostSharedTicksAreRecomputedOnceForAllForks) {
  const double growth = measure_growth_after_loss(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(growth, 2), "growth");
}

}  // namespace
}  // namespace throng
