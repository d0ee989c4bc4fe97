// The two copies of everything lie in different zones.

#include "protocol/common/messenger.h"
#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;

ClusterShape make_zoned_shape(uint32_t node_count, uint32_t zone_count) {
  return {.node_count = node_count, .host_count = node_count, .zone_count = zone_count};
}

std::vector<NodeId> list_zone_nodes(TestCluster& cluster, uint32_t zone) {
  std::vector<NodeId> nodes;
  for (const Server& node : cluster.get_nodes()) {
    if (node.zone == fmt::format("zone-{}", zone)) nodes.push_back(node.id);
  }
  return nodes;
}

/// Expects that the run goes on without recomputing a record.
void lose_zone(TestCluster& cluster, uint32_t zone) {
  cluster.destroy_zone(kRun, fmt::format("zone-{}", zone));
  cluster.finish_run();
  EXPECT_EQ(cluster.count_refill_segments(), 0);
}

SIMULATION_TEST(ZoneTest, AnyZoneMayBeLostAtAnyTick) {
  Tick tick_count = 1;
  for (const uint32_t zone_count : {2, 3}) {
    for (uint32_t zone = 0; zone < zone_count; ++zone, tick_count += 31) {
      TestCluster cluster(make_zoned_shape(12, zone_count), tick_count);
      cluster.start_run(tick_count);
      EXPECT_EQ(cluster.get_node_status(NodeId(zone)).zone, fmt::format("zone-{}", zone));
      lose_zone(cluster, zone);
      EXPECT_LT(cluster.get_longest_commit_gap(), 3s);
      EXPECT_EQ(cluster.find_run_status(kRun)->counters.recovery_count, 1);
    }
  }
}

SIMULATION_TEST(ZoneTest, EachOfThreeZonesOwnsRegionsOfTheFirstMap) {
  for (uint64_t seed = 0; seed < 3; ++seed) {
    TestCluster cluster(make_zoned_shape(9, 3), seed);
    // As in `cluster submit`, the run awaits no number of nodes.
    cluster.options.initial_node_count = 0;
    cluster.options.ticks_per_second = 0.1;
    cluster.start_run(1);
    std::set<std::string> owning_zones;
    for (const Server& node : cluster.get_nodes()) {
      if (cluster.get_node_status(node.id).region_count > 0) owning_zones.insert(node.zone);
    }
    EXPECT_THAT(owning_zones, testing::ElementsAre("zone-0", "zone-1", "zone-2")) << "seed " << seed;
  }
}

SIMULATION_TEST(ZoneTest, ConcurrentRunsEachSpanTwoZones) {
  TestCluster cluster(make_zoned_shape(6, 2));
  for (RunId run = 1; run <= 3; ++run)
    cluster.submit_run(cluster.reference, cluster.reference.make_request(run, cluster.options));
  for (RunId run = 1; run <= 3; ++run) cluster.run_until_committed(run, 50);
  cluster.destroy_zone(kRun, "zone-0");
  for (RunId run = 1; run <= 3; ++run) cluster.check_disks(run, 1);
}

/// Adds `node_count` hosts in "zone-1", and waits until they have registered.
void add_second_zone(TestCluster& cluster, uint32_t node_count) {
  for (uint32_t index = 0; index < node_count; ++index)
    cluster.add_node(fmt::format("host-{}", cluster.get_nodes().size()), "zone-1");
  cluster.options.initial_node_count = cluster.get_nodes().size();
  cluster.run_for(5s);
}

SIMULATION_TEST(ZoneTest, ARunWithUnderATenthOfItsNodesInTheSecondZoneUsesIt) {
  for (uint64_t seed = 0; seed < 3; ++seed) {
    TestCluster cluster(make_zoned_shape(13 + seed, 1), seed);
    add_second_zone(cluster, 2);
    // It needs only two nodes, and takes one of the two in "zone-1".
    cluster.submit_run(cluster.reference, cluster.reference.make_request(2, {.ticks_per_second = 2}));
    cluster.run_until_committed(2, 2);
    cluster.start_run();
    cluster.run_until_finished(kRun);
    cluster.check_disks(kRun, 2);
    cluster.check_disks(2, 2);
  }
}

SIMULATION_TEST(ZoneTest, TicksOfARunThatIsExcludedFromAZoneAreCopiedThere) {
  TestCluster cluster(make_zoned_shape(6, 1));
  add_second_zone(cluster, 2);
  cluster.get_system().send_listener = [&](const Address&, const Address& receiver, const Message& message) {
    const auto envelope = parse_message<wire::Envelope>(message.envelope);
    if (!envelope.has_prepare()) return;
    const Server& node = *std::ranges::find(cluster.get_nodes(), receiver, &Server::address);
    const bool exceeds_budget = node.zone == "zone-1" && envelope.prepare().lineage(0) == 2;
    node.process->memory_bytes = exceeds_budget ? 2 * TestCluster::kMemoryBudgetBytes : 0;
  };
  cluster.submit_run(cluster.reference, cluster.reference.make_request(2, {.ticks_per_second = 0.1}));
  for (Tick tick_count = 1; tick_count < 20; ++tick_count) {
    cluster.run_until_committed(2, tick_count);
    cluster.run_until_replicated();
    cluster.check_disks(2, 2);
  }
}

SIMULATION_TEST(ZoneTest, HistoryIsDurableOnlyInTwoZones) {
  for (const bool is_first_zone_lost : {true, false}) {
    TestCluster cluster(make_zoned_shape(6, 2));
    // The run uses two nodes, so the others hold only its history.
    cluster.options.split_threshold = 1000;
    cluster.start_run();
    const std::vector<NodeId> holders = cluster.list_holders(kRun);
    for (const NodeId node : list_zone_nodes(cluster, is_first_zone_lost ? 1 : 0)) {
      if (std::ranges::count(holders, node) == 0) cluster.get_nodes()[node].process->disk_delay = 500ms;
    }
    cluster.run_until_committed(kRun, 100);
    for (const NodeId node : list_zone_nodes(cluster, is_first_zone_lost ? 0 : 1))
      cluster.get_nodes()[node].disk.files.clear();
    for (Server& node : cluster.get_nodes()) cluster.stop_server(node, true);
    cluster.check_disks(kRun, 1);
  }
}

SIMULATION_TEST(ZoneTest, TicksOfOneZoneAreCopiedWhenAnotherReturns) {
  TestCluster cluster(make_zoned_shape(6, 2));
  cluster.options.ticks_per_second = 5;
  cluster.start_run();
  const std::vector<NodeId> nodes = list_zone_nodes(cluster, 1);
  for (const NodeId node : nodes) cluster.stop_server(cluster.get_nodes()[node]);
  cluster.run_until_committed(kRun, 80);
  for (const NodeId node : nodes) cluster.start_server(cluster.get_nodes()[node]);
  cluster.run_for(2s);
  cluster.run_until_replicated();
  lose_zone(cluster, 0);
}

SIMULATION_TEST(ZoneTest, NewLabelsApplyToStoredRuns) {
  TestCluster cluster({6, 6, 2});
  cluster.start_run();
  cluster.finish_run();
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  for (Server& node : cluster.get_nodes()) {
    cluster.stop_server(node);
    node.zone = std::ranges::count(holders, node.id) != 0 ? "zone-0" : "zone-1";
    cluster.start_server(node);
  }
  cluster.run_for(2s);
  cluster.run_until_replicated();
  lose_zone(cluster, 0);
}

SIMULATION_TEST(ZoneTest, AHostWithoutALabelIsOutsideEveryZone) {
  TestCluster cluster(make_zoned_shape(3, 1));
  cluster.add_node("host-3");
  cluster.add_node("host-4");
  cluster.options.initial_node_count = 5;
  cluster.start_run(60);
  lose_zone(cluster, 0);
}

SIMULATION_TEST(ZoneTest, TwoLabelsOnOneHostDoNotShareCopies) {
  TestCluster cluster({.node_count = 2, .host_count = 2, .zone_count = 1});
  cluster.add_node("host-0", "zone-1");
  cluster.add_node("host-1", "zone-1");
  cluster.options.initial_node_count = 4;
  cluster.start_run();
  cluster.finish_run();
}

}  // namespace
}  // namespace throng
