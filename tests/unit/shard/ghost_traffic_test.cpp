// Scenarios in which few ghosts are needed: the results must equal the reference, and no node may receive
// more ghosts than it owns entities for long.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "compiler/compiler.h"
#include "partition/peers.h"
#include "reference/reference_simulation.h"
#include "shard/layout.h"
#include "shard/peer_stream.h"
#include "shard/region_population.h"
#include "support/box_domain.h"
#include "support/shard_cluster.h"

namespace throng {
namespace {

constexpr Tick kMapDelayTicks = 10;

struct GhostTraffic {
  /// The longest time for which one node received more ghosts than it owned entities.
  Tick heavy_ticks = 0;
  /// Of the last tick.
  double ghosts_per_entity = 0;
  size_t active_node_count = 0;
};

GhostTraffic run_scenario(const std::string& scenario, uint32_t node_count, Tick tick_count,
                          const PlannerOptions& options = {}) {
  ThreadPool pool(2);
  const auto world = make_world(compile_world(parse_scenario(scenario), pool));
  const Model model(world, make_run_definition(*world));
  ShardCluster cluster(
      model, pool, {options, make_planner_nodes(node_count), options.is_change_forced ? 0 : kMapDelayTicks});
  ReferenceSimulation reference(model, pool);
  GhostTraffic traffic;
  std::vector<Tick> heavy_ticks(node_count);
  for (cluster.start_run(); cluster.get_tick() < tick_count;
       cluster.advance_tick(), reference.advance_tick()) {
    if (cluster.sum_states() != reference.get_summary().state) {
      ADD_FAILURE() << "tick " << cluster.get_tick() << " differs from the reference";
      break;
    }
    for (NodeId node{}; node < node_count; ++node) {
      const ShardOutput& output = cluster.get_nodes()[node].output;
      heavy_ticks[node] = output.received_ghost_count > output.state.entity_count ? heavy_ticks[node] + 1 : 0;
      traffic.heavy_ticks = std::max(traffic.heavy_ticks, heavy_ticks[node]);
    }
  }
  for (const ShardCluster::Node& node : cluster.get_nodes()) {
    traffic.ghosts_per_entity += static_cast<double>(node.output.received_ghost_count) /
                                 static_cast<double>(reference.get_summary().state.entity_count);
    traffic.active_node_count += node.output.region_count > 0 ? 1 : 0;
  }
  return traffic;
}

std::string format_rectangle(int min_x, int min_y, int max_x, int max_y) {
  return fmt::format("\"POLYGON (({0} {1}, {2} {1}, {2} {3}, {0} {3}, {0} {1}))\"", min_x, min_y, max_x,
                     max_y);
}

/// Six square floors, joined by one staircase, with an exit on the lowest.
std::string make_tower(int side, double floor_distance, int count_per_floor) {
  const std::string floor = format_rectangle(0, 0, side, side);
  std::string levels;
  std::string connectors;
  std::string groups;
  for (int index = 0; index < 6; ++index) {
    levels += fmt::format("{{id: f{}, elevation: {}, walkable: {}}},", index, index * floor_distance, floor);
    groups += fmt::format("{{id: g{0}, level: f{0}, area: {1}, count: {2}}},", index, floor, count_per_floor);
    if (index == 0) continue;
    const int y = 4 + index % 2 * 4;
    connectors += fmt::format(
        "{{id: s{0}, kind: stairs, from: {{level: f{0}, edge: [[{2}, {4}], [{2}, {5}]]}}, "
        "to: {{level: f{1}, edge: [[{3}, {4}], [{3}, {5}]]}}}},",
        index, index - 1, index % 2 == 0 ? 5 : 10, index % 2 == 0 ? 10 : 5, y, y + 3);
  }
  return fmt::format(
      "{{levels: [{}], connectors: [{}], groups: [{}], exits: [{{id: out, level: f0, area: {}}}]}}", levels,
      connectors, groups, format_rectangle(side - 1, 0, side, 5));
}

/// A square of 130 m, crossed by streets every 25 m that continue for 150 m, with traffic from each end.
std::string make_street_grid(int pedestrian_count, int vehicles_per_flow) {
  std::string roads;
  std::string vehicles;
  for (int offset = 15; offset < 130; offset += 25) {
    std::string horizontal = fmt::format("-150 {}", offset);
    std::string vertical = fmt::format("{} -150", offset);
    for (const int along : {15, 40, 65, 90, 115, 280}) {
      horizontal += fmt::format(", {} {}", along, offset);
      vertical += fmt::format(", {} {}", offset, along);
    }
    for (const std::string& line : {horizontal, vertical}) {
      roads +=
          fmt::format("{{id: r{}, level: square, line: \"LINESTRING ({})\", lanes: 1, speed_limit: 13.9}},",
                      roads.size(), line);
    }
    vehicles += fmt::format(
        "{{id: a{0}, count: {2}, from: [-150, {0}], to: [{1}, 280], start: 0, end: 30}},"
        "{{id: b{0}, count: {2}, from: [{0}, 280], to: [280, {1}], start: 0, end: 30}},",
        offset, 130 - offset, vehicles_per_flow);
  }
  const std::string square = format_rectangle(0, 0, 130, 130);
  return fmt::format(
      "{{levels: [{{id: square, elevation: 0, walkable: {0}}}], exits: [{{id: out, area: {1}}}], "
      "groups: [{{id: crowd, area: {0}, count: {2}}}], roads: [{3}], vehicles: [{4}]}}",
      square, format_rectangle(0, 0, 1, 10), pedestrian_count, roads, vehicles);
}

TEST(GhostTraffic, StackedFloorsAreNotGhostsOfEachOther) {
  const GhostTraffic traffic = run_scenario(make_tower(40, 3, 2500), 6, 100);
  EXPECT_EQ(traffic.heavy_ticks, 0);
  EXPECT_EQ(traffic.active_node_count, 6);
  EXPECT_LT(traffic.ghosts_per_entity, 0.4);
}

TEST(GhostTraffic, SmallRegionsReadAcrossStairsBetweenCloseFloors) {
  for (const double floor_distance : {2.2, 3.0, 4.5}) {
    run_scenario(make_tower(16, floor_distance, 100), 20, 150, {.split_threshold = 10});
    run_scenario(make_tower(16, floor_distance, 100), 8, 150,
                 {.split_threshold = 40, .is_change_forced = true});
  }
}

TEST(GhostTraffic, HotSpotOnACellCornerUsesOnlyNodesThatOwnMoreThanTheyReceive) {
  const std::string scenario = fmt::format(
      "{{levels: [{{id: square, elevation: 0, walkable: {}}}], exits: [{{id: center, area: {}}}], "
      "groups: [{{id: crowd, area: {}, count: 12000}}]}}",
      format_rectangle(0, 0, 260, 260), format_rectangle(130, 130, 132, 132),
      format_rectangle(101, 101, 161, 161));
  const GhostTraffic traffic = run_scenario(scenario, 40, 300);
  EXPECT_GT(traffic.heavy_ticks, 0);
  EXPECT_LE(traffic.heavy_ticks, 80);
  EXPECT_GE(traffic.active_node_count, 5);
}

TEST(GhostTraffic, PedestriansOnLanesAreFarGhostsOnlyNearVehicles) {
  const GhostTraffic traffic = run_scenario(make_street_grid(16'000, 1), 8, 30);
  EXPECT_LE(traffic.heavy_ticks, 1);
  EXPECT_LT(traffic.ghosts_per_entity, 0.3);
}

TEST(GhostTraffic, SmallRegionsReadTheirJunctionsAndCrossings) {
  run_scenario(make_street_grid(200, 12), 40, 400, {.split_threshold = 4});
}

TEST(GhostTraffic, HalosIncludeJunctionsCrossingsAndStairs) {
  for (const Tick round_ticks : {Tick{2}, kMaxRoundTicks, kDrawnRoundTicks}) {
    run_scenario(make_street_grid(200, 12), 8, 400, {.split_threshold = 12, .round_ticks = round_ticks});
    run_scenario(make_tower(16, 3, 100), 4, 100, {.split_threshold = 30, .round_ticks = round_ticks});
  }
}

TEST(KnownIssueTest, TheLinksBetweenRegionsBesideRoadsGrowLinearly) {
  ThreadPool pool(1);
  const auto world = make_world(compile_world(parse_scenario(make_street_grid(4000, 1)), pool));
  const Model model(world, make_run_definition(*world));
  const auto count_links_per_region = [&](uint32_t split_threshold) {
    const RegionMapPointer map = Planner(make_domain(model), {.split_threshold = split_threshold})
                                     .plan_initial_map(make_planner_nodes(2));
    size_t link_count = 0;
    for (const Region& region : map->get_regions())
      link_count += find_target_regions(region, *map, model.get_reach(), {}).size();
    return static_cast<double>(link_count) / static_cast<double>(map->get_regions().size());
  };
  const double growth = count_links_per_region(8) / count_links_per_region(64);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(growth, 3), "growth");
}

/// Compares count_region_populations with the messages to each node that owns one region. Returns a line
/// for each ghost count that differs.
std::string describe_ghost_count_errors(const std::string& scenario, uint32_t split_threshold,
                                        Tick tick_count,
                                        const std::vector<PlannerNode>& nodes = make_planner_nodes(64)) {
  ThreadPool pool(2);
  const auto world = make_world(compile_world(parse_scenario(scenario), pool));
  const Model model(world, make_run_definition(*world));
  ShardCluster cluster(model, pool, {{.split_threshold = split_threshold}, nodes, 0, false});
  ReferenceSimulation reference(model, pool);
  std::map<std::pair<NodeId, NodeId>, PeerStream> streams;
  std::vector<Entity> previous_entities;
  size_t total_ghost_count = 0;
  std::string errors;
  for (cluster.start_run(); cluster.get_tick() < tick_count;
       cluster.advance_tick(), reference.advance_tick()) {
    const Layout layout{.regions = list_placements(*cluster.get_map())};
    const std::vector<Entity> entities = reference.collect_entities();
    const auto populations =
        count_region_populations(layout, cluster.get_tick(), entities, previous_entities, &model);
    for (size_t index = 0; index < layout.regions.size(); ++index) {
      const RegionPlacement& region = layout.regions[index];
      const ShardCluster::Node& node = cluster.get_nodes()[region.owner];
      if (node.output.region_count != 1) continue;
      const auto is_ghost = [&](const Entity& entity) {
        return entity.is_agent() && !region.box.contains(entity.position);
      };
      size_t expected_count = 0;
      for (const PeerMessage& message : node.inbox) {
        ByteReader reader(*message.payload);
        if (reader.read_varint() != 0) throw std::logic_error("the message has snapshots");
        PeerStream& stream = streams[{message.peer, region.owner}];
        expected_count += std::ranges::count_if(stream.decode_set(message.tick, reader), is_ghost);
      }
      // An agent that has just left the region becomes its ghost without a message.
      for (const Entity& previous : previous_entities) {
        if (!region.box.contains(previous.position)) continue;
        expected_count +=
            std::ranges::count_if(std::ranges::equal_range(entities, previous.id, {}, &Entity::id), is_ghost);
      }
      EXPECT_EQ(populations[index].agent_count, node.output.state.agent_count);
      if (populations[index].ghost_count != expected_count) {
        errors += fmt::format("tick {}, region {}: {} ghosts instead of {}\n", cluster.get_tick(), index,
                              populations[index].ghost_count, expected_count);
      }
      total_ghost_count += expected_count;
    }
    previous_entities = entities;
  }
  EXPECT_GT(total_ghost_count, 10 * tick_count);
  return errors;
}

TEST(RegionPopulation, CountsTheExchangedGhostsOfStackedFloors) {
  EXPECT_EQ(describe_ghost_count_errors(make_tower(24, 2.8, 100), 60, 40), "");
}

TEST(RegionPopulation, CountsTheExchangedGhostsOnLanes) {
  EXPECT_EQ(describe_ghost_count_errors(make_street_grid(600, 3), 100, 400), "");
}

TEST(RegionPopulation, GhostCountsIncludePedestriansNearAVehicleThatTheStepHasRemoved) {
  // A crowd stands on the road from x = 25 m on.
  const auto describe_errors = [](int destination_x) {
    const std::string scenario = fmt::format(
        "{{levels: [{{id: street, walkable: {}}}], exits: [{{id: out, area: {}}}], "
        "groups: [{{id: crowd, area: {}, count: 150, start_delay: 300}}], "
        "roads: [{{id: road, line: \"LINESTRING (-30 4, 130 4)\"}}], "
        "vehicles: [{{id: cars, count: 2, from: [-30, 4], to: [{}, 4], start: 0, end: 0}}]}}",
        format_rectangle(0, 0, 100, 8), format_rectangle(0, 0, 1, 1), format_rectangle(25, 0, 100, 8),
        destination_x);
    return describe_ghost_count_errors(scenario, 100, 120);
  };
  EXPECT_EQ(describe_errors(130), "");
  EXPECT_EQ(describe_errors(20), "");
}

// A node with two threads divides its regions into several batches, and one with one thread does not.
TEST(KnownIssueTest, GhostCountsOnLanesAreExactIfANodeHasSeveralBatches) {
  const auto describe_errors = [](uint32_t thread_count) {
    return describe_ghost_count_errors(make_street_grid(600, 1), 60, 151,
                                       make_planner_nodes(14, 1, thread_count));
  };
  ASSERT_EQ(describe_errors(1), "");
  const std::string errors = describe_errors(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(errors, ""), "ghosts instead of");
}

TEST(RegionPopulation, CountsGhostsOnlyAcrossNodes) {
  const auto make_region = [](int32_t min_x, NodeId owner) {
    return RegionPlacement{.box = {{min_x, 0, 0}, {min_x + 10'000, 10'000, 1}}, .owner = owner};
  };
  const Layout layout{
      .regions = {make_region(0, NodeId{1}), make_region(10'000, NodeId{1}), make_region(20'000, NodeId{2})}};
  const std::vector<Entity> entities = {
      {.position = {9'000}}, {.position = {16'999}}, {.position = {17'000}}};
  const std::vector<RegionPopulation> populations =
      count_region_populations(layout, 1, entities, {}, nullptr);
  EXPECT_EQ(populations[1].agent_count, 2);
  EXPECT_EQ(populations[1].ghost_count, 0);
  EXPECT_EQ(populations[2].ghost_count, 1);
}

}  // namespace
}  // namespace throng
