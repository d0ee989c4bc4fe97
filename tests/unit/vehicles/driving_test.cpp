#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/error.h"
#include "model/vehicle/car_following.h"
#include "traffic_run.h"

namespace throng {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;

std::string make_straight_road(std::string_view road_options, std::string_view flows) {
  return kRemoteLevel +
         fmt::format("roads: [{{id: road, line: 'LINESTRING (0 0, 500 0)', {}}}]\nvehicles: [{}]\n",
                     road_options, flows);
}

Tick get_last_birth_tick(const TrafficRun& run) {
  return run.get_trips().rbegin()->second.birth_tick;
}

TEST(Driving, DrivesOnTheRightAtTheSpeedLimitBetweenTheNearestRoadPoints) {
  TrafficRun run(make_straight_road("speed_limit: 10",
                                    "{id: east, count: 1, from: [100, 40], to: [400, -30], start: 5, end: 5},"
                                    "{id: west, count: 1, from: [900, 0], to: [-50, 0], start: 5, end: 5}"));
  run.run_to_end([&](const Entity& vehicle) {
    EXPECT_EQ(run.locate_entity(vehicle).y, vehicle.id == 0 ? -1.75 : 1.75);
    EXPECT_LE(std::abs(vehicle.vx), 1000);
  });
  const TrafficRun::Trip& east = run.get_trips().at(0);
  EXPECT_EQ(east.birth_tick, 50);
  EXPECT_NEAR(run.locate_entity(east.first).x, 100, 0.01);
  // It leaves when its front, 2.5 m ahead of its position, reaches the point.
  EXPECT_NEAR(run.locate_entity(east.last).x, 397, 0.5);
  EXPECT_NEAR(east.removal_tick - east.birth_tick, 298, 2);
  // Its body is on the road.
  const TrafficRun::Trip& west = run.get_trips().at(1);
  EXPECT_NEAR(run.locate_entity(west.first).x, 497.5, 0.01);
  EXPECT_NEAR(run.locate_entity(west.last).x, 3, 0.5);
  EXPECT_NEAR(west.removal_tick - west.birth_tick, 495, 3);
}

TEST(Driving, TheSafeSpeedIsTheKraussFormula) {
  for (const double leader_speed : {0.0, 5.0, 13.9}) {
    for (const double gap : {2.0, 10.0, 35.0}) {
      const double expected_speed = -4.5 + std::sqrt(4.5 * 4.5 + leader_speed * leader_speed + 2 * 4.5 * gap);
      const auto leader_step_mm = static_cast<int32_t>(leader_speed * 100);
      EXPECT_NEAR(compute_safe_step_mm(static_cast<int32_t>(gap * 1000), leader_step_mm) / 100.0,
                  expected_speed, 0.01);
      // Behind a leader, it keeps the standstill gap even if that stops at once.
      EXPECT_NEAR(compute_following_step_mm(static_cast<int32_t>((2.5 + gap) * 1000), leader_step_mm) / 100.0,
                  std::min(expected_speed, gap), 0.01);
    }
  }
}

TEST(Driving, APlatoonBrakesSmoothlyForALowerLimitAndKeepsItsGaps) {
  TrafficRun run(kRemoteLevel +
                 "roads: [{id: fast, line: 'LINESTRING (0 0, 200 0)', speed_limit: 20},"
                 " {id: slow, line: 'LINESTRING (200 0, 900 0)', speed_limit: 5}]\n"
                 "vehicles: [{id: cars, count: 5, from: [0, 0], to: [900, 0], start: 0, end: 10}]\n");
  std::map<EntityId, int> speeds;
  while (run.get_tick() < 900) {
    run.advance_tick();
    for (const Entity& vehicle : run.list_vehicles()) {
      const int previous_speed =
          std::exchange(speeds.try_emplace(vehicle.id, vehicle.speed).first->second, vehicle.speed);
      // 2.6 and 4.5 m/s2, once per second.
      const int seconds = is_decision_tick(run.get_tick() - 1) ? 1 : 0;
      EXPECT_THAT(vehicle.speed - previous_speed, AllOf(Ge(-4500 * seconds), Le(2600 * seconds)))
          << "tick " << run.get_tick();
      EXPECT_LE(vehicle.speed, run.locate_entity(vehicle).x > 200 ? 5000 : 20000);
    }
  }
  const std::vector<Entity> vehicles = run.list_vehicles();
  ASSERT_EQ(vehicles.size(), 5);
  for (size_t index = 1; index < vehicles.size(); ++index) {
    // The length, the standstill gap and one second at 5 m/s.
    EXPECT_GE(vehicles[index - 1].position.x - vehicles[index].position.x, 12400);
  }
}

TEST(Driving, DelaysBirthsAboveTheCapacityOfTheLanes) {
  const std::string flow = "{id: cars, count: 120, from: [0, 0], to: [500, 0], start: 0, end: 0}";
  std::map<int, Tick> last_birth_ticks;
  for (const int lane_count : {1, 3}) {
    TrafficRun run(make_straight_road(fmt::format("lanes: {}, oneway: true", lane_count), flow));
    std::set<double> lanes;
    run.run_to_end([&](const Entity& vehicle) { lanes.insert(run.locate_entity(vehicle).y); });
    EXPECT_EQ(run.count_unfinished(), 0);
    EXPECT_EQ(lanes, (lane_count == 1 ? std::set{0.0} : std::set{-3.5, 0.0, 3.5}));
    last_birth_ticks[lane_count] = get_last_birth_tick(run);
  }
  // 1,800 to 2,400 vehicles per hour and lane.
  EXPECT_THAT(last_birth_ticks[1], AllOf(Ge(1800), Le(2400)));
  EXPECT_THAT(last_birth_ticks[3], AllOf(Ge(590), Le(800)));
}

TEST(Driving, SpreadsBirthsEvenly) {
  TrafficRun run(
      make_straight_road("", "{id: cars, count: 10, from: [0, 0], to: [500, 0], start: 20, end: 70}"));
  run.run_to_end();
  ASSERT_EQ(run.get_trips().size(), 10);
  for (const auto& [id, trip] : run.get_trips()) EXPECT_EQ(trip.birth_tick, 200 + 50 * id);
}

TEST(Driving, ArrivesWhenTheOriginIsTheDestination) {
  TrafficRun run(kRemoteLevel +
                 "roads: [{id: a, line: 'LINESTRING (0 0, 100 0, 200 0)', oneway: true}, {id: b, line: "
                 "'LINESTRING (100 0, 100 90)'}]\n"
                 "vehicles: [{id: start, count: 3, from: [0, 0], to: [0, 0], start: 0, end: 0},"
                 " {id: middle, count: 3, from: [50, 0], to: [50, 0], start: 0, end: 0},"
                 " {id: junction, count: 3, from: [100, 0], to: [100, 0], start: 0, end: 0},"
                 " {id: end, count: 3, from: [200, 0], to: [200, 0], start: 0, end: 0}]\n");
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
  for (const auto& [id, trip] : run.get_trips()) EXPECT_LE(trip.removal_tick - trip.birth_tick, 10) << id;
  // Two of the origins are so near that they alternate, with one birth per second.
  EXPECT_LT(run.get_tick(), 60);
}

TEST(Driving, RejectsAFlowWithoutARoute) {
  EXPECT_THAT(
      [] {
        TrafficRun(make_straight_road(
            "oneway: true", "{id: cars, count: 1, from: [400, 9], to: [100, 0], start: 0, end: 1}"));
      },
      testing::ThrowsMessage<InputError>(
          AllOf(HasSubstr("scenario.yaml:4: 'cars'"), HasSubstr("(400, 0)"), HasSubstr("one-way"))));
}

/// Two vehicles that reach the crossing of two equal roads without a signal `delay` seconds apart.
std::string make_crossing_roads(std::string_view crossing_vertex, double delay) {
  return kRemoteLevel +
         fmt::format(
             "roads: [{{id: a, line: 'LINESTRING (-100 0, {0} 100 0)', oneway: true}},"
             " {{id: b, line: 'LINESTRING (0 -100, {0} 0 100)', oneway: true}}]\n"
             "vehicles: [{{id: east, count: 1, from: [-100, 0], to: [100, 0], start: {1}, end: {1}}},"
             " {{id: north, count: 1, from: [0, -100], to: [0, 100], start: 5, end: 5}}]\n"
             "junctions: [{{id: j, at: [0, 0], control: priority}}]\n",
             crossing_vertex, 5 + delay);
}

TEST(Junctions, TheFirstToArriveGoesFirstAndThenTheLowerId) {
  for (const std::string_view vertex : {"0 0,", ""}) {
    for (const double delay : {-0.2, 0.0, 0.2}) {
      TrafficRun run(make_crossing_roads(vertex, delay));
      run.run_to_end();
      const auto get_duration = [&](EntityId id) {
        return run.get_trips().at(id).removal_tick - run.get_trips().at(id).birth_tick;
      };
      const EntityId first = delay > 0 ? 1 : 0;
      EXPECT_LE(get_duration(first), 146) << "delay " << delay;
      EXPECT_GT(get_duration(1 - first), 148) << "delay " << delay;
    }
  }
}

TEST(Junctions, RoadsWithoutASharedVertexDoNotJoin) {
  std::string yaml = make_crossing_roads("", 0);
  yaml.replace(yaml.find("to: [100, 0]"), 12, "to: [0, 100]");
  EXPECT_THROW(TrafficRun{yaml}, InputError);
}

TEST(Junctions, ABridgeIsReachedAtItsEndsAndIsClearOfTheRoadBelow) {
  const std::string area = "'POLYGON ((500 500, 510 500, 510 510, 500 500))'";
  TrafficRun run(
      fmt::format("levels: [{{id: ground, walkable: {0}}}, {{id: deck, elevation: 6, walkable: {0}}}]\n"
                  "exits: [{{id: exit, level: ground, area: {0}}}]\n"
                  "roads: [{{id: below, level: ground, line: 'LINESTRING (0 -100, 0 0, 0 100)'}},"
                  " {{id: west, level: ground, line: 'LINESTRING (-100 0, -30 0)'}}, {{id: east, level: "
                  "ground, line: 'LINESTRING (30 0, 100 0)'}},"
                  " {{id: bridge, level: deck, line: 'LINESTRING (-30 0, 0 0, 30 0)'}}]\n"
                  "vehicles: [{{id: over, count: 1, from: [-100, 0], to: [100, 0], start: 0, end: 0}},"
                  " {{id: under, count: 1, from: [0, -100], to: [0, 100], start: 0, end: 0}}]\n",
                  area));
  run.enable_isolation_check(1);
  int32_t max_rise_mm = 0;
  run.run_to_end([&](const Entity& vehicle) {
    max_rise_mm = std::max(max_rise_mm, vehicle.position.z - run.get_trips().at(vehicle.id).first.position.z);
  });
  EXPECT_EQ(max_rise_mm, 6000);
  EXPECT_EQ(run.count_unfinished(), 0);
  EXPECT_LE(run.get_tick(), 148);
}

}  // namespace
}  // namespace throng
