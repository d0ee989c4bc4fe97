// A vehicle that has an open route leaves, and none uses a closed road.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/compiled_world.h"
#include "support/crowd_scenarios.h"
#include "support/seed_range.h"
#include "traffic_run.h"

namespace throng {
namespace {

using testing::ElementsAre;
using Count = SparseCounts::Entry;

/// Exits with the given IDs and areas, on a level that is far from the roads.
std::string format_exits(const std::vector<std::pair<std::string, std::string>>& exits) {
  std::string text = fmt::format("duration: 3000\nlevels: [{{id: ground, walkable: {}}}]\nexits:\n",
                                 format_rectangle(-5000, -5000, -4990, -4990));
  for (const auto& [id, area] : exits) text += fmt::format("  - {{id: {}, area: {}}}\n", id, area);
  return text;
}

TEST(OpenRoutes, AVehicleThatAClosedRoadCutsOffFromItsExitTakesAnother) {
  for (const std::string_view destination : {"exits: [west]", "to: [-300, 0]"}) {
    TrafficRun run(format_exits({{"west", format_rectangle(-310, -9, -290, 9)},
                                 {"east", format_rectangle(290, -9, 310, 9)}}) +
                   fmt::format("roads: [{{id: west-road, line: [[-300, 0], [0, 0]]}}, {{id: east-road, line: "
                               "[[0, 0], [300, 0]]}}]\n"
                               "vehicles: [{{id: cars, count: 10, from: [150, 0], end: 20, {}}}]\n"
                               "events: [{{time: 5, close: west-road}}]\n",
                               destination));
    run.enable_isolation_check(13);
    run.run_to_end();
    EXPECT_THAT(run.get_total_tally().exit_counts.get_entries(), ElementsAre(Count{1, 10})) << destination;
  }
}

TEST(OpenRoutes, VehiclesOnAOneWayRoadLeaveWhenTheirExitReopens) {
  for (const uint32_t seed : list_test_seeds(24)) {
    SeededValues values(seed);
    const double angle = values.draw_uniform(0, 6.3);
    const auto format_point = [&](double x, double y, std::string_view separator) {
      return fmt::format("{:.3f}{}{:.3f}", x * std::cos(angle) - y * std::sin(angle), separator,
                         x * std::sin(angle) + y * std::cos(angle));
    };
    const double road_end = seed % 2 == 0 ? 200 : values.draw_uniform(200, 280);
    const double joint = values.draw_uniform(170, 199);
    const std::string area =
        fmt::format("'POLYGON (({0}, {1}, {2}, {3}, {0}))'", format_point(197, -8, " "),
                    format_point(203, -8, " "), format_point(203, 8, " "), format_point(197, 8, " "));
    const std::string yaml = format_exits({{"exit", area}}) +
                             fmt::format(
                                 "roads: [{{id: first, line: [[0, 0], [{0}]], oneway: true, lanes: {2}}},"
                                 " {{id: second, line: [[{0}], [{1}]], oneway: true, lanes: {2}}}]\n"
                                 "vehicles: [{{id: cars, count: 20, from: [0, 0], end: 40}}]\n"
                                 "events: [{{time: {3:.1f}, close: exit}}, {{time: 100, open: exit}}]\n",
                                 format_point(joint, 0, ", "), format_point(road_end, 0, ", "), 1 + seed % 3,
                                 values.draw_uniform(0, 30));
    TrafficRun run(yaml);
    run.enable_isolation_check(41);
    run.run_to_end();
    EXPECT_EQ(run.count_unfinished(), 0) << yaml << run.describe_entities();
  }
}

TEST(OpenRoutes, AQueueBeforeAClosedExitMakesWayForVehiclesWithARoute) {
  for (const uint32_t seed : list_test_seeds(24)) {
    SeededValues values(seed);
    const double exit_x = values.draw_uniform(10, 50);
    const double close_time = values.draw_uniform(20, 30);
    const std::string yaml =
        format_exits({{"exit", format_rectangle(exit_x, -4, exit_x + 8, 4)}}) +
        fmt::format(
            "roads: [{{id: main, line: [[-100, 0], [0, 0], [400, 0]], oneway: true, speed_limit: {}}},"
            " {{id: cross, line: [[0, -200], [0, 0], [0, 100]]}}]\n"
            "vehicles: [{{id: queue, count: 30, from: [-100, 0]}},"
            " {{id: others, count: 5, from: [0, -200], to: [{}], start: 60}}]\n"
            "events: [{{time: {:.1f}, close: exit}}]\n",
            seed % 2 == 0 ? 8.3 : 13.9, std::array{"0, 100", "80, 0", "0, -100"}[seed % 3], close_time);
    TrafficRun run(yaml);
    run.enable_isolation_check(13);
    run.run_to_end();
    uint64_t exit_count = 0;
    for (const Count& entry : run.get_total_tally().exit_counts.get_entries()) exit_count += entry.count;
    EXPECT_EQ(run.get_total_tally().removal_count - exit_count, 5) << yaml << run.describe_entities();
    EXPECT_EQ(run.get_tally().active_count, 0) << yaml << run.describe_entities();
  }
}

/// A random tree of two-way roads with further roads between its nodes, exits at some nodes, one flow from
/// node 0, and closures from the start.
struct RandomRoadGraph {
  static constexpr size_t kNodeCount = 9;

  explicit RandomRoadGraph(uint32_t seed) {
    SeededValues values(seed);
    const auto draw_chance = [&](double probability) { return values.draw_uniform(0, 1) < probability; };
    const double spacing = values.draw_uniform(40, 120);
    const auto get_x = [&](size_t node) { return spacing * static_cast<double>(node % 3); };
    const auto get_y = [&](size_t node) { return spacing * std::floor(static_cast<double>(node) / 3); };
    std::vector<std::string> roads = {"{id: driveway, line: [[-50, 0], [0, 0]]}"};
    std::vector<std::string> events;
    const auto draw_is_open = [&](const std::string& id, double probability) {
      if (draw_chance(probability)) return true;
      events.push_back(fmt::format("{{time: 0, close: {}}}", id));
      return false;
    };
    std::vector<std::pair<size_t, size_t>> open_roads;
    std::vector<std::pair<std::string, std::string>> exits;
    std::vector<size_t> open_exit_nodes;
    for (size_t node = 1; node < kNodeCount; ++node) {
      const bool has_west_road = node % 3 != 0 && (node < 3 || draw_chance(0.6));
      for (const size_t other : {node - 1, node - 3}) {
        if (other == node - 1 ? !has_west_road : node < 3 || (has_west_road && draw_chance(0.5))) continue;
        const std::string id = fmt::format("road{}", roads.size());
        roads.push_back(fmt::format("{{id: {}, line: [[{}, {}], [{}, {}]]}}", id, get_x(node), get_y(node),
                                    get_x(other), get_y(other)));
        if (draw_is_open(id, 0.7)) open_roads.emplace_back(node, other);
      }
      if (node + 1 < kNodeCount && !draw_chance(0.3)) continue;
      exits.emplace_back(fmt::format("exit{}", node), format_rectangle(get_x(node) - 12, get_y(node) - 12,
                                                                       get_x(node) + 12, get_y(node) + 12));
      if (draw_is_open(exits.back().first, 0.7)) open_exit_nodes.push_back(node);
    }
    text =
        format_exits(exits) +
        fmt::format(
            "roads: [{}]\nvehicles: [{{id: cars, count: 8, from: [-40, 0], exits: [exit8]}}]\nevents: [{}]\n",
            fmt::join(roads, ", "), fmt::join(events, ", "));
    std::array<bool, kNodeCount> is_reached = {true};
    for (size_t round = 0; round < kNodeCount; ++round) {
      for (const auto& [first, second] : open_roads)
        is_reached[first] = is_reached[second] = is_reached[first] || is_reached[second];
    }
    has_open_route = std::ranges::any_of(open_exit_nodes, [&](size_t node) { return is_reached[node]; });
  }

  std::string text;
  bool has_open_route = false;
};

TEST(OpenRoutes, VehiclesLeaveExactlyWhenAnOpenExitIsReachable) {
  for (const uint32_t seed : list_test_seeds(60)) {
    const RandomRoadGraph graph(seed);
    TrafficRun run(graph.text);
    run.run_to_end();
    EXPECT_EQ(run.count_unfinished(), graph.has_open_route ? 0 : 8) << graph.text;
    EXPECT_EQ(run.get_tally().active_count, 0) << graph.text;
  }
}

TEST(OpenRoutes, AVehicleWithoutARouteIsNotBornIntoAOneWayDeadEnd) {
  TrafficRun run(
      kRemoteLevel +
      "roads: [{id: first, line: [[0, 0], [100, 0]], oneway: true}, {id: second, line: [[100, 0], [200, 0]]},"
      " {id: away, line: [[0, 0], [0, 100]], oneway: true}]\n"
      "vehicles: [{id: cars, count: 6, from: [0, 0], to: [200, 0]}, {id: late, count: 1, from: [0, 0], to: "
      "[0, 100], start: 90}]\n"
      "events: [{time: 0, close: second}, {time: 60, open: second}]\n");
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
}

TEST(OpenRoutes, AClosedRoadHasNoBirthsAndNoArrivalsBesideAJunction) {
  const auto count_unfinished = [](std::string_view endpoints) {
    TrafficRun run(kRemoteLevel +
                   fmt::format("roads: [{{id: side, line: [[0, 0], [0, 100]]}}, {{id: street, line: [[-200, "
                               "0], [0, 0], [200, 0]], lanes: 2}}]\n"
                               "vehicles: [{{id: cars, count: 3, {}}}]\nevents: [{{time: 0, close: side}}]\n",
                               endpoints));
    run.run_to_end();
    return run.count_unfinished();
  };
  EXPECT_EQ(count_unfinished("from: [0, 8], to: [200, 0]"), 3);
  EXPECT_EQ(count_unfinished("from: [200, 0], to: [0, 8]"), 3);
  EXPECT_EQ(count_unfinished("from: [0, 0], to: [200, 0]"), 0);
  EXPECT_EQ(count_unfinished("from: [200, 0], to: [0, 0]"), 0);
}

}  // namespace
}  // namespace throng
