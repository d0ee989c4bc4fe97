// Repairs and refills while other requests or faults go on.

#include "protocol/common/messenger.h"
#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;

/// A finished run of which `holder` has the last copy, and `targets` have no records.
struct LastCopyCluster : TestCluster {
  LastCopyCluster(uint32_t node_count, uint64_t seed) : TestCluster({node_count, node_count, 1}, seed) {
    options.split_threshold = 0;
    start_run();
    finish_run();
    const std::vector<NodeId> holders = list_holders(kRun);
    holder = get_nodes()[holders[1]].address;
    for (Server& node : get_nodes()) {
      if (std::ranges::count(holders, node.id) == 0) targets.push_back(&node);
    }
    stop_server(get_nodes()[holders[0]]);
  }

  bool recomputes_within(Duration duration) {
    for (const Time end_time = get_time() + duration; get_time() < end_time; run_for(100ms)) {
      if (find_run_status(kRun)->generation != 0) return true;
    }
    return count_refill_segments() > 0;
  }

  Address holder;
  std::vector<Server*> targets;
};

SIMULATION_TEST(RepairTest, TargetsThatCannotWriteDoNotMakeALastCopyLost) {
  LastCopyCluster cluster(40, 0);
  for (Server* const target : cluster.targets) {
    target->disk.has_append_errors = true;
    target->process->disk_delay = 500ms;
  }
  EXPECT_FALSE(cluster.recomputes_within(100s));
}

SIMULATION_TEST(RepairTest, ALastCopyIsRepairedOverItsOnlyWorkingLink) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    LastCopyCluster cluster(6, seed);
    for (const Server* const target : std::span(cluster.targets).subspan(1))
      cluster.block_links({cluster.holder}, {target->address});
    EXPECT_FALSE(cluster.recomputes_within(120s)) << seed;
    EXPECT_EQ(cluster.get_status().under_replicated_record_count, 0) << seed;
  }
}

/// Erases both copies of a region in a slow run, and expects a refill although `disturb` is called every 100
/// ms.
void check_refill_despite(const std::function<void(TestCluster&)>& disturb, Duration timeout) {
  TestCluster cluster(
      {.node_count = 6, .host_count = 6, .coordinator_count = 1, .max_rollback_tick_count = 60});
  cluster.options.ticks_per_second = 1;
  cluster.start_run(90);
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  cluster.destroy_nodes(kRun, holders);
  for (const NodeId node : holders) cluster.start_server(cluster.get_nodes()[node]);
  for (const Time end_time = cluster.get_time() + timeout; cluster.get_time() < end_time;
       cluster.run_for(100ms))
    disturb(cluster);
  EXPECT_GT(cluster.count_refill_segments(), 0);
}

SIMULATION_TEST(RepairTest, RetriedReadsOfLostTicksDoNotPreventTheirRefill) {
  check_refill_despite(
      [](TestCluster& cluster) {
        cluster.get_system().timing.disk = 60ms;
        cluster.start_read(*cluster.find_leader(), kRun, 70, kEverywhere, [](bool) {});
      },
      9s);
}

SIMULATION_TEST(RepairTest, ResponsesOnStaleStreamsDoNotDelayARefill) {
  std::set<uint64_t> fetch_call_ids;
  std::set<std::pair<Address, Address>> broken_links;
  // Drops the first response to a fetch on each link, and breaks its stream.
  const auto drop_responses = [&](TestCluster& cluster) {
    SimulatedSystem& system = cluster.get_system();
    system.send_listener = [&](const Address& from, const Address& to, const Message& message) {
      const auto envelope = parse_message<wire::Envelope>(message.envelope);
      if (envelope.has_frames_request()) fetch_call_ids.insert(envelope.call_id());
      if (!envelope.has_response() || !fetch_call_ids.contains(envelope.call_id()) || from == to ||
          !broken_links.emplace(from, to).second)
        return;
      system.processes.at(from)->close_streams(to);
      system.stale_addresses[{from, to}] = "no-process";
      system.events.schedule_event(0s, [&system] { system.stale_addresses.clear(); });
    };
  };
  check_refill_despite(drop_responses, 9s);
  EXPECT_FALSE(broken_links.empty());
}

SIMULATION_TEST(RepairTest, ContinualChangesOfTheMembershipDoNotPreventARefill) {
  check_refill_despite(
      [is_draining = false](TestCluster& cluster) mutable {
        cluster.get_system().timing.disk = 100ms;
        is_draining = !is_draining;
        cluster.find_leader()->get_coordinator().set_draining(NodeId(5), is_draining,
                                                              [](const std::exception_ptr&) {});
      },
      30s);
}

size_t count_record_holders(TestCluster& cluster) {
  return std::ranges::count_if(cluster.get_nodes(), [](const Server& node) {
    return std::ranges::any_of(
        node.disk.files, [](const auto& file) { return file.first.find("/state-") != std::string::npos; });
  });
}

SIMULATION_TEST(RepairTest, DrainingNodesReceiveOnlyMissingSecondCopies) {
  TestCluster cluster({8, 8, 1});
  cluster.options.split_threshold = 0;
  cluster.start_run();
  cluster.finish_run();
  const size_t holder_count = count_record_holders(cluster);
  for (const Server& node : cluster.get_nodes())
    cluster.find_leader()->get_coordinator().set_draining(node.id, true, [](const std::exception_ptr&) {});
  cluster.run_for(30s);
  EXPECT_EQ(count_record_holders(cluster), holder_count);
  for (const NodeId node : cluster.list_holders(kRun)) {
    cluster.stop_server(cluster.get_nodes()[node]);
    cluster.run_for(15s);
  }
  EXPECT_EQ(count_record_holders(cluster), holder_count + 2);
}

}  // namespace
}  // namespace throng
