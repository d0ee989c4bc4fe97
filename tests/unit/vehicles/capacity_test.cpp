#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "traffic_run.h"

namespace throng {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

/// The arrivals per hour from 150 to 330 s. `flows` have no `count` and no period; each gets 600 at once.
uint64_t measure_capacity(std::string_view roads, const std::vector<std::string_view>& flows) {
  std::vector<std::string> flow_texts;
  for (const std::string_view flow : flows)
    flow_texts.push_back(fmt::format("{{id: flow{}, count: 600, {}}}", flow_texts.size(), flow));
  TrafficRun run(kRemoteLevel +
                 fmt::format("roads: [{}]\nvehicles: [{}]\n", roads, fmt::join(flow_texts, ", ")));
  run.advance_to(1500);
  const uint64_t first_count = run.get_total_tally().removal_count;
  run.advance_to(3300);
  return (run.get_total_tally().removal_count - first_count) * 20;
}

TEST(RoadCapacity, ARampKeepsFourFifthsOfAMotorway) {
  for (const int side : {1, -1}) {
    EXPECT_GE(measure_capacity(
                  fmt::format(
                      "{{id: main, line: [[-700, 0], [0, 0], [300, 0]], lanes: 2, speed_limit: 27.8, oneway: "
                      "true}},"
                      "{{id: ramp, line: [[-400, {}], [-150, {}], [0, 0]], speed_limit: 22.2, oneway: true}}",
                      70 * side, 20 * side),
                  {"from: [-700, 0], to: [300, 0]",
                   side == 1 ? "from: [-400, 70], to: [300, 0]" : "from: [-400, -70], to: [300, 0]"}),
              4500 * 4 / 5)
        << "side " << side;
  }
}

TEST(RoadCapacity, TwoStreetsFillTheLaneThatTheyMergeInto) {
  for (const std::string_view start : {"[-200, -40]", "[-150, 150]", "[0, -200]"}) {
    EXPECT_THAT(
        measure_capacity(fmt::format("{{id: main, line: [[-200, 0], [0, 0], [200, 0]], oneway: true}},"
                                     "{{id: side, line: [{}, [0, 0]], oneway: true}}",
                                     start),
                         {"from: [-200, 0], to: [200, 0]", fmt::format("from: {}, to: [200, 0]", start)}),
        AllOf(Ge(2300 * 4 / 5), Le(2400)))
        << start;
  }
}

TEST(RoadCapacity, TwoStreetsFillTheTwoLanesThatTheyLeadInto) {
  for (const int side : {1, -1}) {
    EXPECT_GE(measure_capacity(
                  fmt::format("{{id: west, line: [[-200, 0], [0, 0]], oneway: true}},"
                              "{{id: side, line: [[0, {}], [0, 0]], oneway: true}},"
                              "{{id: east, line: [[0, 0], [200, 0]], lanes: 2, oneway: true}}",
                              200 * side),
                  {"from: [-190, 0], to: [190, 0]", fmt::format("from: [0, {}], to: [190, 0]", 100 * side)}),
              4600 * 4 / 5)
        << "side " << side;
  }
}

TEST(RoadCapacity, StreetsThatCrossShareTheCapacityOfOne) {
  EXPECT_THAT(measure_capacity("{id: a, line: [[-200, 0], [0, 0], [200, 0]], oneway: true},"
                               "{id: b, line: [[0, -200], [0, 0], [0, 200]], oneway: true}",
                               {"from: [-200, 0], to: [200, 0]", "from: [0, -200], to: [0, 200]"}),
              AllOf(Ge(1700), Le(2300)));
}

/// A street with ten side streets, which are dead ends or lead to a parallel street.
uint64_t measure_side_streets(int spacing, bool has_parallel_street) {
  std::string roads;
  std::string main_line;
  std::string parallel_line;
  for (int x = 200; x < 200 + 10 * spacing; x += spacing) {
    roads += fmt::format("{{id: side{0}, line: [[{0}, 0], [{0}, -300]]}}, ", x);
    main_line += fmt::format("[{}, 0], ", x);
    parallel_line += fmt::format("[{}, -300], ", x);
  }
  if (has_parallel_street) roads += fmt::format("{{id: parallel, line: [{}]}}, ", parallel_line);
  return measure_capacity(
      roads + fmt::format("{{id: main, line: [[0, 0], {}[900, 0]], oneway: true}}", main_line),
      {"from: [0, 0], to: [900, 0]"});
}

TEST(RoadCapacity, EmptySideStreetsCostNothing) {
  const uint64_t expected =
      measure_capacity("{id: main, line: [[0, 0], [900, 0]], oneway: true}", {"from: [0, 0], to: [900, 0]"});
  EXPECT_THAT(expected, AllOf(Ge(2200), Le(2400)));
  for (const int spacing : {5, 15, 30})
    EXPECT_NEAR(measure_side_streets(spacing, false), expected, 20) << spacing;
  for (const int spacing : {30, 40, 60})
    EXPECT_GE(measure_side_streets(spacing, true), expected * 95 / 100) << spacing;
}

TEST(RoadCapacity, ASharpBendKeepsItsLanesApart) {
  for (const std::string_view end : {"[300, 200]", "[200, 200]", "[150, -200]"}) {
    EXPECT_GE(measure_capacity(
                  fmt::format("{{id: road, line: [[0, 0], [200, 0], {}], lanes: 2}}", end),
                  {fmt::format("from: [20, 0], to: {}", end), fmt::format("from: {}, to: [20, 0]", end)}),
              4 * 2000)
        << end;
  }
}

TEST(RoadCapacity, CarriagewaysThatAreDrawnTooCloseKeepAllLanes) {
  for (const double distance : {5.0, 2.0, -4.0}) {
    const std::string roads = fmt::format(
        "{{id: east, line: [[0, 0], [600, 0]], lanes: 2, oneway: true}},"
        "{{id: west, line: [[700, {0}], [-100, {0}]], lanes: 2, oneway: true}}",
        distance);
    EXPECT_GE(measure_capacity(roads, {"from: [0, 0], to: [600, 0]",
                                       fmt::format("from: [690, {0}], to: [-90, {0}]", distance)}),
              4 * 2000)
        << distance;
  }
}

TEST(RoadCapacity, EachDirectionHasItsOwnLaneCount) {
  const std::string_view road = "{id: road, line: [[0, 0], [400, 0]], lanes: 1, lanes_backward: 3}";
  EXPECT_THAT(measure_capacity(road, {"from: [20, 0], to: [380, 0]"}), AllOf(Ge(2000), Le(2400)));
  EXPECT_THAT(measure_capacity(road, {"from: [380, 0], to: [20, 0]"}), AllOf(Ge(6000), Le(7200)));
}

TEST(RoadCapacity, OpposingVehiclesOnASingleTrackWaitInPassingPlaces) {
  const std::string_view road = "{id: road, line: [[0, 0], [500, 0]], single_track: true, speed_limit: 8.3}";
  EXPECT_GE(measure_capacity(road, {"from: [15, 0], to: [485, 0]"}), 1200);
  EXPECT_THAT(measure_capacity(road, {"from: [15, 0], to: [485, 0]", "from: [485, 0], to: [15, 0]"}),
              AllOf(Ge(200), Le(1400)));
}

/// Three lanes lead to a bridge of one lane, and to one of three that is `2 * detour` metres longer.
Tick measure_two_bridges(int detour, std::string_view events) {
  TrafficRun run(
      kRemoteLevel +
      fmt::format("roads: [{{id: trunk, line: [[0, 0], [300, 0]], lanes: 3, oneway: true}},"
                  " {{id: narrow, line: [[300, 0], [700, 0]], oneway: true}},"
                  " {{id: wide, line: [[300, 0], [330, {0}], [670, {0}], [700, 0]], lanes: 3, oneway: true}},"
                  " {{id: motorway, line: [[700, 0], [900, 0]], lanes: 4, oneway: true}}]\n"
                  "vehicles: [{{id: cars, count: 500, from: [0, 0], to: [900, 0]}}]\nevents: [{1}]\n",
                  detour, events));
  run.enable_isolation_check(500);
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
  return run.get_tick();
}

TEST(VehicleRouteChoice, ClosingANarrowShortcutGainsLittle) {
  for (const int detour : {30, 300}) {
    EXPECT_LE(measure_two_bridges(detour, ""), measure_two_bridges(detour, "{time: 0, close: narrow}") * 1.1)
        << "detour " << detour;
  }
}

// The bottlenecks are 40 s after the fork, so every vehicle chooses long before it adds to a queue.
std::string make_distant_bottlenecks() {
  return kRemoteLevel +
         "roads: [{id: trunk, line: [[0, 0], [200, 0]], lanes: 2, oneway: true},"
         " {id: north, line: [[200, 0], [250, 30], [750, 30]], lanes: 2, oneway: true},"
         " {id: north-bridge, line: [[750, 30], [800, 30], [850, 0]], speed_limit: 4, oneway: true},"
         " {id: south, line: [[200, 0], [250, -130], [750, -130]], lanes: 2, oneway: true},"
         " {id: south-bridge, line: [[750, -130], [800, -30], [850, 0]], speed_limit: 4, oneway: true},"
         " {id: motorway, line: [[850, 0], [1000, 0]], lanes: 2, oneway: true}]\n"
         "vehicles: [{id: cars, count: 500, from: [0, 0], to: [1000, 0], end: 660}]\n";
}

TEST(VehicleRouteChoice, TwoDistantBottlenecksAreNearlyAsFastAsTheBestSplit) {
  TrafficRun run(make_distant_bottlenecks());
  run.run_to_end();
  // Each bridge passes 1,250 vehicles per hour, and the longer route takes 110 s.
  EXPECT_LE(run.get_tick(), 1.15 * (500 * 3600.0 / 2500 + 110) * kTicksPerSecond);
}

TEST(KnownIssueTest, TwoEqualDistantBottlenecksEachGetAFifthOfTheVehiclesOfEveryMinute) {
  TrafficRun run(make_distant_bottlenecks());
  std::map<EntityId, bool> is_north_by_id;
  run.run_to_end([&](const Entity& vehicle) {
    const auto [x, y] = run.locate_entity(vehicle);
    if (x > 300) is_north_by_id.try_emplace(vehicle.id, y > 0);
  });
  // A minute has 45 births, and the first queues have formed after three minutes.
  int min_route_count = 45;
  for (EntityId first_id = 135; first_id + 45 <= 500; first_id += 45) {
    int north_count = 0;
    for (EntityId id = first_id; id < first_id + 45; ++id) north_count += is_north_by_id.at(id) ? 1 : 0;
    min_route_count = std::min({min_route_count, north_count, 45 - north_count});
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(min_route_count, 9), "min_route_count");
}

TEST(VehicleRouteChoice, ARouteWithTwoBottlenecksIsNotOverloaded) {
  TrafficRun run(R"yaml(
roads:
  - {id: trunk, line: [[-200, 0], [0, 0]], lanes: 2, oneway: true}
  - {id: east, line: [[0, 0], [330, 0]], lanes: 3, speed_limit: 8.3, oneway: true}
  - {id: east-narrow, line: [[330, 0], [360, 0]], speed_limit: 8.3, oneway: true}
  - {id: east-last, line: [[360, 0], [460, 0]], oneway: true}
  - {id: north, line: [[0, 0], [0, 210]], lanes: 2, oneway: true}
  - {id: north-narrow, line: [[0, 210], [0, 420]], speed_limit: 25, oneway: true}
  - {id: north-slow, line: [[0, 420], [0, 445]], speed_limit: 2, oneway: true}
  - {id: north-last, line: [[0, 445], [0, 545]], oneway: true}
levels: [{id: ground, walkable: "POLYGON ((-90 -90, -80 -90, -80 -80, -90 -80, -90 -90))"}]
exits:
  - {id: east-exit, area: "POLYGON ((456 -4, 464 -4, 464 4, 456 4, 456 -4))"}
  - {id: north-exit, area: "POLYGON ((-4 541, 4 541, 4 549, -4 549, -4 541))"}
vehicles: [{id: cars, count: 200, from: [-200, 0]}]
)yaml");
  run.run_to_end();
  const double time_s = static_cast<double>(run.get_tick()) / kTicksPerSecond;
  EXPECT_LT(time_s, 1.1 * 400);
}

TEST(VehicleRouteChoice, VehiclesThatWaitToBeBornUseBothDirections) {
  const std::string_view ring = "{id: ring, line: [[0, 0], [300, 0], [300, 200], [0, 200], [0, 0]]}";
  EXPECT_GE(measure_capacity(ring, {"from: [150, 0], to: [300, 100]"}), 4000);
  EXPECT_LE(measure_capacity("{id: road, line: [[0, 0], [400, 0]]}", {"from: [200, 0], to: [380, 0]"}), 2400);
}

}  // namespace
}  // namespace throng
