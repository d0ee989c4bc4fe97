// Doors across roads.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/compiled_world.h"
#include "support/crowd_scenarios.h"
#include "traffic_run.h"

namespace throng {
namespace {

/// Ten cars drive along y = 0 to `to_x`. `gate` crosses their road at `door_x`, and `detour` leads from x =
/// 100 to 300.
std::string make_gated_road(double door_x, std::string_view events, double to_x = 400) {
  return fmt::format(R"yaml(
duration: 600
levels: [{{id: ground, walkable: {0}}}]
exits: [{{id: exit, area: {1}}}]
doors: [{{id: gate, line: [[{2}, -10], [{2}, 10]]}}]
roads:
  - {{id: west, line: [[0, 0], [100, 0], [200, 0]]}}
  - {{id: east, line: [[200, 0], [300, 0], [400, 0]]}}
  - {{id: detour, line: [[100, 0], [100, 100], [300, 100], [300, 0]]}}
vehicles: [{{id: cars, count: 10, from: [0, 0], to: [{3}, 0]}}]
events: [{4}]
)yaml",
                     format_rectangle(90, -10, 310, 10), format_rectangle(90, 8, 92, 10), door_x, to_x,
                     events);
}

TEST(RoadDoors, AClosedDoorTrapsVehiclesUntilItOpens) {
  for (const double door_x : {103.0, 150.0, 199.8, 200.0, 290.0}) {
    TrafficRun run(
        make_gated_road(door_x, "{time: 0, close: detour}, {time: 0, close: gate}, {time: 80, open: gate}"));
    run.enable_isolation_check(37);
    run.advance_to(790);
    EXPECT_EQ(run.get_tally().trapped_count, 10) << door_x;
    for (const Entity& vehicle : run.list_vehicles()) EXPECT_LT(run.locate_entity(vehicle).x, door_x - 2.5);
    run.run_to_end();
    EXPECT_EQ(run.count_unfinished(), 0) << door_x;
  }
}

TEST(RoadDoors, VehiclesTurnRoundBeforeADoorThatCloses) {
  TrafficRun run(make_gated_road(270, "{time: 17, close: gate}"));
  run.run_to_end([&](const Entity& vehicle) {
    const auto [x, y] = run.locate_entity(vehicle);
    EXPECT_FALSE(std::abs(x - 270) < 2.5 && y < 10) << x;
  });
  EXPECT_EQ(run.count_unfinished(), 0);
}

TEST(RoadDoors, ADestinationBeforeAClosedDoorIsReachable) {
  TrafficRun run(make_gated_road(180, "{time: 0, close: detour}, {time: 0, close: gate}", 177));
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
}

/// Sixty cars drive from [0, 0] to an exit that begins at `exit_x`. `gate` is 2 m wide.
std::string make_gated_exit(std::string_view roads, double door_x, double exit_x, std::string_view events) {
  return fmt::format(R"yaml(
duration: 600
levels: [{{id: ground, walkable: {0}}}]
exits: [{{id: exit, area: {1}}}]
doors: [{{id: gate, line: [[{2}, -1], [{2}, 1]]}}]
roads: [{3}]
vehicles: [{{id: cars, count: 60, from: [0, 0]}}]
events: [{4}]
)yaml",
                     format_rectangle(-20, -10, 320, 10), format_rectangle(exit_x, -5, exit_x + 10, 5),
                     door_x, roads, events);
}

uint64_t count_arrivals_with_closed_gate(std::string_view roads, double door_x, double exit_x = 290) {
  TrafficRun run(make_gated_exit(roads, door_x, exit_x, "{time: 0, close: gate}"));
  run.enable_isolation_check(37);
  run.run_to_end();
  return run.get_total_tally().removal_count;
}

/// The evacuation time with an open gate at `door_x`, divided by that with the gate beside the roads.
double measure_slowdown(std::string_view roads, double door_x) {
  const auto count_ticks = [&](double x) {
    TrafficRun run(make_gated_exit(roads, x, 290, ""));
    run.run_to_end();
    return static_cast<double>(run.get_tick());
  };
  return count_ticks(door_x) / count_ticks(-10);
}

const std::string kOneWayRoad = "{id: road, line: [[0, 0], [300, 0]], lanes: 3, oneway: true}";
const std::string kRoadWithJunctions =
    "{id: west, line: [[0, 0], [100, 0]], lanes: 2}, {id: middle, line: [[100, 0], [164, 0]], lanes: 3},"
    " {id: east, line: [[164, 0], [300, 0]], lanes: 2}";

TEST(RoadDoors, ADoorNearAnOriginActsOnlyWhileClosed) {
  for (const double door_x : {5.0, 10.0}) {
    EXPECT_LT(measure_slowdown(kOneWayRoad, door_x), 1.05) << door_x;
    EXPECT_EQ(count_arrivals_with_closed_gate(kOneWayRoad, door_x), 0) << door_x;
  }
}

TEST(RoadDoors, ADoorNearAJunctionActsOnlyWhileClosed) {
  for (const double door_x : {88.0, 120.0, 150.0}) {
    EXPECT_EQ(measure_slowdown(kRoadWithJunctions, door_x), 1) << door_x;
    EXPECT_EQ(count_arrivals_with_closed_gate(kRoadWithJunctions, door_x), 0) << door_x;
  }
}

TEST(RoadDoors, AClosedDoorBlocksAnExitDirectlyBehindIt) {
  for (const double exit_x : {99.7, 100.0, 101.5})
    EXPECT_EQ(count_arrivals_with_closed_gate(kOneWayRoad, 100, exit_x), 0) << exit_x;
  EXPECT_EQ(count_arrivals_with_closed_gate(kOneWayRoad, 100, 90), 60);
}

TEST(RoadDoors, AClosedDoorBlocksARoadThatOverlapsAnOpposingOne) {
  EXPECT_EQ(count_arrivals_with_closed_gate(
                kOneWayRoad + ", {id: back, line: [[300, 0], [280, 2], [20, 2], [0, 0]], oneway: true}", 100),
            0);
}

TEST(KnownIssueTest, AClosedDoorAtAJunctionBlocksAnExitDirectlyBehindIt) {
  const uint64_t arrival_count = count_arrivals_with_closed_gate(kRoadWithJunctions, 164.5, 165);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(arrival_count, 0), "arrival_count");
}

TEST(KnownIssueTest, AnOpenDoorInTheMiddleOfAShortStreetDoesNotSlowVehicles) {
  const auto count_ticks = [](double door_x) {
    TrafficRun run(fmt::format(R"yaml(
duration: 300
levels: [{{id: ground, walkable: {0}}}]
exits: [{{id: exit, area: {1}}}]
doors: [{{id: gate, line: [[{2}, -1], [{2}, 1]]}}]
roads:
  - {{id: main, line: [[-80, 0], [0, 0], [72, 0]], lanes: 3}}
  - {{id: crossing, line: [[0, 80], [0, 0], [0, -80]], lanes: 3}}
  - {{id: south, line: [[72, 0], [72, -80]], lanes: 3}}
vehicles: [{{id: north-cars, count: 40, from: [0, 80], end: 60}}, {{id: west-cars, count: 40, from: [-64, 0]}}]
)yaml",
                               format_rectangle(-100, -100, 100, 100), format_rectangle(68, -84, 76, -76),
                               door_x));
    run.run_to_end();
    return static_cast<double>(run.get_tick());
  };
  const double slowdown = count_ticks(36) / count_ticks(-90);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(slowdown, 1.05), "slowdown");
}

TEST(KnownIssueTest, VehiclesWaitBeforeAClosedDoorNearAJunction) {
  TrafficRun run(make_gated_exit(kRoadWithJunctions, 80, 290, "{time: 3, close: gate}"));
  double max_x = 0;
  run.run_to_end([&](const Entity& vehicle) { max_x = std::max(max_x, run.locate_entity(vehicle).x); });
  EXPECT_EQ(run.get_total_tally().removal_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_x, 80), "max_x");
}

}  // namespace
}  // namespace throng
