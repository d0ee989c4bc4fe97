// The commit path at high tick rates: early congestion tables, the window, and checkpoints by time.

#include "protocol/common/messenger.h"
#include "simulation/run_list_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;

/// A few pedestrians with a long way to the exit.
const ReferenceRun& get_long_run() {
  static const auto reference = make_square_run(12, 9000, 400'000);
  return *reference;
}

/// Its nodes can compute about 1,500 ticks per second.
class FastCluster : public TestCluster {
 public:
  explicit FastCluster(Duration disk_time) : TestCluster({4, 4, 1}) {
    get_system().timing = {
        .network = 100us, .compute = 300us, .disk = disk_time, .metadata = disk_time, .table = 10ms};
    submit_run(get_long_run(), get_long_run().make_request(kRun, options));
  }
};

SIMULATION_TEST(CommitPathTest, SlowDisksAllow1000TicksPerSecond) {
  FastCluster cluster(60ms);
  cluster.run_until_committed(kRun, 2000);
  const Tick start_count = cluster.get_checker().get_committed_tick_count(kRun);
  cluster.run_for(4s);
  EXPECT_GT(cluster.get_checker().get_committed_tick_count(kRun) - start_count, 4000);
}

SIMULATION_TEST(CommitPathTest, NodesHaltAtTheHorizonWhileTheMetadataStoreIsSlow) {
  FastCluster cluster(4ms);
  cluster.run_until_committed(kRun, 2000);
  cluster.get_system().timing.metadata = 3s;
  // The checker compares each stored tick with the watermark.
  cluster.run_for(4s);
  EXPECT_LT(cluster.get_checker().get_committed_tick_count(kRun), 5000);
  cluster.get_system().timing.metadata = 4ms;
  cluster.run_until_finished(kRun);
}

SIMULATION_TEST(CommitPathTest, ARecoveryDoesNotRecomputeTheBatchesThatWereInFlight) {
  FastCluster cluster(60ms);
  for (const Tick tick_count : {1500, 3000, 4500, 6000, 7500}) {
    cluster.run_until_committed(kRun, tick_count);
    const size_t commit_count = cluster.get_commit_times().size();
    Server& node = cluster.find_busiest_node();
    cluster.stop_server(node);
    cluster.run_until_committed(kRun, tick_count + 1000);
    EXPECT_LT(cluster.get_longest_commit_gap(commit_count), 600ms) << tick_count;
    cluster.start_server(node);
  }
}

SIMULATION_TEST(CommitPathTest, AFastRunRollsBackAtMostSixSeconds) {
  FastCluster cluster(4ms);
  cluster.run_until_committed(kRun, 2500);
  // destroy_nodes checks the time.
  EXPECT_GT(cluster.destroy_nodes(kRun, cluster.list_holders(kRun)), 600);
  cluster.run_until_finished(kRun);
}

SIMULATION_TEST(CommitPathTest, CommitsWaitWhileNoCheckpointCompletes) {
  TestCluster cluster({.node_count = 3, .host_count = 3, .max_rollback_tick_count = 60});
  cluster.get_system().timing = {.network = 100us, .compute = 300us};
  cluster.options.split_threshold = 1000;
  cluster.submit_run(get_long_run(), get_long_run().make_request(kRun, cluster.options));
  cluster.run_until_committed(kRun, 500);
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  for (Server& node : cluster.get_nodes()) {
    if (std::ranges::count(holders, node.id) == 0) node.process->disk_hang_end = cluster.get_time() + 2s;
  }
  cluster.run_for(1500ms);
  const Tick tick_count = cluster.get_checker().get_committed_tick_count(kRun);
  cluster.run_for(400ms);
  EXPECT_EQ(cluster.get_checker().get_committed_tick_count(kRun), tick_count);
  EXPECT_EQ(cluster.find_run_status(kRun)->waiting_kind, WaitReason::kCheckpoint);
  EXPECT_EQ(cluster.run_until_finished(kRun).counters.recovery_count, 0);
}

SIMULATION_TEST(CommitPathTest, ANewMapDoesNotWaitForGrantedTicksThatHaveBecomeSlow) {
  FastCluster cluster(4ms);
  cluster.run_until_committed(kRun, 2000);
  cluster.get_system().timing.compute = 100ms;
  const NodeId node = cluster.find_busiest_node().id;
  cluster.call_leader(
      [&](Coordinator& leader, const Callback<>& callback) { leader.set_draining(node, true, callback); });
  cluster.run_until("the node has no regions", [&] { return cluster.get_node_status(node).run == 0; }, 10s);
  cluster.get_system().timing.compute = 300us;
  EXPECT_EQ(cluster.run_until_finished(kRun).counters.recovery_count, 0);
}

SIMULATION_TEST(CommitPathTest, AnIdleNodeGetsNeitherGrantsNorTables) {
  TestCluster cluster({3, 3, 1});
  cluster.options.split_threshold = 1000;
  cluster.start_run();
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  std::map<Address, int> message_counts;
  cluster.get_system().send_listener = [&](const Address&, const Address& target, const Message& message) {
    const auto envelope = parse_message<wire::Envelope>(message.envelope);
    message_counts[target] += envelope.has_grant_generation() || envelope.has_table_delivery() ? 1 : 0;
  };
  cluster.run_until_committed(kRun, 160);
  cluster.get_system().send_listener = nullptr;
  for (const Server& node : cluster.get_nodes())
    EXPECT_EQ(message_counts[node.address] > 0, std::ranges::count(holders, node.id) > 0) << node.address;
  // The idle node then takes regions, and needs the tables.
  cluster.stop_server(cluster.get_nodes().at(holders[0]));
  cluster.run_until_finished(kRun);
}

SIMULATION_TEST(CommitPathTest, AWrongTableDoesNotOutliveItsGeneration) {
  const ReferenceRun& reference = get_crowd_run();
  TestCluster cluster({3, 3, 1});
  cluster.options.split_threshold = 0;
  SimulatedSystem& system = cluster.get_system();
  int forged_count = 0;
  // With table 0, each node gets an empty table 1 and 2, as if they came from wrong sums.
  system.send_listener = [&](const Address&, const Address& target, const Message& message) {
    auto envelope = parse_message<wire::Envelope>(message.envelope);
    if (!envelope.has_table_delivery()) return;
    SimulatedProcess& process = *system.processes.at(target);
    for (const uint32_t index : {1, 2}) {
      envelope.mutable_table_delivery()->set_index(index);
      process.start_timer(
          0s, [&process, bytes = serialize_message(envelope)] { process.machine->handle_message({bytes}); });
      ++forged_count;
    }
  };
  cluster.submit_run(reference, reference.make_request(kRun, cluster.options));
  cluster.run_until_committed(kRun, 10);
  system.send_listener = nullptr;
  ASSERT_GE(forged_count, 4);
  cluster.stop_server(cluster.find_busiest_node());
  cluster.run_until_finished(kRun);
}

SIMULATION_TEST(CommitPathTest, AFastRunWithoutFaultsHasNoRecovery) {
  const auto reference = make_square_run(4, 20'000, 4'000'000);
  TestCluster cluster({.node_count = 12, .host_count = 12, .wide_checkpoint_interval_ticks = 600});
  // A batch then has over 200 ticks, and many audits end while one is written.
  cluster.get_system().timing = {.network = 20us, .compute = 200us, .disk = 100us, .metadata = 100ms};
  cluster.run_for(3s);
  cluster.options = {.split_threshold = 1000};
  submit_and_wait(cluster, *reference, kRun);
  const uint64_t recovery_count = cluster.run_until_finished(kRun).counters.recovery_count;
  EXPECT_EQ(recovery_count, 0);
}

struct WaitSample {
  Duration duration{};
  /// The fraction of the statuses that name the metadata store, an fsync or a replica.
  double commit_wait_fraction = 0;
};

/// Samples the status from tick 30 to the end of the run.
WaitSample sample_waits(Duration compute_duration, Duration disk_duration = Timing().disk) {
  TestCluster cluster({3, 3, 1});
  cluster.get_system().timing.compute = compute_duration;
  cluster.get_system().timing.disk = disk_duration;
  cluster.start_run();
  const Time start_time = cluster.get_time();
  int status_count = 0;
  int commit_wait_count = 0;
  for (RunStatus status; status.state != RunState::kFinished; ++status_count) {
    cluster.run_for(7ms);
    status = cluster.find_run_status(kRun).value();
    for (const char* const reason : {"the metadata store", "fsync of", "the replica's copy"})
      commit_wait_count += status.waiting_reason.starts_with(reason) ? 1 : 0;
  }
  return {cluster.get_time() - start_time, static_cast<double>(commit_wait_count) / status_count};
}

SIMULATION_TEST(CommitPathTest, ARunThatIsBoundByItsComputationDoesNotNameTheCommit) {
  const WaitSample baseline = sample_waits(5ms);
  const WaitSample sample = sample_waits(20ms);
  // The computation limits the rate.
  ASSERT_GT(sample.duration, baseline.duration * 3 / 2);
  EXPECT_LT(sample.commit_wait_fraction, 0.2);
}

SIMULATION_TEST(CommitPathTest, WritesAreNamedOnlyIfTheyBoundTheRate) {
  const WaitSample overlapped = sample_waits(20ms, 40ms);
  ASSERT_LT(overlapped.duration, sample_waits(20ms).duration * 6 / 5);
  EXPECT_LT(overlapped.commit_wait_fraction, 0.2);
  const WaitSample bound = sample_waits(1ms, 400ms);
  ASSERT_GT(bound.duration, sample_waits(1ms).duration * 2);
  EXPECT_GT(bound.commit_wait_fraction, 0.7);
}

}  // namespace
}  // namespace throng
