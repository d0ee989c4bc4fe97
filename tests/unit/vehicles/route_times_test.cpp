// The hierarchy of the roads gives the times of Dijkstra's search.

#include "model/vehicle/routes/route_times.h"

#include <gtest/gtest.h>

#include <utility>

#include "compiler/compiler.h"
#include "entity/simd_target.h"
#include "scenario_text.h"
#include "support/seed_range.h"

namespace throng {
namespace {

/// A grid with missing and one-way roads, a restriction over two junctions, and more destinations than are
/// searched one by one. Its equal blocks give many routes equal times.
std::string make_many_destinations(uint32_t seed, int size) {
  ScenarioText text(seed);
  std::vector<std::string> first_row;
  for (int node = 0; node < size * size; ++node) {
    const int column = node % size;
    const int row = node / size;
    const PlanePosition point = {100.0 * column, 100.0 * row};
    if (column > 0) first_row.push_back(text.add_road({{point[0] - 100, point[1]}, point}, 1, false));
    if (row > 0 && (column == 0 || text.draw_chance(0.8)))
      text.add_road({{point[0], point[1] - 100}, point}, 1, column > 0 && text.draw_chance(0.3));
  }
  const auto draw_position = [&] {
    return PlanePosition{text.draw_number(20, 100 * size - 120), 100.0 * text.draw_index(size)};
  };
  for (size_t flow = 0; flow < kMaxSearchedDestinationCount + 2; ++flow) {
    const PlanePosition from = draw_position();
    text.add_flow(from, draw_position(), 1, 0);
  }
  return text.format_scenario(kRemoteLevel +
                              fmt::format("turn_restrictions: [{{id: r, from: {}, via: [{}], to: {}}}]\n",
                                          first_row[0], first_row[1], first_row[2]));
}

RoadDelays draw_road_delays(const RoadNetwork& network, ScenarioText& random) {
  const auto draw_delay_ms = [&] { return random.draw_chance(0.5) ? 0 : random.draw_index(300'000); };
  RoadDelays delays;
  std::generate_n(std::back_inserter(delays.street_delays_ms), network.streets.size(), draw_delay_ms);
  std::generate_n(std::back_inserter(delays.movement_delays_ms), network.movements.size(), draw_delay_ms);
  return delays;
}

TEST(RouteTimes, TheHierarchyEqualsTheSearchOnEverySimdTarget) {
  ThreadPool pool(1);
  for (const uint32_t seed : list_test_seeds(3)) {
    const TrafficRun run(make_many_destinations(seed, seed == 1 ? 20 : 7));
    RoadNetwork network = run.get_network();
    const RouteSearchGraph dissected(network);
    ASSERT_TRUE(dissected.hierarchy);
    network.front_parents = {};
    const RouteSearchGraph plain(network);
    ScenarioText random(seed);
    const ClosableLayout& layout = run.get_model().get_world().get_closables();
    ClosureState closures;
    for (uint32_t road = 0; road < layout.road_count; ++road)
      closures.set_closed(layout.get_road_closable(road), random.draw_chance(0.2));
    for (const RoadDelays& delays : {RoadDelays(), draw_road_delays(network, random)}) {
      const RouteSolutions expected(plain, closures, delays, pool);
      size_t detour_count = 0;
      for (const std::string& target : list_simd_targets()) {
        select_simd_target(target);
        const RouteSolutions actual(dissected, closures, delays, pool);
        for (uint32_t destination = 0; destination < network.destinations.size(); ++destination) {
          for (uint32_t node = 0; node < network.get_node_count(); ++node) {
            const RouteTimes times = expected.ensure_routes(destination).get_times(node);
            ASSERT_EQ(actual.ensure_routes(destination).get_times(node), times)
                << "seed " << seed << ", " << target << ", destination " << destination << ", node " << node;
            detour_count += times.detour_ms > 0 ? 1 : 0;
          }
        }
      }
      select_simd_target("");
      EXPECT_EQ(detour_count == 0, delays.is_empty()) << "seed " << seed;
    }
  }
}

TEST(RouteTimes, FrontsThatDoNotSeparateTheGraphAreRefused) {
  const TrafficRun run(make_many_destinations(1, 7));
  const RoadNetwork& network = run.get_network();
  std::vector<uint32_t> fronts(network.node_fronts.begin(), network.node_fronts.end());
  std::ranges::reverse(fronts);
  EXPECT_THROW(CostHierarchy(RoadRouteGraph(network), network.front_parents, fronts), CorruptDataError);
}

TEST(RouteTimes, ConcurrentCompilationsGiveOneDissection) {
  const Scenario scenario = parse_scenario(make_many_destinations(1, 9));
  std::array<Bytes, 3> worlds;
  ThreadPool(worlds.size()).run_loop(worlds.size(), [&](size_t index, size_t) {
    ThreadPool pool(1);
    worlds[index] = compile_world(scenario, pool);
  });
  EXPECT_TRUE(worlds[0] == worlds[1] && worlds[0] == worlds[2]);
}

}  // namespace
}  // namespace throng
