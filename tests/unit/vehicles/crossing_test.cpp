#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "random_scenarios.h"
#include "support/compiled_world.h"
#include "traffic_run.h"

namespace throng {
namespace {

/// A crosswalk, 4 m wide and `elevation` above a two-way road along y = 0.
std::string make_crosswalk(std::string_view agents, double elevation = 0) {
  return fmt::format(
      "duration: 900\n"
      "levels: [{{id: walk, elevation: {}, walkable: 'POLYGON ((-2 -20, 2 -20, 2 20, -2 20, -2 -20))'}},"
      " {{id: ground, walkable: 'POLYGON ((90 90, 91 90, 91 91, 90 90))'}}]\n"
      "exits: [{{id: north, level: walk, area: 'POLYGON ((-2 19, 2 19, 2 20, -2 20, -2 19))'}},"
      " {{id: south, level: walk, area: 'POLYGON ((-2 -20, 2 -20, 2 -19, -2 -19, -2 -20))'}}]\n"
      "profiles: [{{id: steady, speed: 1.2}}]\n"
      "roads: [{{id: road, level: ground, line: 'LINESTRING (-100 0, 100 0)'}}]\n{}\n",
      elevation, agents);
}

const std::string kOneCar =
    "vehicles: [{id: cars, count: 1, from: [-100, 0], to: [100, 0], start: 0, end: 0}]\n";
const std::string kSaturatedRoad =
    "vehicles: [{id: eastbound, count: 100, from: [-100, 0], to: [100, 0], start: 0, end: 0},"
    " {id: westbound, count: 100, from: [100, 0], to: [-100, 0], start: 0, end: 0}]\n";

std::string make_walker(double y, double start_delay) {
  return fmt::format(
      "groups: [{{id: walker, level: walk, positions: [[0, {}]], profile: steady, start_delay: {}, exits: "
      "[north]}}]\n",
      y, start_delay);
}

/// The removal tick of each agent, by ID.
std::vector<Tick> list_removal_ticks(const std::string& yaml) {
  TrafficRun run(yaml);
  run.enable_isolation_check(97);
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
  EXPECT_FALSE(run.has_passed_through_vehicle());
  std::vector<Tick> ticks;
  for (const auto& [id, trip] : run.get_trips()) ticks.push_back(trip.removal_tick);
  return ticks;
}

TEST(Crossings, AVehicleYieldsToACrossingPedestrian) {
  const std::string walker = make_walker(-4, 4);
  const std::vector<Tick> ticks = list_removal_ticks(make_crosswalk(walker + kOneCar));
  EXPECT_EQ(ticks[0], list_removal_ticks(make_crosswalk(walker))[0]);
  EXPECT_GT(ticks[1], list_removal_ticks(make_crosswalk(kOneCar))[0] + 5);
}

TEST(Crossings, APedestrianWaitsForAVehicleThatCannotStop) {
  const std::string walker = make_walker(-3.6, 6.2);
  const std::vector<Tick> ticks = list_removal_ticks(make_crosswalk(walker + kOneCar));
  EXPECT_GT(ticks[0], list_removal_ticks(make_crosswalk(walker))[0]);
  EXPECT_EQ(ticks[1], list_removal_ticks(make_crosswalk(kOneCar))[0]);
}

TEST(Crossings, APedestrianCrossesASaturatedRoad) {
  const std::string walker = make_walker(-10, 20);
  EXPECT_LT(list_removal_ticks(make_crosswalk(walker + kSaturatedRoad))[0],
            list_removal_ticks(make_crosswalk(walker))[0] + 60);
}

TEST(Crossings, AStandingPedestrianStepsAsideAfterTheVehicleHasWaited) {
  const std::vector<Tick> ticks = list_removal_ticks(make_crosswalk(make_walker(-1.75, 300) + kOneCar));
  EXPECT_GT(ticks[1], list_removal_ticks(make_crosswalk(kOneCar))[0] + 80);
  EXPECT_LT(ticks[1], list_removal_ticks(make_crosswalk(kOneCar))[0] + 160);
}

TEST(Crossings, BothSidesPassWhileTheOtherIsStillContinuous) {
  const std::vector<Tick> ticks =
      list_removal_ticks(make_crosswalk("sources: [{id: crowd, level: walk, area: 'POLYGON ((-2 -18, 2 -18, "
                                        "2 -12, -2 -12, -2 -18))', count: 1500,"
                                        " start: 0, end: 300, exits: [north]}]\n" +
                                        kSaturatedRoad));
  for (Tick minute = 1; minute < 5; ++minute) {
    const auto is_in_minute = [&](Tick tick) { return tick / 600 == minute; };
    EXPECT_GE(std::count_if(ticks.begin(), ticks.begin() + 1500, is_in_minute), 100) << "minute " << minute;
    EXPECT_GE(std::count_if(ticks.begin() + 1500, ticks.end(), is_in_minute), 2) << "minute " << minute;
  }
}

TEST(Crossings, ACrowdOnAFootbridgeAndTheVehiclesBelowDoNotAffectEachOther) {
  const std::string crowd =
      "groups: [{id: crowd, level: walk, area: 'POLYGON ((-2 -15, 2 -15, 2 5, -2 5, -2 -15))', count: "
      "150}]\n";
  std::vector<Tick> ticks = list_removal_ticks(make_crosswalk(crowd + kOneCar, 2));
  EXPECT_EQ(ticks.back(), list_removal_ticks(make_crosswalk(kOneCar))[0]);
  ticks.pop_back();
  EXPECT_EQ(ticks, list_removal_ticks(make_crosswalk(crowd, 2)));
}

/// A road of 400 m with one lane and 40 vehicles, and a path along it from `min_y` to `max_y`.
std::string make_road_with_path(double min_y, double max_y, int walker_count) {
  return fmt::format(
      "duration: 900\nlevels: [{{id: ground, walkable: {}}}]\nexits: [{{id: end, area: {}}}]\n"
      "groups: [{{id: walkers, area: {}, count: {}, start_delay: {{uniform: [0, 60]}}}}]\n"
      "roads: [{{id: road, line: [[-50, 0], [350, 0]], oneway: true}}]\n"
      "vehicles: [{{id: cars, count: 40, from: [-50, 0], to: [350, 0], end: 100}}]\n",
      format_rectangle(0, min_y, 300, max_y), format_rectangle(299, min_y, 300, max_y),
      format_rectangle(0, min_y, 280, max_y), walker_count);
}

// The second path reaches 0.35 m into the lane, so its pedestrians can be at the lane's edge.
TEST(Crossings, PedestriansBesideALaneDoNotSlowItsVehicles) {
  const auto list_vehicle_ticks = [](const std::string& yaml) {
    const std::vector<Tick> ticks = list_removal_ticks(yaml);
    return std::vector(ticks.end() - 40, ticks.end());
  };
  const std::vector<Tick> expected_ticks = list_vehicle_ticks(make_road_with_path(20, 22, 120));
  EXPECT_EQ(list_vehicle_ticks(make_road_with_path(1.75, 3.75, 120)), expected_ticks);
  EXPECT_LE(list_vehicle_ticks(make_road_with_path(1.4, 3.4, 120)).back(), expected_ticks.back() + 50);
}

// A crowd on the second crosswalk makes the vehicles queue across the first.
TEST(Crossings, ACrowdPassesThroughACreepingQueue) {
  TrafficRun run(R"yaml(
levels:
  - {id: first, walkable: 'POLYGON ((0 -60, 12 -60, 12 15, 0 15, 0 -60))'}
  - {id: second, walkable: 'POLYGON ((100 -40, 118 -40, 118 15, 100 15, 100 -40))'}
exits:
  - {id: first-exit, level: first, area: 'POLYGON ((0 14, 12 14, 12 15, 0 15, 0 14))'}
  - {id: second-exit, level: second, area: 'POLYGON ((100 14, 118 14, 118 15, 100 15, 100 14))'}
groups:
  - {id: observed, level: first, area: 'POLYGON ((0 -60, 12 -60, 12 -10, 0 -10, 0 -60))', count: 1800, start_delay: 100}
sources:
  - {id: stream, level: second, area: 'POLYGON ((100 -40, 118 -40, 118 -20, 100 -20, 100 -40))', count: 5000, start: 0, end: 250}
roads: [{id: road, level: first, line: 'LINESTRING (-200 0, 200 0)', lanes: 2}]
vehicles: [{id: cars, count: 150, from: [-200, 0], to: [200, 0], start: 0, end: 100}]
)yaml");
  run.advance_to(2500);
  EXPECT_LT(std::ranges::count(run.get_entities(), 0, &Entity::cohort), 900);
}

/// A square, and from x = 0 to 100 a strip of 1 m on the middle of a one-way road.
std::string make_dead_end(std::string_view sections) {
  return fmt::format(R"yaml(
duration: 900
levels: [{{id: ground, walkable: 'POLYGON ((-10 -8, 0 -8, 0 -0.5, 100 -0.5, 100 0.5, 0 0.5, 0 8, -10 8, -10 -8))'}}]
exits: [{{id: exit, area: 'POLYGON ((-10 7, 0 7, 0 8, -10 8, -10 7))'}}]
roads: [{{id: road, line: 'LINESTRING (-200 0, 200 0)', oneway: true}}]
vehicles: [{{id: cars, count: 20, from: [-200, 0], to: [200, 0], start: 0, end: 60}}]
{}
)yaml",
                     sections);
}

TEST(Crossings, VehiclesWaitUntilAPedestrianHasLeftADeadEnd) {
  const std::vector<Tick> ticks =
      list_removal_ticks(make_dead_end("groups: [{id: walker, positions: [[99, 0]]}]"));
  EXPECT_GT(ticks[1], ticks[0]);
}

TEST(Crossings, NobodyIsBornInADeadEndAheadOfAVehicle) {
  const std::vector<Tick> ticks =
      list_removal_ticks(make_dead_end("sources: [{id: late, area: " + format_rectangle(95, -0.5, 100, 0.5) +
                                       ", count: 5, start: 16, end: 17}]"));
  EXPECT_LT(std::ranges::max(ticks), 3000);
}

TEST(Crossings, ATrappedPedestrianLeavesADeadEndForAVehicle) {
  TrafficRun run(
      make_dead_end("groups: [{id: walker, positions: [[99, 0]]}]\nevents: [{time: 0, close: exit}]"));
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 1);
  EXPECT_EQ(run.get_tally().trapped_count, 1);
}

TEST(Crossings, PedestriansWalkRoundATrappedVehicleBeforeASidePath) {
  for (const double path_x : {42.0, 44.0, 46.0}) {
    TrafficRun run(fmt::format(R"yaml(
levels: [{{id: ground, walkable: 'POLYGON ((0 -2, {0} -2, {0} -20, {1} -20, {1} -2, 100 -2, 100 5, 0 5, 0 -2))'}}]
exits:
  - {{id: road-end, area: 'POLYGON ((98 -2, 100 -2, 100 5, 98 5, 98 -2))'}}
  - {{id: path-end, area: 'POLYGON ((40 -20, 50 -20, 50 -19, 40 -19, 40 -20))'}}
groups: [{{id: walkers, area: 'POLYGON ((10 2, 90 2, 90 5, 10 5, 10 2))', count: 30, start_delay: 20}}]
roads:
  - {{id: west, line: [[0, 0], [50, 0]], oneway: true}}
  - {{id: east, line: [[50, 0], [100, 0]], oneway: true, lanes: 2}}
vehicles: [{{id: car, count: 1, from: [5, 0]}}]
events: [{{time: 1, close: road-end}}]
)yaml",
                               path_x, path_x + 2));
    run.advance_to(1500);
    EXPECT_EQ(run.count_unfinished(), 1) << "path at x = " << path_x;
    EXPECT_EQ(run.list_vehicles().size(), 1);
    EXPECT_FALSE(run.has_passed_through_vehicle());
  }
}

TEST(Crossings, AStreamThroughANarrowSectionAlternatesWithTheVehicles) {
  for (const double sense : {1, -1}) {
    TrafficRun run(fmt::format(R"yaml(
levels: [{{id: ground, walkable: 'POLYGON ((-12 -8, 0 -8, 0 -1, 20 -1, 20 -8, 32 -8, 32 8, 20 8, 20 1, 0 1, 0 8, -12 8, -12 -8))'}}]
exits: [{{id: exit, area: 'POLYGON ((20 7, 32 7, 32 8, 20 8, 20 7))'}}]
sources: [{{id: stream, area: 'POLYGON ((-12 5, 0 5, 0 8, -12 8, -12 5))', count: 300, start: 0, end: 600}}]
roads: [{{id: road, line: [[{0}, 0], [{1}, 0]], oneway: true}}]
vehicles: [{{id: cars, count: 30, from: [{0}, 0], to: [{1}, 0], start: 30, end: 90}}]
)yaml",
                               -200 * sense, 200 * sense));
    run.enable_isolation_check(97);
    run.advance_to(6000);
    EXPECT_THAT(run.list_vehicles(), testing::IsEmpty()) << "sense " << sense;
    EXPECT_LT(run.count_unfinished(), 60) << "sense " << sense;
  }
}

/// When the last of 10 pedestrians leaves, in seconds. From `start_time`, they cross a narrow street of 300 m
/// on a path in its middle, while a car starts at `origin_x` every `period_seconds`. Their phase lasts until
/// 650 s.
Tick measure_narrow_crossing_seconds(int origin_x, int start_time, int period_seconds) {
  TrafficRun run(fmt::format(R"yaml(
levels: [{{id: ground, walkable: 'POLYGON ((-150 -1.75, -2 -1.75, -2 -20, 2 -20, 2 -1.75, 150 -1.75, 150 1.75, 2 1.75, 2 20, -2 20, -2 1.75, -150 1.75, -150 -1.75))'}}]
exits: [{{id: exit, area: 'POLYGON ((-2 19, 2 19, 2 20, -2 20, -2 19))'}}]
sources: [{{id: walkers, area: 'POLYGON ((-2 -20, 2 -20, 2 -15, -2 -15, -2 -20))', count: 10, start: {1}, end: {2}}}]
roads: [{{id: road, line: [[-300, 0], [200, 0]], oneway: true}}]
vehicles: [{{id: cars, count: {3}, from: [{0}, 0], to: [200, 0], end: 1400}}]
)yaml",
                             origin_x, start_time, start_time + 10, 1400 / period_seconds));
  run.enable_isolation_check(97);
  Tick last_tick = 0;
  run.run_to_end([&](const Entity& agent) {
    if (agent.get_kind() == EntityKind::kPedestrian) last_tick = run.get_tick();
  });
  EXPECT_EQ(run.count_unfinished(), 0);
  return last_tick / kTicksPerSecond;
}

// The cars before them leave the street within 22 s, and the walk of 40 m takes up to 50 s.
TEST(Crossings, ANarrowSectionEmptiesForPedestriansInTheirPhase) {
  for (const int origin_x : {-300, -130})
    EXPECT_LT(measure_narrow_crossing_seconds(origin_x, 50, 2), 60 + 22 + 50) << "origin_x " << origin_x;
}

TEST(Crossings, PedestriansCrossANarrowSectionBetweenVehiclesInTheVehiclesPhase) {
  for (const int origin_x : {-300, -130})
    EXPECT_LT(measure_narrow_crossing_seconds(origin_x, 700, 10), 710 + 60) << "origin_x " << origin_x;
}

// F4. The vehicles' phase lasts until 1,300 s.
TEST(KnownIssueTest, PedestriansCrossANarrowSectionWithSteadyTrafficWithinTwoMinutes) {
  const Tick last_seconds = measure_narrow_crossing_seconds(-300, 700, 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(last_seconds, 710 + 120 + 50), "last_seconds");
}

// In these, vehicles that wait for each other at a junction close a strip of under 4 m.
TEST(Crossings, PedestriansThatVehiclesEncloseGetOut) {
  for (const uint32_t seed : {1245, 3414}) {
    TrafficRun run(make_strip_scenario(seed));
    run.enable_isolation_check(199);
    run.run_to_end();
    EXPECT_EQ(run.count_unfinished(), 0) << "seed " << seed;
  }
}

TEST(Crossings, SomebodyWhoStandsJustBehindABirthStepsAside) {
  for (int distance_cm = 260; distance_cm <= 310; distance_cm += 5) {
    TrafficRun run(fmt::format(R"yaml(
levels: [{{id: ground, walkable: 'POLYGON ((-20 -8, 20 -8, 20 8, -20 8, -20 -8))'}}]
exits: [{{id: exit, area: 'POLYGON ((-20 7, 20 7, 20 8, -20 8, -20 7))'}}]
roads: [{{id: road, line: [[-60, 0], [130, 0]], oneway: true}}]
vehicles: [{{id: car, count: 1, from: [0, 0], to: [130, 0]}}]
groups: [{{id: bystander, positions: [[{}, 0]], start_delay: 1000}}]
)yaml",
                               distance_cm / -100.0));
    run.enable_isolation_check(7);
    run.advance_to(600);
    EXPECT_EQ(run.count_unfinished(), 1) << distance_cm << " cm behind the centre";
  }
}

// The origin is just beyond the only mouth of the strip.
TEST(Crossings, AWaitingBirthDoesNotSealAStrip) {
  TrafficRun run(make_strip_scenario(117));
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
  EXPECT_FALSE(run.has_passed_through_vehicle());
}

// SUMO issue 5662: a deadlock at a crossing.
TEST(Crossings, OneCarOnePedestrianAndTwentyOppositeAllFinish) {
  for (int seed = 1; seed <= 20; ++seed) {
    const std::vector<Tick> ticks = list_removal_ticks(
        make_crosswalk(fmt::format("seed: {}\ngroups: [{{id: walker, level: walk, positions: [[0, -2.5]], "
                                   "start_delay: 5, exits: [north]}},"
                                   " {{id: waiting, level: walk, area: 'POLYGON ((-2 0, 2 0, 2 2, -2 2, -2 "
                                   "0))', count: 20, start_delay: {}, exits: [south]}}]\n{}",
                                   seed, seed, kOneCar)));
    EXPECT_LT(std::ranges::max(ticks), 600) << "seed " << seed;
  }
}

}  // namespace
}  // namespace throng
