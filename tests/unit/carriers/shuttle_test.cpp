#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/carriers/carrier_run.h"

namespace throng {
namespace {

using testing::HasSubstr;

constexpr uint32_t kShelterExit = 0;

/// A town with the stops "north" and "south" and the exit "gate", and `distance` metres from "north" a
/// shelter that nobody can walk to. The road "outer" is the second half of the way.
std::string make_town(int distance, std::string_view shuttle_keys, std::string_view rest) {
  return fmt::format(R"(
duration: 12000
levels:
  - {{id: ground, walkable: 'MULTIPOLYGON (((-100 4, 20 4, 20 60, -100 60, -100 4)), (({0} 4, {1} 4, {1} 30, {0} 30, {0} 4)))'}}
roads:
  - {{id: inner, line: [[-130, 0], [{2}, 0]], speed_limit: 10}}
  - {{id: outer, line: [[{2}, 0], [{1}, 0]], speed_limit: 10}}
zones: [{{id: north, area: {3}}}, {{id: south, area: {4}}}, {{id: forecourt, area: {5}}}]
exits: [{{id: shelter, area: {6}}}, {{id: gate, area: {7}}}]
shuttles: [{{id: line, from: [-30, 0], to: forecourt, {8}}}]
{9})",
                     distance - 20, distance + 40, distance / 2, format_rectangle(-5, 4, 5, 14),
                     format_rectangle(-85, 4, -75, 14), format_rectangle(distance - 5, 4, distance + 5, 10),
                     format_rectangle(distance - 5, 14, distance + 5, 15), format_rectangle(-50, 59, -40, 60),
                     shuttle_keys, rest);
}

std::string format_riders(std::string_view id, int min_x, int count, std::string_view keys = "") {
  return fmt::format("  - {{id: {}, area: {}, count: {}, shuttle: line, exits: [shelter], {}}}\n", id,
                     format_rectangle(min_x, 5, min_x + 20, 20), count, keys);
}

uint32_t count_sheltered(const CarrierRun& run) {
  const auto entries = run.get_total().exit_counts.get_entries();
  return entries.empty() || entries.front().index != kShelterExit ? 0 : entries.front().count;
}

TEST(Shuttle, TwoBusesCarry240PersonsInTwoCycles) {
  CarrierRun run(make_town(3000, "count: 2, capacity: 60, stops: [north], boarding_time: 3, dwell: 300",
                           "groups:\n" + format_riders("people", -10, 240)));
  run.run_to_end();
  EXPECT_EQ(count_sheltered(run), 240);
  ASSERT_EQ(run.alighting_ticks.size(), 240);
  EXPECT_NEAR(run.alighting_ticks.back(), 18'000, 0.05 * 18'000);
  EXPECT_NEAR(run.boarding_ticks[120] - run.boarding_ticks[0], 9600, 0.05 * 9600);
  EXPECT_EQ(run.sum_tally(TallyKind::kServiceDepartures), 4);
  // The buses remain, and keep no run going.
  EXPECT_LT(run.get_tick(), run.alighting_ticks.back() + 300);
}

TEST(Shuttle, LoadingBoundsTwentyBusesAtOneStop) {
  // The people come as fast as they can board, which keeps the crowd small.
  CarrierRun run(make_town(3000, "count: 20, capacity: 60, stops: [north], boarding_time: 3, dwell: 300",
                           "sources:\n" + format_riders("people", -10, 2400, "end: 7000")));
  run.run_to_end();
  EXPECT_EQ(count_sheltered(run), 2400);
  ASSERT_EQ(run.boarding_ticks.size(), 2400);
  EXPECT_GE(run.get_tick(), 72'000);
  EXPECT_NEAR(run.boarding_ticks.back(), 72'000, 0.02 * 72'000);
}

TEST(Shuttle, ABusCollectsAtEachStopThatSomebodyNeeds) {
  const std::string_view keys = "count: 1, capacity: 60, stops: [south, north], dwell: 40";
  CarrierRun both(
      make_town(400, keys, "groups:\n" + format_riders("a", -10, 10) + format_riders("b", -90, 15)));
  both.run_to_end();
  EXPECT_EQ(count_sheltered(both), 25);
  EXPECT_EQ(both.max_loads.begin()->second, 25);

  CarrierRun one(
      make_town(400, fmt::format("{}, start: 20", keys), "groups:\n" + format_riders("a", -10, 10)));
  one.run_to_end();
  EXPECT_EQ(count_sheltered(one), 10);
  // It drives the 30 m to "north" at once.
  EXPECT_THAT(one.boarding_ticks.at(0), testing::AllOf(testing::Gt(200), testing::Lt(330)));
}

TEST(Shuttle, BusesStartTheirToursAtDifferentStops) {
  CarrierRun run(make_town(400, "count: 2, capacity: 10, stops: [south, north]",
                           "groups:\n" + format_riders("a", -10, 10) + format_riders("b", -90, 10)));
  run.run_to_end();
  EXPECT_EQ(count_sheltered(run), 20);
  EXPECT_EQ(run.max_loads.size(), 2);
  EXPECT_LT(run.boarding_ticks.back(), 450);
}

TEST(Shuttle, AnIdleBusSetsOutWhenSomebodyAppears) {
  CarrierRun run(make_town(
      400, "count: 1, capacity: 5, stops: [south, north], dwell: 20",
      "sources:\n" + format_riders("a", -10, 3, "start: 100") + format_riders("b", -90, 3, "start: 500")));
  run.run_to_end();
  EXPECT_EQ(count_sheltered(run), 6);
  EXPECT_LT(run.get_tick(), 7000);
}

TEST(Shuttle, ClosingItDeliversItsPassengersAndSendsTheOthersWalking) {
  for (const std::string_view fallback : {"true", "false"}) {
    CarrierRun run(make_town(400, "count: 2, capacity: 30, stops: [north], boarding_time: 2",
                             "groups:\n" +
                                 format_riders("a", -10, 50, fmt::format("fallback: {}", fallback)) +
                                 "events: [{time: 40.4, close: line}]"));
    run.run_to_end();
    EXPECT_THAT(run.boarding_ticks.size(), testing::AllOf(testing::Gt(5), testing::Lt(30)));
    EXPECT_EQ(count_sheltered(run), run.boarding_ticks.size());
    EXPECT_EQ(run.get_agent_count(), fallback == "true" ? 0 : 50 - run.boarding_ticks.size());
    EXPECT_EQ(run.get_output().tally.trapped_count, run.get_agent_count());
  }
}

TEST(Shuttle, ReopeningItFreesThoseWhoWereTrapped) {
  CarrierRun run(make_town(400, "count: 1, capacity: 30, stops: [south, north], dwell: 30",
                           "groups:\n" + format_riders("a", -10, 20, "fallback: false") +
                               "events: [{time: 0, close: line}, {time: 200.5, open: line}]"));
  run.run_to_end();
  EXPECT_EQ(count_sheltered(run), 20);
}

TEST(Shuttle, PassengersAreTrappedWhileTheirRoadIsClosed) {
  const auto make_scenario = [](std::string_view opening) {
    return make_town(400, "count: 1, capacity: 10, stops: [north]",
                     fmt::format("groups:\n{}events: [{{time: 25, close: outer}}, {}]",
                                 format_riders("a", -10, 10), opening));
  };
  CarrierRun closed(make_scenario(""));
  closed.run_to_end();
  EXPECT_LT(closed.get_tick(), 1000);
  EXPECT_EQ(closed.count_passengers(), 10);
  EXPECT_EQ(closed.get_output().tally.trapped_count, 10);
  for (const std::string_view opening : {"{time: 200, open: outer}", "{time: 200.3, open: outer}"}) {
    CarrierRun reopened(make_scenario(opening));
    reopened.run_to_end();
    EXPECT_EQ(count_sheltered(reopened), 10);
  }
}

/// 100 riders, and a destination of 3 by 3 m that contains their only exit.
std::string make_small_destination(std::string_view exit_keys, std::string_view events) {
  return fmt::format(R"(
levels: [{{id: ground, walkable: 'MULTIPOLYGON (((-20 4, 20 4, 20 20, -20 20, -20 4)), ((199 4, 202 4, 202 7, 199 7, 199 4)))'}}]
roads: [{{id: road, line: [[-60, 0], [240, 0]]}}]
zones: [{{id: stop, area: {}}}, {{id: forecourt, area: {}}}]
exits: [{{id: shelter, area: {}, {}}}]
shuttles: [{{id: line, count: 2, capacity: 50, from: [-30, 0], stops: [stop], to: forecourt}}]
events: [{}]
groups:
{})",
                     format_rectangle(-5, 4, 5, 14), format_rectangle(199, 4, 202, 6),
                     format_rectangle(199, 6.5, 202, 7), exit_keys, events, format_riders("a", -10, 100));
}

TEST(Shuttle, PassengersWithoutSpaceToAlightAreTrappedIfTheirExitIsFullOrClosed) {
  for (const auto& [scenario, expected_count] :
       {std::pair{make_small_destination("capacity: 10", ""), 90},
        {make_small_destination("", "{time: 0, close: shelter}"), 100}}) {
    CarrierRun run(scenario);
    run.run_to_end();
    EXPECT_GT(run.count_passengers(), 0);
    EXPECT_EQ(run.get_output().tally.trapped_count, expected_count);
    EXPECT_EQ(run.get_output().tally.active_count, 0);
  }
}

TEST(Shuttle, ReopeningAnExitFreesPassengersWithoutSpaceToAlight) {
  CarrierRun run(make_small_destination("", "{time: 0, close: shelter}, {time: 300.3, open: shelter}"));
  run.run_to_end();
  EXPECT_EQ(count_sheltered(run), 100);
}

TEST(Shuttle, AHazardCatchesPassengersAndALineCountsThem) {
  CarrierRun run(
      make_town(400, "count: 1, capacity: 10, stops: [north]",
                fmt::format("groups:\n{}measurements: [{{id: cordon, line: [[100, -9], [100, 9]]}}]\n"
                            "hazards: [{{id: flood, arrival: [{{area: {}}}], catches: true}}]",
                            format_riders("a", -10, 10), format_rectangle(250, -20, 300, 20))));
  run.run_to_end();
  EXPECT_EQ(run.sum_tally(TallyKind::kCaughtPersons), 10);
  EXPECT_EQ(run.sum_tally(TallyKind::kLineVehicles), 1);
  EXPECT_EQ(run.sum_tally(TallyKind::kLineVehicleOccupants), 10);
}

TEST(Shuttle, NobodyWaitsOnTheCarriageway) {
  const auto make_scenario = [](double stop_max_y) {
    return fmt::format(R"(
levels: [{{id: ground, walkable: {}}}]
roads: [{{id: road, line: [[-30, 0], [130, 0]]}}]
zones: [{{id: stop, area: {}}}, {{id: forecourt, area: {}}}]
exits: [{{id: shelter, area: {}}}]
shuttles: [{{id: line, count: 1, capacity: 10, from: [-20, 0], stops: [stop], to: forecourt, start: 30}}]
groups: [{{id: people, area: {}, count: 20, shuttle: line}}])",
                       format_rectangle(0, -3, 100, 12), format_rectangle(10, -3, 20, stop_max_y),
                       format_rectangle(85, 4, 95, 8), format_rectangle(85, 11, 95, 12),
                       format_rectangle(5, 4, 25, 11));
  };
  CarrierRun run(make_scenario(8));
  run.advance_to_tick(300);
  for (const Entity& entity : run.get_entities()) {
    if (entity.is_agent()) {
      EXPECT_GT(entity.position.y, 3500);
    }
  }
  run.run_to_end();
  EXPECT_EQ(count_sheltered(run), 20);
  ThreadPool pool(1);
  std::vector<std::string> warnings;
  compile_world(parse_scenario(make_scenario(3)), pool, warnings);
  EXPECT_THAT(warnings, testing::Contains(HasSubstr("has no room beside the carriageway")));
}

TEST(Shuttle, SomebodyWhoStandsJustBehindABusStepsAside) {
  for (int distance_cm = 260; distance_cm <= 330; distance_cm += 10) {
    CarrierRun run(fmt::format(R"(
levels: [{{id: ground, walkable: {}}}]
roads: [{{id: road, line: [[-60, 0], [130, 0]]}}]
zones: [{{id: stop, area: {}}}, {{id: forecourt, area: {}}}]
exits: [{{id: shelter, area: {}}}]
shuttles: [{{id: line, count: 1, from: [0, 0], stops: [stop], to: forecourt}}]
groups:
  - {{id: rider, positions: [[25, 6]], shuttle: line}}
  - {{id: bystander, positions: [[{}, -1.75]], start_delay: 1000}})",
                               format_rectangle(-20, -8, 100, 12), format_rectangle(20, 4, 30, 8),
                               format_rectangle(85, 4, 95, 8), format_rectangle(85, 11, 95, 12),
                               distance_cm / -100.0));
    run.advance_to_tick(600);
    EXPECT_EQ(run.count_passengers(), 1) << distance_cm << " cm behind its centre";
  }
}

TEST(KnownIssueTest, SomebodyWhoStandsJustBehindACarStepsAside) {
  CarrierRun run(fmt::format(R"(
levels: [{{id: ground, walkable: {}}}]
roads: [{{id: road, line: [[-60, 0], [130, 0]]}}]
exits: [{{id: shelter, area: {}}}]
vehicles: [{{id: car, count: 1, from: [0, 0], to: [130, 0]}}]
groups: [{{id: bystander, positions: [[-2.8, -1.75]], start_delay: 1000}}])",
                             format_rectangle(-20, -8, 100, 12), format_rectangle(85, 11, 95, 12)));
  run.advance_to_tick(3000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run.get_total().removal_count, 1), "removal_count");
}

/// A street of 200 by 12 m with a stop on its sidewalk. Four buses of 50 set out at `start_seconds`.
std::string make_crowded_street(int rider_count, int start_seconds) {
  return fmt::format(R"(
levels: [{{id: ground, walkable: 'MULTIPOLYGON (((0 -6, 200 -6, 200 6, 0 6, 0 -6)), ((900 4, 940 4, 940 30, 900 30, 900 4)))'}}]
roads: [{{id: street, line: [[-100, 0], [1000, 0]]}}]
zones: [{{id: stop, area: {}}}, {{id: forecourt, area: {}}}]
exits: [{{id: shelter, area: {}}}]
shuttles: [{{id: line, count: 4, capacity: 50, from: [-90, 0], stops: [stop], to: forecourt, start: {}}}]
groups: [{{id: riders, area: {}, count: {}, shuttle: line}}])",
                     format_rectangle(90, 0, 110, 6), format_rectangle(910, 4, 930, 12),
                     format_rectangle(910, 29, 920, 30), start_seconds, format_rectangle(0, -6, 200, 6),
                     rider_count);
}

TEST(Shuttle, ACrowdThatOverflowsItsStopLetsTheBusesLoad) {
  CarrierRun run(make_crowded_street(600, 300));
  run.advance_to_tick(13'000);
  // Boarding alone lasts until 900 s, and the last bus then takes about 150 s.
  EXPECT_EQ(count_sheltered(run), 600);
}

TEST(Shuttle, AQueueThatFillsTheStreetPausesAndLetsLoadedBusesThrough) {
  CarrierRun run(make_crowded_street(2000, 120));
  run.advance_to_tick(1000);
  const auto is_paused = [&](const Entity& entity) {
    return entity.is_agent() && entity.timer > run.get_tick();
  };
  EXPECT_GT(std::ranges::count_if(run.get_entities(), is_paused), 500);
  // A pause is no progress, so a run whose buses never come can end as stalled.
  EXPECT_EQ(run.get_output().tally.advancing_count, 0);
  while (count_sheltered(run) < 100 && run.get_tick() < 9000) run.advance_tick();
  EXPECT_GE(count_sheltered(run), 100);
}

/// The riders fill the walkable area `street`, which has `stop`. The road is in `traffic`, with its cars.
std::string make_blocked_street(std::string_view street, std::string_view stop, int rider_count,
                                std::string_view shuttle_keys, std::string_view traffic) {
  return fmt::format(R"(
levels: [{{id: ground, walkable: 'MULTIPOLYGON ((({0})), ((300 4, 340 4, 340 30, 300 30, 300 4)))'}}]
zones: [{{id: stop, area: {1}}}, {{id: forecourt, area: {2}}}]
exits: [{{id: shelter, area: {3}}}]
shuttles: [{{id: line, from: [-90, 0], stops: [stop], to: forecourt, {4}}}]
groups: [{{id: riders, area: 'POLYGON (({0}))', count: {5}, shuttle: line}}]
{6})",
                     street, stop, format_rectangle(310, 4, 330, 12), format_rectangle(310, 29, 320, 30),
                     shuttle_keys, rider_count, traffic);
}

TEST(Shuttle, CarsPassThroughRidersWhoFillTheStreet) {
  CarrierRun run(make_blocked_street("70 -4, 130 -4, 130 6, 70 6, 70 -4", format_rectangle(90, 0, 110, 6),
                                     1000, "count: 10, capacity: 50, start: 100", R"(
roads: [{id: street, line: [[-100, 0], [400, 0]]}]
vehicles:
  - {id: eastbound, count: 25, from: [-100, 0], to: [400, 0], end: 100}
  - {id: westbound, count: 25, from: [400, 0], to: [-100, 0], end: 100})"));
  const auto count_cars = [&] { return std::ranges::count_if(run.get_entities(), &Entity::is_car); };
  run.advance_to_tick(1000);
  EXPECT_GT(count_cars(), 0);
  while (count_cars() > 0 && run.get_tick() < 20'000) run.advance_to_tick(run.get_tick() + 100);
  EXPECT_EQ(count_cars(), 0);
}

TEST(Shuttle, VehiclesPassAtWalkingSpeedThroughRidersInANarrowSection) {
  CarrierRun run(make_blocked_street("80 -1.5, 120 -1.5, 120 1.5, 80 1.5, 80 -1.5",
                                     format_rectangle(90, -1.5, 110, 1.5), 90,
                                     "count: 2, capacity: 30, start: 60", R"(
roads:
  - {id: street, line: [[-100, 0], [400, 0]], oneway: true}
  - {id: back, line: [[400, 0], [400, -60], [-100, -60], [-100, 0]], oneway: true}
vehicles: [{id: cars, count: 20, from: [-80, 0], to: [380, 0], end: 50}])"));
  int max_overlap_step_mm = 0;
  while (!run.is_finished() && run.get_tick() < 20'000) {
    run.advance_to_tick(run.get_tick() + kTicksPerSecond);
    for (const Entity& vehicle : run.get_entities()) {
      const auto is_in_body = [&](const Entity& other) {
        return other.get_kind() == EntityKind::kPedestrian &&
               std::abs(other.position.x - vehicle.position.x) < 2000 &&
               std::abs(other.position.y - vehicle.position.y) < 800;
      };
      if (vehicle.is_road_vehicle() && !vehicle.is_parked() &&
          std::ranges::any_of(run.get_entities(), is_in_body))
        max_overlap_step_mm = std::max<int>(max_overlap_step_mm, vehicle.vx);
    }
  }
  EXPECT_EQ(run.get_agent_count(), 0);
  EXPECT_EQ(max_overlap_step_mm, 120);
}

TEST(KnownIssueTest, ABusPassesTrappedPedestriansWhoCannotLeaveItsLane) {
  CarrierRun run(fmt::format(R"(
levels:
  - id: ground
    walkable: 'MULTIPOLYGON (((80 -1.5, 120 -1.5, 120 1.5, 80 1.5, 80 -1.5)),
      ((-60 4, -40 4, -40 14, -60 14, -60 4)), ((300 4, 340 4, 340 30, 300 30, 300 4)))'
roads:
  - {{id: street, line: [[-100, 0], [400, 0]], oneway: true}}
  - {{id: back, line: [[400, 0], [400, -60], [-100, -60], [-100, 0]], oneway: true}}
zones: [{{id: stop, area: {0}}}, {{id: forecourt, area: {1}}}]
exits: [{{id: shelter, area: {2}}}, {{id: gate, area: {3}}}]
shuttles: [{{id: line, count: 1, capacity: 5, from: [-90, 0], stops: [stop], to: forecourt}}]
groups: [{{id: riders, area: {0}, count: 5, shuttle: line}}, {{id: trapped, area: {4}, count: 20}}]
events: [{{time: 0, close: gate}}])",
                             format_rectangle(-60, 4, -40, 14), format_rectangle(310, 4, 330, 12),
                             format_rectangle(310, 29, 320, 30), format_rectangle(119, -1.5, 120, 1.5),
                             format_rectangle(80, -1.5, 110, 1.5)));
  run.run_to_end();
  EXPECT_EQ(run.boarding_ticks.size(), 5);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_sheltered(run), 5), "count_sheltered");
}

TEST(Shuttle, InvalidKeysAreRefused) {
  const std::string group = "groups:\n" + format_riders("a", -10, 1);
  const auto find_error = [&](std::string_view keys) {
    return find_input_error(make_town(400, keys, group));
  };
  EXPECT_THAT(find_error("count: 0, stops: [north]"), HasSubstr("count"));
  EXPECT_THAT(find_error("count: 1, stops: []"), HasSubstr("expected at least one zone"));
  EXPECT_THAT(find_error("count: 1, stops: [north, north]"), HasSubstr("listed twice"));
  EXPECT_THAT(find_error("count: 1, stops: [forecourt]"), HasSubstr("is also in 'stops'"));
  EXPECT_THAT(find_error("count: 1, stops: [gate]"), HasSubstr("no zone has the ID"));
  EXPECT_THAT(find_input_error(make_town(
                  400, "count: 1, stops: [north]",
                  fmt::format("groups: [{{id: a, area: {}, count: 1, shuttle: line, exits: [gate]}}]",
                              format_rectangle(0, 5, 5, 10)))),
              HasSubstr("where the shuttle 'line' unloads"));
}

}  // namespace
}  // namespace throng
