// Doors across roads.

#include <fmt/format.h>

#include <gtest/gtest.h>

#include "model/vehicle/vehicle.h"
#include "random_scenarios.h"
#include "support/compiled_world.h"
#include "support/crowd_scenarios.h"
#include "support/seed_range.h"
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

TEST(RoadDoors, AClosedDoorAtAJunctionBlocksAnExitDirectlyBehindIt) {
  EXPECT_EQ(count_arrivals_with_closed_gate(kRoadWithJunctions, 164.5, 165), 0);
}

TEST(RoadDoors, AClosedDoorAtAnOriginBlocksAnExitDirectlyBehindIt) {
  for (const std::string_view options : {"lanes: 1", "oneway: true"}) {
    const std::string road = fmt::format("{{id: road, line: [[-100, 0], [300, 0]], {}}}", options);
    for (const double door_x : {0.5, 2.0})
      EXPECT_EQ(count_arrivals_with_closed_gate(road, door_x, door_x + 0.5), 0) << options << door_x;
  }
}

TEST(RoadDoors, AClosedDoorNearADeadEndBlocksAnOriginBeforeIt) {
  for (const double dead_end_x : {-10.0, -24.0, -26.0}) {
    const std::string road =
        fmt::format("{{id: road, single_track: true, line: [[{}, 0], [300, 0]]}}", dead_end_x);
    EXPECT_EQ(count_arrivals_with_closed_gate(road, 3), 0) << dead_end_x;
  }
}

TEST(RoadDoors, AnOpenDoorBeforeAnExitDoesNotSlowVehicles) {
  for (const std::string& roads : {kOneWayRoad, kRoadWithJunctions})
    EXPECT_EQ(measure_slowdown(roads, 272), 1) << roads;
}

/// The evacuation time of a grid with a door at each of `door_xs`, on a street from x = 0 to 72.
double count_short_street_ticks(const std::vector<double>& door_xs) {
  std::vector<std::string> doors;
  for (const double x : door_xs)
    doors.push_back(fmt::format("{{id: gate{0}, line: [[{1}, -1], [{1}, 1]]}}", doors.size(), x));
  TrafficRun run(fmt::format(R"yaml(
duration: 300
levels: [{{id: ground, walkable: {0}}}]
exits: [{{id: exit, area: {1}}}]
doors: [{2}]
roads:
  - {{id: main, line: [[-80, 0], [0, 0], [72, 0]], lanes: 3}}
  - {{id: crossing, line: [[0, 80], [0, 0], [0, -80]], lanes: 3}}
  - {{id: south, line: [[72, 0], [72, -80]], lanes: 3}}
vehicles: [{{id: north-cars, count: 40, from: [0, 80], end: 60}}, {{id: west-cars, count: 40, from: [-64, 0]}}]
)yaml",
                             format_rectangle(-100, -100, 100, 100), format_rectangle(68, -84, 76, -76),
                             fmt::join(doors, ", ")));
  run.run_to_end();
  return static_cast<double>(run.get_tick());
}

TEST(RoadDoors, AnOpenDoorInTheMiddleOfAShortStreetDoesNotSlowVehicles) {
  EXPECT_EQ(count_short_street_ticks({36}), count_short_street_ticks({-90}));
}

TEST(RoadDoors, VehiclesWaitBeforeAClosedDoorNearAJunction) {
  TrafficRun run(make_gated_exit(kRoadWithJunctions, 80, 290, "{time: 3, close: gate}"));
  double max_x = 0;
  run.run_to_end([&](const Entity& vehicle) { max_x = std::max(max_x, run.locate_entity(vehicle).x); });
  EXPECT_EQ(run.get_total_tally().removal_count, 0);
  EXPECT_LT(max_x, 80);
}

TEST(RoadDoors, NoVehiclePassesADoorThatClosesOver11MetresAheadOfIt) {
  for (const int close_tick : {150, 156, 162, 168}) {
    TrafficRun run(make_gated_exit("{id: road, line: [[0, 0], [300, 0]]}", 160, 290,
                                   fmt::format("{{time: {}, close: gate}}", close_tick / 10.0)));
    run.advance_to(close_tick);
    const auto near_count = std::ranges::count_if(
        run.list_vehicles(), [&](const Entity& vehicle) { return run.locate_entity(vehicle).x > 149; });
    run.run_to_end();
    EXPECT_GT(run.get_total_tally().removal_count, 0) << close_tick;
    EXPECT_LE(run.get_total_tally().removal_count, near_count) << close_tick;
  }
}

TEST(RoadDoors, AnOpenDoorChangesNoTrajectory) {
  for (const uint32_t seed : list_test_seeds(20)) {
    const auto list_states = [&](GateUse use) {
      TrafficRun run(make_gate_scenario(seed, use));
      std::vector<std::tuple<Tick, EntityId, double, double>> states;
      run.run_to_end([&](const Entity& vehicle) {
        const auto [x, y] = run.locate_entity(vehicle);
        states.emplace_back(run.get_tick(), vehicle.id, x, y);
      });
      return states;
    };
    EXPECT_TRUE(list_states(GateUse::kOpen) == list_states(GateUse::kAbsent)) << "seed " << seed;
  }
}

TEST(RoadDoors, OnlyVehiclesThatAreNearADoorWhenItClosesPassItAndAllArrive) {
  for (const uint32_t seed : list_test_seeds(20)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    TrafficRun run(make_gate_scenario(seed, GateUse::kClosing));
    run.enable_isolation_check(41);
    run.advance_to(kGateCloseTime * kTicksPerSecond);
    // Those on its street, and those that hold a grant for a junction at an end of it.
    std::set<EntityId> near_ids;
    std::map<EntityId, double> last_xs;
    for (const Entity& vehicle : run.list_vehicles()) {
      if (std::abs(run.locate_entity(vehicle).y) < 11 || !run.decode_vehicle(vehicle).grants.is_empty())
        near_ids.insert(vehicle.id);
    }
    run.run_to_end([&](const Entity& vehicle) {
      const auto [x, y] = run.locate_entity(vehicle);
      const double last_x = std::exchange(last_xs.try_emplace(vehicle.id, x).first->second, x);
      if ((last_x < 0) != (x < 0) && std::abs(y) < 11) {
        EXPECT_EQ(near_ids.erase(vehicle.id), 1) << vehicle.id << " at tick " << run.get_tick();
      }
    });
    EXPECT_EQ(run.count_unfinished(), 0) << run.describe_entities();
  }
}

TEST(RoadDoors, TwoOpenDoorsOnAShortStreetDoNotSlowVehicles) {
  EXPECT_EQ(count_short_street_ticks({36, 36.5}), count_short_street_ticks({-90}));
}

TEST(RoadDoors, ARingThatFillsBehindClosedDoorsEmptiesAfterTheyOpen) {
  // The line of each door, and the times at which it closes and opens in turn.
  const std::vector<std::pair<std::string_view, std::vector<double>>> schedules = {
      {"[[-74.585, -1.000], [-74.585, 1.000]]", {20.7, 37.0, 38.9, 49.3, 51.8, 59.4, 73.9, 81.3}},
      {"[[12.476, 37.247], [11.062, 35.833]]", {11.2, 28.0, 35.7, 43.9, 53.0, 77.5, 93.0, 114.9}},
      {"[[48.174, 1.549], [46.760, 0.135]]", {10.8, 16.9, 17.6, 38.6, 57.6, 79.4, 80.0, 91.4}},
      {"[[-22.327, -77.811], [-20.700, -78.975]]", {14.0, 36.2, 43.4, 43.9, 59.1, 64.3, 75.9, 83.9}},
      {"[[-1.000, 126.929], [1.000, 126.929]]", {4.8, 9.3, 13.9, 17.1, 30.0, 45.2, 68.7, 75.6}}};
  std::vector<std::string> doors;
  std::vector<std::string> events;
  for (const auto& [line, times] : schedules) {
    for (size_t index = 0; index < times.size(); ++index) {
      events.push_back(fmt::format("{{time: {}, {}: gate{}}}", times[index],
                                   index % 2 == 0 ? "close" : "open", doors.size()));
    }
    doors.push_back(fmt::format("{{id: gate{}, line: {}}}", doors.size(), line));
  }
  const std::string ring = make_ring_scenario(589);
  const size_t begin = ring.find("roads:");
  TrafficRun run(fmt::format(
      "seed: 589\nlevels: [{{id: ground, walkable: {}}}]\nexits: [{{id: exit, area: {}}}]\n{}doors: "
      "[{}]\nevents: [{}]\n",
      format_rectangle(-200, -200, 200, 200), format_rectangle(190, 190, 200, 200),
      ring.substr(begin, ring.find("events:") - begin), fmt::join(doors, ", "), fmt::join(events, ", ")));
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
}

}  // namespace
}  // namespace throng
