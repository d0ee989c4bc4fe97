// Closures within one junction.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <utility>

#include "scenario_text.h"
#include "support/seed_range.h"

namespace throng {
namespace {

constexpr std::string_view kThroughFlow = "{id: cars, count: 2, from: [-100, 0], to: [200, 0]}";

std::vector<std::pair<int, int>> list_edges(int size) {
  std::vector<std::pair<int, int>> edges;
  for (int node = 0; node < size * size; ++node) {
    if (node % size > 0) edges.emplace_back(node - 1, node);
    if (node >= size) edges.emplace_back(node - size, node);
  }
  return edges;
}

/// The events after which only the roads of a random spanning tree are open.
std::string make_tree_events(int size, uint32_t seed, int time) {
  std::vector<std::pair<int, int>> edges = list_edges(size);
  std::ranges::shuffle(edges, std::mt19937(seed));
  std::vector<int> components(static_cast<size_t>(size) * size);
  std::iota(components.begin(), components.end(), 0);
  std::string events;
  for (const auto& [first, second] : edges) {
    const bool is_closed = components[first] == components[second];
    if (is_closed || time > 0)
      events +=
          fmt::format("{{time: {}, {}: road{}-{}}}, ", time, is_closed ? "close" : "open", first, second);
    std::ranges::replace(components, int{components[first]}, int{components[second]});
  }
  return events;
}

/// Its nodes are 8 m apart, so it is one junction.
std::string make_grid(int size, std::string_view flows, std::string_view events) {
  std::string roads;
  for (const auto& [first, second] : list_edges(size)) {
    roads += fmt::format(", {{id: road{}-{}, line: [[{}, {}], [{}, {}]]}}", first, second, first % size * 8,
                         first / size * 8, second % size * 8, second / size * 8);
  }
  return fmt::format(
      "roads: [{{id: west, line: [[-100, 0], [0, 0]]}}, {{id: east, line: [[{}, 0], [200, 0]]}}{}]\n"
      "vehicles: [{}]\nevents: [{}]\n",
      (size - 1) * 8, roads, flows, events);
}

TEST(LargeJunctions, VehiclesDriveRoundAClosedRoadOfTheirJunction) {
  for (const uint32_t seed : list_test_seeds(8)) {
    ScenarioText text(seed);
    text.draw_orientation();
    const double half = text.draw_number(9, 14);
    const std::array<PlanePosition, 4> corners = {
        {{-half, 0}, {half, 0}, {half, 2 * half}, {-half, 2 * half}}};
    const std::string direct = text.add_road({corners[0], corners[1]}, 1, false);
    for (size_t index = 0; index < corners.size(); ++index) {
      if (index > 0) text.add_road({corners[index], corners[(index + 1) % 4]}, 1, false);
      const auto [x, y] = corners[index];
      text.add_road({corners[index], {10 * x, y}}, 1, false);
      text.add_flow({9 * x, y}, {-10 * x, y}, 12, 120);
    }
    text.add_closure(direct, 40);
    text.add_opening(direct, 100);
    TrafficRun run(text.format_scenario());
    ASSERT_EQ(std::ranges::count_if(run.get_network().junctions,
                                    [](const Junction& junction) { return junction.streets.count > 1; }),
              1);
    run.enable_isolation_check(97);
    std::map<EntityId, Tick> direct_ticks;
    std::map<EntityId, Tick> bypass_ticks;
    run.run_to_end([&](const Entity& vehicle) {
      const auto is_near = [&, position = run.locate_entity(vehicle)](const PlanePosition& point) {
        const auto [x, y] = text.rotate_position(point);
        return std::hypot(position.x - x, position.y - y) < 3;
      };
      if (is_near({0, 0})) direct_ticks.emplace(vehicle.id, run.get_tick());
      if (is_near({0, 2 * half}) && vehicle.cohort < 2) bypass_ticks.emplace(vehicle.id, run.get_tick());
    });
    EXPECT_EQ(run.count_unfinished(), 0) << "seed " << seed;
    EXPECT_GE(bypass_ticks.size(), 6) << "seed " << seed;
    // Those in the junction at either event go on.
    for (const auto& [id, tick] : direct_ticks) EXPECT_TRUE(tick < 500 || tick > 1000) << "seed " << seed;
    for (const auto& [id, tick] : bypass_ticks) EXPECT_TRUE(tick > 400 && tick < 1200) << "seed " << seed;
  }
}

TEST(LargeJunctions, AVehicleFindsTheOnlyWayThroughAJunction) {
  for (const int size : {4, 6}) {
    for (const uint32_t seed : list_test_seeds(size == 4 ? 12 : 3)) {
      TrafficRun run(kRemoteLevel + make_grid(size, kThroughFlow, make_tree_events(size, seed, 0)));
      run.run_to_end();
      EXPECT_EQ(run.count_unfinished(), 0) << "size " << size << ", seed " << seed;
    }
  }
}

TEST(LargeJunctions, NoVehicleCrossesAJunctionWhoseOpenRoadsDoNotConnectItsStreets) {
  constexpr int kSize = 4;
  for (int column = 1; column < kSize; ++column) {
    std::string events;
    for (int node = column; node < kSize * kSize; node += kSize)
      events += fmt::format("{{time: 0, close: road{}-{}}}, ", node - 1, node);
    TrafficRun run(kRemoteLevel + make_grid(kSize, kThroughFlow, events));
    run.run_to_end();
    EXPECT_EQ(run.count_unfinished(), 2) << "column " << column;
  }
}

TEST(LargeJunctions, AllFlowsFinishWhileTheOnlyWayChanges) {
  for (const uint32_t seed : list_test_seeds(2)) {
    TrafficRun run(kRemoteLevel +
                   make_grid(6,
                             "{id: through, count: 5, from: [-100, 0], to: [200, 0], end: 50},"
                             " {id: inbound, count: 5, from: [200, 0], to: [16, 32], end: 50},"
                             " {id: outbound, count: 5, from: [32, 40], to: [-100, 0], end: 50}",
                             make_tree_events(6, seed, 0) + make_tree_events(6, seed + 1000, 15) +
                                 make_tree_events(6, seed + 2000, 30)));
    run.enable_isolation_check(29);
    run.run_to_end();
    EXPECT_EQ(run.count_unfinished(), 0) << "seed " << seed;
  }
}

TEST(LargeJunctions, LaterClosuresDoNotChangeEarlierStates) {
  const std::string events = make_tree_events(6, 1, 0);
  TrafficRun parent(kRemoteLevel + make_grid(6, kThroughFlow, events));
  TrafficRun fork(kRemoteLevel + make_grid(6, kThroughFlow,
                                           events + make_tree_events(6, 2, 10) + make_tree_events(6, 3, 11)));
  parent.advance_to(100);
  fork.advance_to(100);
  EXPECT_TRUE(parent.is_past_stop_line(parent.list_vehicles().front()));
  EXPECT_EQ(fork.get_entities(), parent.get_entities());
}

}  // namespace
}  // namespace throng
