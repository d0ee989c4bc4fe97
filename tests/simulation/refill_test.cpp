// Lost regions of earlier ticks are refilled while the run goes on, whatever preceded the loss.

#include "protocol/common/messenger.h"
#include "simulation/cluster_fixture.h"
#include "storage/frame_layout.h"
#include "support/frame_decoding.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;

std::unique_ptr<ReferenceRun> make_long_run() {
  const auto square = make_square_run(40, 900, 1500);
  return std::make_unique<ReferenceRun>(square->get_world(), square->get_definition());
}

/// A read may combine the records of several refills in one chain, so these must be equal.
void expect_equal_refills(TestCluster& cluster) {
  std::map<RecordId, std::set<Bytes>> payloads;
  const auto add_frame = [&](ByteSpan bytes) {
    const Frame frame = decode_frame(bytes);
    for (const auto& [header, payload] : frame.records) {
      if (header.is_state())
        payloads[{frame.header.generation, frame.header.tick, header.region}].insert(payload);
    }
  };
  for (const Server& node : cluster.get_nodes()) {
    for (const auto& [path, file] : node.disk.files) {
      if (path.find("/refill-") != std::string::npos) visit_frames(file.bytes, add_frame);
    }
  }
  for (const auto& [id, variants] : payloads) EXPECT_EQ(variants.size(), 1) << "tick " << id.tick;
}

/// Destroys both copies of a region, and expects that all kept ticks return within the same generation.
void expect_refill(TestCluster& cluster) {
  const Tick tick_count = cluster.find_run_status(kRun)->committed_tick_count;
  cluster.destroy_nodes(kRun, cluster.list_holders(kRun));
  const Generation generation = cluster.find_run_status(kRun)->generation;
  cluster.run_until_replicated();
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kRunning);
  EXPECT_EQ(cluster.find_run_status(kRun)->generation, generation);
  EXPECT_GT(cluster.count_refill_segments(), 0);
  cluster.check_disks(kRun, 2);
  expect_equal_refills(cluster);
  for (Tick tick = 0; tick < tick_count; tick += 10) cluster.read_tick(kRun, tick);
  cluster.read_tick(kRun, 100, std::nullopt);
}

SIMULATION_TEST(RefillTest, RefillsRangesThatAnEarlierRecoveryDividesWithinABlock) {
  const auto reference = make_long_run();
  TestCluster cluster({8, 8, 1});
  cluster.options.ticks_per_second = 5;
  cluster.submit_run(*reference, reference->make_request(kRun, cluster.options));
  cluster.run_until_committed(kRun, 130);
  cluster.stop_server(cluster.get_coordinators()[0]);
  cluster.start_server(cluster.get_coordinators()[0]);
  cluster.run_until_committed(kRun, 400);
  expect_refill(cluster);
}

SIMULATION_TEST(RefillTest, RefillsRetainedAndRecentTicksUnderRetention) {
  const auto reference = make_long_run();
  for (const Tick retained_tick_count : {25, 290, 330}) {
    TestCluster cluster({4, 4, 1});
    cluster.options.ticks_per_second = 5;
    cluster.options.retained_tick_count = retained_tick_count;
    cluster.submit_run(*reference, reference->make_request(kRun, cluster.options));
    cluster.run_until_committed(kRun, 400);
    expect_refill(cluster);
  }
}

SIMULATION_TEST(RefillTest, ARefillEndsWhenTheRecordsReturn) {
  const auto reference = make_long_run();
  TestCluster cluster({8, 8, 1});
  cluster.options.ticks_per_second = 5;
  cluster.options.retained_tick_count = 25;
  cluster.submit_run(*reference, reference->make_request(kRun, cluster.options));
  cluster.run_until_committed(kRun, 400);
  std::set<Address> refilling_addresses;
  size_t cancelled_count = 0;
  std::vector<Server*> holders;
  for (const NodeId node : cluster.list_holders(kRun)) holders.push_back(&cluster.get_nodes()[node]);
  cluster.get_system().send_listener = [&](const Address&, const Address& target, const Message& message) {
    const auto envelope = parse_message<wire::Envelope>(message.envelope);
    cancelled_count += envelope.response().error() == "the refill was cancelled" ? 1 : 0;
    // The refill of tick 0 has no step.
    if (envelope.refill_request().first_tick() == 0) return;
    refilling_addresses.insert(target);
    SimulatedProcess& process = *std::ranges::find(cluster.get_nodes(), target, &Server::address)->process;
    process.read_delay = 2s;
    process.reads_per_second = 1000;
  };
  for (Server* const holder : holders) cluster.stop_server(*holder);
  cluster.run_until("a refill starts", [&] { return !refilling_addresses.empty(); });
  for (Server* const holder : holders) cluster.start_server(*holder);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kRunning);
  EXPECT_EQ(cancelled_count, refilling_addresses.size());
  cluster.get_system().send_listener = {};
  cluster.finish_run();
}

SIMULATION_TEST(RefillTest, RecomputedTicksOfAFinishedRunAreThinnedAgain) {
  const auto reference = make_long_run();
  TestCluster cluster({2, 2, 1});
  cluster.has_damaged_disks = true;
  cluster.options.retained_tick_count = 25;
  cluster.submit_run(*reference, reference->make_request(kRun, cluster.options));
  cluster.finish_run();
  const auto count_state_bytes = [&] {
    cluster.run_for(5s);
    size_t count = 0;
    for (const auto& [path, file] : cluster.get_nodes()[0].disk.files)
      count += path.find("/state-") == std::string::npos ? 0 : file.bytes.size();
    return count;
  };
  const size_t byte_count = count_state_bytes();
  for (Server& node : cluster.get_nodes())
    std::erase_if(node.disk.files,
                  [](const auto& entry) { return entry.first.find("/retained-") != std::string::npos; });
  cluster.run_for(5s);
  cluster.finish_run();
  EXPECT_LT(count_state_bytes(), 3 * byte_count);
}

SIMULATION_TEST(RefillTest, RefillsTicksOfTheCurrentGeneration) {
  const auto reference = make_long_run();
  TestCluster cluster({4, 4, 1});
  cluster.options.ticks_per_second = 5;
  cluster.options.split_threshold = 0;
  cluster.submit_run(*reference, reference->make_request(kRun, cluster.options));
  cluster.run_until_committed(kRun, 130);
  const Generation generation = cluster.find_run_status(kRun)->generation;
  // The holders leave the run without a rollback, and lose their disks before they have copied anything.
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  for (const NodeId node : holders) {
    cluster.get_nodes()[node].process->blocked_executors.insert(Executor::kRead);
    cluster.call_leader(
        [&](Coordinator& leader, const Callback<>& callback) { leader.set_draining(node, true, callback); });
  }
  cluster.run_for(5s);
  cluster.destroy_nodes(kRun, holders);
  cluster.run_until_replicated();
  EXPECT_EQ(cluster.find_run_status(kRun)->generation, generation);
  cluster.check_disks(kRun, 2);
  cluster.read_tick(kRun, 100);
}

}  // namespace
}  // namespace throng
