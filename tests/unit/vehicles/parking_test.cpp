// Vehicles without a route, and vehicles on a blocked cycle.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "support/compiled_world.h"
#include "traffic_run.h"

namespace throng {
namespace {

/// A street of two roads, with an exit on the second one.
std::string make_street_scenario(std::string_view road_keys, std::string_view flow_keys,
                                 std::string_view rest) {
  return fmt::format(R"yaml(
duration: 2000
levels: [{{id: ground, walkable: {0}}}]
exits: [{{id: exit, area: {1}}}]
roads: [{{id: west, line: [[0, 0], [300, 0]], {2}}}, {{id: east, line: [[300, 0], [600, 0]], {2}}}]
vehicles: [{{id: cars, from: [10, 0], {3}}}]
{4}
)yaml",
                     format_rectangle(-500, -500, -490, -490), format_rectangle(500, -10, 510, 10), road_keys,
                     flow_keys, rest);
}

TEST(Parking, TrappedVehiclesParkAtTheKerbOfTheDrivingSide) {
  for (const bool is_left_hand : {false, true}) {
    TrafficRun run(make_street_scenario("lanes: 2", "count: 20",
                                        fmt::format("driving_side: {}\nevents: [{{time: 12, close: east}}]",
                                                    is_left_hand ? "left" : "right")));
    run.enable_isolation_check(1);
    run.run_to_end();
    EXPECT_LT(run.get_tick(), 200);
    EXPECT_EQ(run.get_tally().trapped_count, 20);
    const auto get_street = [&](const Entity& vehicle) {
      return &run.get_network().get_street(run.decode_vehicle(vehicle).lane);
    };
    const Street* const eastbound_street = get_street(run.get_trips().at(0).last);
    for (const Entity& vehicle : run.list_vehicles()) {
      EXPECT_TRUE(vehicle.is_parked());
      EXPECT_EQ(std::tuple(vehicle.speed, vehicle.vx, vehicle.vy), std::tuple(0, 0, 0));
      // A vehicle that is born without a route may face either direction.
      const bool is_eastbound = get_street(vehicle) == eastbound_street;
      EXPECT_TRUE(is_eastbound || run.get_trips().at(vehicle.id).first.is_parked()) << vehicle.id;
      EXPECT_NEAR(run.locate_entity(vehicle).y, is_left_hand == is_eastbound ? 7.15 : -7.15, 0.01);
    }
  }
}

TEST(Parking, VehiclesThatWereBornTrappedStartAtTheCapacityOfTheLanes) {
  const auto measure_ticks = [](std::string_view flow_keys, std::string_view events) {
    TrafficRun run(make_street_scenario("lanes: 2", flow_keys, events));
    run.enable_isolation_check(199);
    run.run_to_end();
    EXPECT_EQ(run.count_unfinished(), 0);
    return run.get_tick();
  };
  EXPECT_NEAR(measure_ticks("count: 150", "events: [{time: 0, close: exit}, {time: 50.3, open: exit}]"),
              measure_ticks("count: 150, start: 50.3", ""), 50);
}

TEST(Parking, NoVehicleLeavesByAClosedExitOrLosesItOnAOneWayRoad) {
  for (Tick close_tick = 380; close_tick < 400; ++close_tick) {
    TrafficRun run(make_street_scenario(
        "oneway: true", "count: 10",
        fmt::format("events: [{{time: {}, close: exit}}, {{time: 90, open: exit}}]", close_tick / 10.0)));
    run.enable_isolation_check(close_tick);
    run.advance_to(close_tick);
    const uint64_t removal_count = run.get_total_tally().removal_count;
    EXPECT_GT(removal_count, 0);
    run.advance_to(900);
    EXPECT_EQ(run.get_total_tally().removal_count, removal_count) << close_tick;
    EXPECT_EQ(run.get_tally().trapped_count, 10 - removal_count) << close_tick;
    run.run_to_end();
    EXPECT_EQ(run.count_unfinished(), 0) << close_tick;
  }
}

TEST(Parking, NoFrontPassesTheStartOfARoadFromTheTickOfItsClosure) {
  for (Tick close_tick = 220; close_tick < 240; ++close_tick) {
    TrafficRun run(make_street_scenario(
        "oneway: true", "count: 10", fmt::format("events: [{{time: {}, close: east}}]", close_tick / 10.0)));
    run.enable_isolation_check(close_tick);
    run.advance_to(close_tick);
    const auto entered_count = std::ranges::count_if(
        run.list_vehicles(), [&](const Entity& vehicle) { return run.locate_entity(vehicle).x + 2.5 > 300; });
    run.run_to_end();
    EXPECT_GT(entered_count, 0);
    EXPECT_EQ(run.get_total_tally().removal_count, entered_count) << close_tick;
  }
}

TEST(Parking, VehiclesTurnRoundBeforeAClosedRoadAndAreNeverTrapped) {
  TrafficRun run(kRemoteLevel + R"yaml(
duration: 600
roads:
  - {id: west, line: [[-50, 0], [0, 0], [300, 0]]}
  - {id: middle, line: [[300, 0], [400, 0]]}
  - {id: east, line: [[400, 0], [500, 0]]}
  - {id: detour, line: [[0, 0], [200, 300], [400, 0]]}
vehicles: [{id: cars, count: 10, from: [-40, 0], to: [490, 0]}]
events: [{time: 21, close: middle}]
)yaml");
  run.enable_isolation_check(10);
  std::set<EntityId> detoured_ids;
  run.run_to_end([&](const Entity& vehicle) {
    if (run.locate_entity(vehicle).y > 200) detoured_ids.insert(vehicle.id);
    EXPECT_FALSE(vehicle.is_trapped());
  });
  EXPECT_EQ(detoured_ids.size(), 10);
  EXPECT_EQ(run.count_unfinished(), 0);
  // The last vehicle was born 14 s after the first, so all had passed the fork.
  EXPECT_EQ(run.get_parking_count(), 10);
}

TEST(Gridlock, VehiclesInALongQueueNeitherParkNorTakeAnotherTurn) {
  // The signal has red for 400 s, and the queue fills every street before it. The loop leads back to it.
  TrafficRun run(kRemoteLevel + R"yaml(
duration: 2000
roads:
  - {id: main, line: [[-300, 0], [-150, 0], [-80, 0], [0, 0], [100, 0]], oneway: true}
  - {id: loop, line: [[-80, 0], [-80, 100], [-150, 100], [-150, 0]], oneway: true}
  - {id: side, line: [[0, -100], [0, 0], [0, 100]], oneway: true}
junctions: [{id: j, at: [0, 0], control: signal, phases: [{roads: [side], duration: 400}, {roads: [main], duration: 400}]}]
vehicles: [{id: cars, count: 60, from: [-290, 0], to: [90, 0]}, {id: van, count: 1, from: [0, -90], to: [0, 90]}]
)yaml");
  run.run_to_end([&](const Entity& vehicle) {
    ASSERT_TRUE(vehicle.id == 60 || run.locate_entity(vehicle).y < 1) << vehicle.id;
  });
  EXPECT_EQ(run.count_unfinished(), 0);
  EXPECT_EQ(run.get_parking_count(), 0);
}

}  // namespace
}  // namespace throng
