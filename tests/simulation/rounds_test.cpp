// Runs with one exchange per round of several ticks.

#include "partition/region_map.h"
#include "protocol/common/messenger.h"
#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;

/// Pedestrians cross a street with traffic.
const ReferenceRun& get_crossing_run() {
  return get_test_run(2);
}

SIMULATION_TEST(RoundsTest, RecoversAndReadsAtEachOffsetOfARound) {
  std::set<Tick> restored_offsets;
  for (Tick offset = 0; offset < kMaxRoundTicks; ++offset) {
    TestCluster cluster({4, 4, 2}, offset);
    cluster.options.round_ticks = kMaxRoundTicks;
    // Each tick is committed before the next one is granted.
    cluster.options.ticks_per_second = 1;
    cluster.submit_run(get_crossing_run(), get_crossing_run().make_request(kRun, cluster.options));
    const Tick tick = 4 * kMaxRoundTicks + offset;
    cluster.run_until_committed(kRun, tick + 1);
    cluster.get_system().traffic_listener = [&](const Address&, const Message& message) {
      if (parse_message<wire::Envelope>(message.envelope).has_start_generation())
        restored_offsets.insert(parse_message<wire::Start>(*message.payload).tick() % kMaxRoundTicks);
    };
    cluster.stop_server(cluster.find_busiest_node());
    cluster.run_until_committed(kRun, tick + 2 * kMaxRoundTicks + 1);
    for (const Tick read_tick : {tick, tick + 1, tick + kMaxRoundTicks}) cluster.read_tick(kRun, read_tick);
    cluster.check_disks(kRun, 1);
  }
  EXPECT_EQ(restored_offsets.size(), kMaxRoundTicks);
}

SIMULATION_TEST(RoundsTest, ForksAtEachOffsetOfARound) {
  std::vector<std::shared_ptr<const ReferenceRun>> forks;
  TestCluster cluster({4, 4, 2});
  cluster.options.round_ticks = kMaxRoundTicks;
  cluster.submit_run(get_crossing_run(), get_crossing_run().make_request(kRun, cluster.options));
  cluster.finish_run();
  for (Tick offset = 0; offset < kMaxRoundTicks; ++offset) {
    const Tick tick = 4 * kMaxRoundTicks + offset;
    const RunId fork = kRun + 1 + offset;
    const ReferenceRun& reference = *forks.emplace_back(make_closure_run(get_crossing_run(), tick));
    cluster.submit_run(reference, reference.make_fork_request(fork, cluster.options, kRun, tick));
    cluster.run_until_finished(fork);
    cluster.read_tick(fork, tick + 1);
  }
}

struct RoundMeasurement {
  double ticks_per_second = 0;
  double messages_per_tick = 0;
};

/// With cheap ticks and fast disks, on a network whose messages take up to 2.5 ms.
RoundMeasurement measure_rounds(Tick round_ticks) {
  TestCluster cluster({4, 4, 1});
  cluster.get_system().timing = {.network = 2500us, .compute = 50us, .disk = 200us, .metadata = 200us};
  cluster.options.round_ticks = round_ticks;
  std::map<Tick, Time> send_times;
  size_t message_count = 0;
  cluster.get_system().traffic_listener = [&](const Address&, const Message& message) {
    const auto envelope = parse_message<wire::Envelope>(message.envelope);
    if (!envelope.has_peer_entities()) return;
    send_times[envelope.peer_entities().tick()] = cluster.get_time();
    ++message_count;
  };
  cluster.start_run();
  const Tick tick_count = cluster.finish_run().committed_tick_count;
  // The median, because the first windows of a run are small.
  std::vector<Duration> durations;
  for (Tick tick = 0; send_times.contains(tick + kMaxRoundTicks); tick += kMaxRoundTicks)
    durations.push_back(send_times.at(tick + kMaxRoundTicks) - send_times.at(tick));
  std::ranges::sort(durations);
  return {kMaxRoundTicks / convert_to_seconds(durations.at(durations.size() / 2)),
          static_cast<double>(message_count) / tick_count};
}

SIMULATION_TEST(RoundsTest, TenTicksPerRoundAreFiveTimesAsFastAsOne) {
  const RoundMeasurement one = measure_rounds(1);
  const RoundMeasurement ten = measure_rounds(kMaxRoundTicks);
  EXPECT_GT(ten.ticks_per_second, 5 * one.ticks_per_second);
  EXPECT_LT(ten.messages_per_tick, one.messages_per_tick / 5);
}

/// Runs a crowd of 4,000 with the default options, and returns the balance of each commit.
std::vector<LoadBalance> list_crowd_balances(const Timing& timing) {
  TestCluster cluster({4, 4, 1});
  cluster.get_system().timing = timing;
  cluster.submit_run(get_crowd_run(), get_crowd_run().make_request(kRun, {.initial_node_count = 4}));
  std::vector<LoadBalance> balances;
  cluster.run_until("the last tick", [&] {
    const std::optional<RunStatus> status = cluster.find_run_status(kRun);
    if (status && status->balance.useful_node_count != 0) balances.push_back(status->balance);
    return cluster.get_checker().get_committed_tick_count(kRun) == get_crowd_run().get_tick_count();
  });
  cluster.finish_run();
  return balances;
}

SIMULATION_TEST(RoundsTest, ASlowNetworkLeavesOneOwner) {
  const std::vector<LoadBalance> balances = list_crowd_balances({.network = 40ms, .compute = 1ms});
  ASSERT_FALSE(balances.empty());
  EXPECT_EQ(balances.back().useful_node_count, 1);
  EXPECT_EQ(balances.back().idle_node_count, 3);
}

}  // namespace
}  // namespace throng
