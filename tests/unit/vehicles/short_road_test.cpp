// Streets and junctions that are drawn as many short roads.

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <utility>

#include "traffic_run.h"

namespace throng {
namespace {

/// A straight street of 600 m in roads of `road_length`, which are shuffled and drawn in either direction,
/// between two of 100 m. The limit from x = 300 to 350 is `slow_speed`.
std::string make_street(int road_length, double slow_speed, int vehicle_count, std::string_view events = "") {
  std::vector<std::string> roads = {"{id: approach, line: [[-100, 0], [0, 0]]}",
                                    "{id: departure, line: [[600, 0], [700, 0]]}"};
  std::mt19937 random(road_length);
  for (int x = 0; x < 600; x += road_length) {
    const int reversal = random() % 2 == 0 ? 0 : road_length;
    roads.push_back(fmt::format("{{id: road{}, line: [[{}, 0], [{}, 0]], speed_limit: {}}}", x, x + reversal,
                                x + road_length - reversal, x >= 300 && x < 350 ? slow_speed : 13.9));
  }
  std::ranges::shuffle(roads, random);
  return kRemoteLevel +
         fmt::format(
             "roads: [{}]\nvehicles: [{{id: cars, count: {}, from: [-80, 0], to: [700, 0]}}]\nevents: [{}]\n",
             fmt::join(roads, ", "), vehicle_count, events);
}

double measure_last_tick(const std::string& yaml) {
  TrafficRun run(yaml);
  run.enable_isolation_check(97);
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
  return run.get_tick();
}

TEST(ShortRoads, AStreetKeepsItsSpeedLimitsAndItsCapacity) {
  const double expected_lone_tick = measure_last_tick(make_street(50, 2.8, 1));
  const double expected_queue_tick = measure_last_tick(make_street(50, 13.9, 60));
  for (const int road_length : {2, 5, 10}) {
    EXPECT_NEAR(measure_last_tick(make_street(road_length, 2.8, 1)) / expected_lone_tick, 1, 0.15)
        << road_length;
    EXPECT_NEAR(measure_last_tick(make_street(road_length, 13.9, 60)) / expected_queue_tick, 1, 0.15)
        << road_length;
  }
}

TEST(ShortRoads, AStreetWhoseLanesChangeEveryTenMetresKeepsItsSpeedLimits) {
  std::string yaml = make_street(10, 2.8, 1);
  for (int x = 0; x < 600; x += 20)
    yaml.insert(yaml.find(fmt::format("id: road{},", x)), "lanes_backward: 2, ");
  EXPECT_NEAR(measure_last_tick(yaml) / measure_last_tick(make_street(50, 2.8, 1)), 1, 0.15);
  TrafficRun run(yaml);
  run.run_to_end([&](const Entity& vehicle) {
    const double x = run.locate_entity(vehicle).x;
    EXPECT_LE(vehicle.speed, x >= 300 && x <= 350 ? 2800 : 13900) << "x = " << x;
  });
}

TEST(ShortRoads, EachRoadOfAStreetClosesIt) {
  for (int x = 100; x < 160; x += 10) {
    TrafficRun run(make_street(10, 13.9, 2, fmt::format("{{time: 0, close: road{}}}", x)));
    run.run_to_end();
    EXPECT_EQ(run.get_tally().trapped_count, 2) << x;
  }
}

/// Two streets merge into a third, whose roads end at `ends`.
double measure_merge(const std::vector<int>& ends, std::string_view keys = "oneway: true") {
  std::string roads = fmt::format(
      "{{id: north, line: [[0, 100], [0, 0]], {0}}}, "
      "{{id: south, line: [[0, -100], [0, 0]], {0}}}",
      keys);
  for (int start = 0; const int end : ends)
    roads += fmt::format(", {{id: road{1}, line: [[{0}, 0], [{1}, 0]], {2}}}", std::exchange(start, end), end,
                         keys);
  return measure_last_tick(kRemoteLevel + fmt::format("roads: [{}]\n", roads) +
                           "vehicles: [{id: first, count: 30, from: [0, 100], to: [150, 0]},"
                           " {id: second, count: 30, from: [0, -100], to: [150, 0]}]\n");
}

TEST(ShortRoads, TwoShortRoadsBehindAMergeKeepItsCapacity) {
  EXPECT_NEAR(measure_merge({10, 20, 150}) / measure_merge({150}), 1, 0.15);
}

TEST(ShortRoads, OneRoadOfTwentyMetresBehindAMergeKeepsItsCapacity) {
  EXPECT_NEAR(measure_merge({20, 150}) / measure_merge({150}), 1, 0.15);
  EXPECT_NEAR(measure_merge({25, 150}, "oneway: false") / measure_merge({150}, "oneway: false"), 1, 0.15);
}

TEST(ShortRoads, AStreetOfTwentyMetreRoadsBehindAMergeKeepsItsCapacity) {
  for (const std::string_view keys : {"oneway: true", "oneway: false"})
    EXPECT_NEAR(measure_merge({20, 40, 60, 80, 100, 120, 150}, keys) / measure_merge({150}, keys), 1, 0.15)
        << keys;
}

TEST(ShortRoads, ParallelLinksOfUnequalLengthBehindAMergeKeepMostOfItsCapacity) {
  for (const auto& [length, keys] : {std::pair(35, "lanes: 2, oneway: true"), std::pair(45, "lanes: 2")})
    EXPECT_LT(measure_merge({length, 150}, keys) / measure_merge({150}, keys), 1.3) << keys;
}

TEST(ShortRoads, AShortRoadOfTwoLanesBehindAForkKeepsItsCapacity) {
  const auto measure_fork = [](int length) {
    return measure_last_tick(kRemoteLevel + fmt::format(R"yaml(
roads:
  - {{id: trunk, line: [[-200, 0], [0, 0]], lanes: 2, oneway: true}}
  - {{id: first, line: [[0, 0], [0, {0}]], lanes: 2, oneway: true}}
  - {{id: second, line: [[0, {0}], [0, 180]], lanes: 2, oneway: true}}
  - {{id: other, line: [[0, 0], [0, -100]], lanes: 3, oneway: true}}
vehicles:
  - {{id: cars, count: 80, from: [-200, 0], to: [0, 180]}}
  - {{id: van, count: 1, from: [-200, 0], to: [0, -100]}}
)yaml",
                                                        length));
  };
  for (const int length : {22, 30}) EXPECT_NEAR(measure_fork(length) / measure_fork(90), 1, 0.15) << length;
}

TEST(ShortRoads, AShortRoadBehindASlowOneKeepsItsCapacity) {
  const auto measure_street = [](std::string_view last_roads) {
    return measure_last_tick(kRemoteLevel + std::string(R"yaml(
vehicles: [{id: cars, count: 60, from: [-100, 0], to: [160, 0]}]
roads:
  - {id: approach, line: [[-100, 0], [0, 0]], lanes: 2, oneway: true}
  - {id: fast, line: [[0, 0], [8, 0]], lanes: 2, oneway: true}
  - {id: slow, line: [[8, 0], [30, 0]], lanes: 2, oneway: true, speed_limit: 5.5}
)yaml") + std::string(last_roads));
  };
  const double expected_tick = measure_street("  - {id: last, line: [[30, 0], [160, 0]], oneway: true}\n");
  const double tick = measure_street(
      "  - {id: short, line: [[30, 0], [60, 0]], oneway: true}\n"
      "  - {id: last, line: [[60, 0], [160, 0]], oneway: true}\n");
  EXPECT_NEAR(tick / expected_tick, 1, 0.15);
}

TEST(ShortRoads, AShortRoadBehindAMergeOfTwoLanesKeepsItsCapacity) {
  EXPECT_NEAR(measure_merge({16, 150}, "lanes: 2") / measure_merge({150}, "lanes: 2"), 1, 0.15);
}

/// A street of two lanes from x = 0 to 300, whose two roads meet at `joint_x`.
std::string make_two_roads(int joint_x, std::string_view flow, std::string_view events = "") {
  return kRemoteLevel + fmt::format(
                            "roads: [{{id: first, line: [[0, 0], [{0}, 0]], lanes: 2}},"
                            " {{id: second, line: [[{0}, 0], [300, 0]], lanes: 2}}]\n"
                            "vehicles: [{{id: cars, from: [0, 0], {1}}}]\nevents: [{2}]\n",
                            joint_x, flow, events);
}

TEST(ShortRoads, AShortRoadAtAnOriginOrADestinationKeepsItsCapacity) {
  const std::string_view flow = "count: 60, to: [300, 0]";
  const double expected_tick = measure_last_tick(make_two_roads(150, flow));
  for (const int joint_x : {8, 16, 25, 275, 284, 292})
    EXPECT_NEAR(measure_last_tick(make_two_roads(joint_x, flow)) / expected_tick, 1, 0.15) << joint_x;
}

TEST(ShortRoads, AJoinedStreetTrapsNobodyWhoseRouteIsOpen) {
  measure_last_tick(make_two_roads(290, "count: 2, to: [300, 0]", "{time: 5, close: first}"));
  measure_last_tick(make_two_roads(30, "count: 2, to: [15, 0]", "{time: 0, close: second}"));
}

TEST(ShortRoads, AShortRoadAroundAnOriginKeepsItsCapacity) {
  const auto measure_street = [](int half_length) {
    return measure_last_tick(kRemoteLevel + fmt::format(R"yaml(
roads:
  - {{id: west, line: [[-200, 0], [-{0}, 0]], lanes: 2}}
  - {{id: middle, line: [[-{0}, 0], [{0}, 0]], lanes: 2}}
  - {{id: east, line: [[{0}, 0], [200, 0]], lanes: 2}}
vehicles:
  - {{id: cars, count: 60, from: [0, 0], to: [200, 0]}}
  - {{id: van, count: 1, from: [0, 0], to: [-200, 0]}}
)yaml",
                                                        half_length));
  };
  EXPECT_EQ(measure_street(8), measure_street(100));
}

/// The last tick of two crossing flows through a grid of 3 by 3 blocks.
double measure_grid(int block_length) {
  const int side = 3 * block_length;
  std::string roads = fmt::format(
      "{{id: west, line: [[-100, 0], [0, 0]], lanes: 2}}, {{id: east, line: [[{0}, {0}], [{1}, {0}]], "
      "lanes: 2}},"
      " {{id: south, line: [[{0}, -100], [{0}, 0]], lanes: 2}}, {{id: north, line: [[0, {0}], [0, {1}]], "
      "lanes: 2}}",
      side, side + 100);
  for (int offset = 0; offset <= side; offset += block_length) {
    roads += fmt::format(
        ", {{id: row{0}, line: [[0, {0}], [{1}, {0}], [{2}, {0}], [{3}, {0}]], lanes: 2}}"
        ", {{id: column{0}, line: [[{0}, 0], [{0}, {1}], [{0}, {2}], [{0}, {3}]], lanes: 2}}",
        offset, block_length, 2 * block_length, side);
  }
  return measure_last_tick(
      kRemoteLevel + fmt::format("roads: [{2}]\n"
                                 "vehicles: [{{id: eastbound, count: 40, from: [-100, 0], to: [{1}, {0}]}},"
                                 " {{id: northbound, count: 40, from: [{0}, -100], to: [0, {1}]}}]\n",
                                 side, side + 100, roads));
}

TEST(ShortRoads, ADenseGridIsNoSlowerThanOneWithLongerStreets) {
  const double max_tick = 1.15 * measure_grid(45);
  for (const int block_length : {8, 12, 16})
    EXPECT_LT(measure_grid(block_length), max_tick) << block_length << " m";
}

// Each crossing of this grid has a signal, and each street holds one car.
TEST(KnownIssueTest, AGridOfSignalsIsNoSlowerWithShortStreets) {
  const double ratio = measure_grid(25) / measure_grid(45);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(ratio, 1.15), "ratio");
}

// If no short road joins a longer one, the run takes 115 s.
TEST(ShortRoads, JoiningAShortRoadToItsNeighborDoesNotSlowAGrid) {
  const double time_s = measure_last_tick(kRemoteLevel + std::string(R"yaml(
roads:
  - {id: south, line: [[0, 0], [100, 0], [105, 0]], lanes: 2}
  - {id: south2, line: [[105, 0], [145, 0]], lanes: 2}
  - {id: south3, line: [[145, 0], [190, 0]], lanes: 2}
  - {id: south4, line: [[190, 0], [200, 0]], lanes: 2}
  - {id: middle, line: [[0, 12], [100, 12], [200, 12]], lanes: 2}
  - {id: north, line: [[0, 112], [100, 112], [145, 112]]}
  - {id: north2, line: [[145, 112], [200, 112]]}
  - {id: west, line: [[0, 0], [0, 12]], lanes: 2}
  - {id: departure, line: [[0, 112], [0, 192]], lanes: 2}
  - {id: center, line: [[100, 112], [100, 52]]}
  - {id: center2, line: [[100, 52], [100, 12], [100, 0]]}
  - {id: east, line: [[200, 112], [200, 102]]}
  - {id: east2, line: [[200, 102], [200, 32]]}
  - {id: east3, line: [[200, 32], [200, 12], [200, 0], [200, -80]]}
vehicles: [{id: cars, count: 40, from: [200, -56], to: [0, 186]}]
)yaml")) / kTicksPerSecond;
  EXPECT_LT(time_s, 1.15 * 115);
}

TEST(ShortRoads, TheRemainderOfAChainDoesNotLengthenAJunction) {
  std::string roads = "{id: approach, line: [[-100, 0], [0, 0]]}, {id: departure, line: [[60, 0], [160, 0]]}";
  for (int x = 0; x < 60; x += 10)
    roads += fmt::format(", {{id: road{0}, line: [[{0}, 0], [{1}, 0]]}}", x, x + 10);
  const TrafficRun run(kRemoteLevel + fmt::format("roads: [{}]\n", roads) +
                       "vehicles: [{id: car, count: 1, from: [-80, 0], to: [140, 0]}]\n");
  for (const Turn& turn : run.get_network().turns) EXPECT_LT(turn.length_mm, 30000);
}

TEST(ShortRoads, VehiclesOnAClosedRoadPassItsShortLastStreet) {
  TrafficRun run(kRemoteLevel + std::string(R"yaml(
roads:
  - {id: main, line: [[0, 0], [180, 0], [190, 0]], oneway: true}
  - {id: side, line: [[180, 100], [180, 0]], oneway: true}
  - {id: first, line: [[190, 0], [200, 0]], oneway: true}
  - {id: second, line: [[200, 0], [212, 0]], oneway: true}
  - {id: last, line: [[212, 0], [300, 0]], oneway: true}
vehicles:
  - {id: cars, count: 3, from: [0, 0], to: [300, 0], start: 8}
  - {id: van, count: 1, from: [180, 100], to: [300, 0]}
events: [{time: 16, close: main}]
)yaml"));
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
}

}  // namespace
}  // namespace throng
