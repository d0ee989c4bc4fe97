// The capacity of a layout does not depend on a length or an angle, and no lane exceeds its headway. Each run
// has another rotation and driving side.

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

#include "scenario_text.h"

namespace throng {
namespace {

/// The cars per lane in each layout.
constexpr uint32_t kLaneCarCount = 60;
constexpr double kMinHeadwaySeconds = 1.5;
constexpr double kStreetSpeed = 13.9;
constexpr double kMotorwaySpeed = 27.8;

using LayoutBuilder = std::function<void(ScenarioText& text, double parameter)>;

/// By element of `parameters`: the seconds from the first arrival of the first two flows to the last of any.
std::vector<double> measure_discharge_seconds(const std::vector<double>& parameters,
                                              const LayoutBuilder& add_layout) {
  std::vector<double> seconds;
  for (const double parameter : parameters) {
    ScenarioText text(seconds.size() + 1);
    text.draw_orientation();
    add_layout(text, parameter);
    TrafficRun run(text.format_scenario());
    run.enable_isolation_check(97);
    run.run_to_end();
    EXPECT_EQ(run.count_unfinished(), 0) << "parameter " << parameter;
    Tick first_tick = run.get_tick();
    for (const auto& [id, trip] : run.get_trips()) {
      if (trip.first.cohort < 2) first_tick = std::min(first_tick, trip.removal_tick);
    }
    seconds.push_back(static_cast<double>(run.get_tick() - first_tick) / kTicksPerSecond);
  }
  return seconds;
}

/// Expects all times to be within `max_ratio` of each other, and at least what `car_count` cars need on one
/// lane.
void expect_constant_capacity(const std::vector<double>& parameters, uint32_t car_count,
                              const LayoutBuilder& add_layout, double max_ratio = 1.15) {
  const std::vector<double> seconds = measure_discharge_seconds(parameters, add_layout);
  const std::string description =
      fmt::format("parameters {} take {} s", fmt::join(parameters, ", "), fmt::join(seconds, ", "));
  const auto [min_seconds, max_seconds] = std::ranges::minmax(seconds);
  EXPECT_LE(max_seconds, max_ratio * min_seconds) << description;
  EXPECT_GE(min_seconds, (car_count - 1) * kMinHeadwaySeconds) << description;
}

/// A road of one lane between two roads of `lane_count` lanes.
LayoutBuilder make_lane_drop(uint32_t lane_count, bool is_oneway) {
  return [=](ScenarioText& text, double length) {
    text.add_road({{-200, 0}, {0, 0}}, lane_count, is_oneway);
    text.add_road({{0, 0}, {length, 0}}, 1, is_oneway);
    text.add_road({{length, 0}, {200, 0}}, lane_count, is_oneway);
    text.add_flow({-180, 0}, {200, 0}, kLaneCarCount, 0);
  };
}

TEST(CapacitySweep, ALaneDropOfAnyLengthPassesTheFlowOfOneLane) {
  expect_constant_capacity({3, 15, 20, 30, 45, 120}, kLaneCarCount, make_lane_drop(2, false));
  expect_constant_capacity({3, 15, 22, 30, 45, 120}, kLaneCarCount, make_lane_drop(3, false));
  expect_constant_capacity({3, 15, 22, 30, 45, 120}, kLaneCarCount, make_lane_drop(3, true));
}

TEST(CapacitySweep, AShortWideningBeforeAShortStreetKeepsTheFlowOfOneLane) {
  for (const uint32_t lane_count : {2, 3}) {
    const auto add_layout = [&](ScenarioText& text, double length) {
      text.add_road({{-200, 0}, {0, 0}}, 1, true);
      text.add_road({{0, 0}, {length, 0}}, lane_count, true);
      text.add_road({{length, 0}, {length + 50, 0}}, 1, true);
      text.add_road({{length + 50, 0}, {250, 0}}, 2, true);
      text.add_flow({-180, 0}, {250, 0}, kLaneCarCount, 0);
    };
    expect_constant_capacity({12, 19, 23, 26, 32, 50}, kLaneCarCount, add_layout, 1.3);
  }
}

TEST(CapacitySweep, TheBranchesOfAForkShareTheLanesOfANarrowerRoadBeforeIt) {
  for (const uint32_t lane_count : {1, 2}) {
    const auto add_layout = [&](ScenarioText& text, double length) {
      text.add_road({{-200, 0}, {0, 0}}, lane_count + 1, true);
      text.add_road({{0, 0}, {length, 0}, {150, 0}}, lane_count, true);
      text.add_road({{length, 0}, {length + 100, -100}}, 1, true);
      text.add_flow({-180, 0}, {150, 0}, lane_count * kLaneCarCount, 0);
      text.add_flow({-180, 0}, {length + 100, -100}, kLaneCarCount, 0);
    };
    const uint32_t lane_car_count = (lane_count + 1) * kLaneCarCount / lane_count;
    EXPECT_GE(std::ranges::min(measure_discharge_seconds({2, 6, 12, 30}, add_layout)),
              (lane_car_count - 1) * kMinHeadwaySeconds)
        << lane_count << " lanes";
  }
}

TEST(CapacitySweep, ASideStreetAtAnyDistanceAfterAMergeKeepsItsCapacity) {
  for (const double speed : {kStreetSpeed, kMotorwaySpeed}) {
    expect_constant_capacity(
        {15, 20, 30, 45, 90, 200}, kLaneCarCount, [&](ScenarioText& text, double distance) {
          for (const double sign : {1, -1}) {
            text.add_road({{-300, 60 * sign}, {0, 0}}, 1, true, speed, ", priority: 5");
            text.add_flow({-280, 56 * sign}, {300, 0}, kLaneCarCount / 2, 0);
          }
          text.add_road({{0, 0}, {distance, 0}, {300, 0}}, 1, true, speed, ", priority: 5");
          text.add_road({{distance, 0}, {distance, -100}}, 1, false);
          text.add_flow({distance, -80}, {300, 0}, 1, 0);
        });
  }
}

/// A two-way road of `length` with a stream in each direction, and a side street with one car every
/// `spacing`.
void add_opposed_streams(ScenarioText& text, double length, double spacing, std::string_view road_keys) {
  text.add_flow({-130, 0}, {length + 150, 0}, kLaneCarCount, 0);
  text.add_flow({length + 130, 0}, {-150, 0}, kLaneCarCount, 0);
  std::vector<PlanePosition> line = {{0, 0}};
  for (int index = 1; index * spacing < length; ++index) {
    const double x = line.emplace_back(PlanePosition{index * spacing, 0})[0];
    text.add_road({{x, 0}, {x, 80}}, 1, false, kStreetSpeed, ", priority: -1");
    text.add_flow({x, 60}, {-150, 0}, 1, 0);
  }
  line.push_back({length, 0});
  text.add_road(line, 1, false, kStreetSpeed, road_keys);
  text.add_road({{-150, 0}, line.front()}, 1, false);
  text.add_road({line.back(), {length + 150, 0}}, 1, false);
}

// The time of a single track varies with the number of turns of its direction, so its limit is wider.
constexpr double kMaxSingleTrackRatio = 1.3;

TEST(CapacitySweep, ASingleTrackOfAnyLengthPassesTheFlowOfOneLane) {
  const auto add_layout = [](ScenarioText& text, double length) {
    add_opposed_streams(text, length, length, ", single_track: true");
  };
  expect_constant_capacity({4, 15, 35, 55.9, 56.1, 80}, 2 * kLaneCarCount, add_layout, kMaxSingleTrackRatio);
}

TEST(CapacitySweep, ASingleTrackWithSideStreetsPassesTheFlowOfOneLane) {
  const auto add_layout = [](ScenarioText& text, double spacing) {
    add_opposed_streams(text, 4 * spacing, spacing, ", single_track: true");
  };
  expect_constant_capacity({30, 50, 57, 70}, 2 * kLaneCarCount, add_layout, kMaxSingleTrackRatio);
}

TEST(CapacitySweep, StreetsForOneCarBetweenSideStreetsPassMostOfTheFlow) {
  const auto add_layout = [](ScenarioText& text, double spacing) {
    add_opposed_streams(text, 5 * spacing, spacing, "");
  };
  expect_constant_capacity({18, 20, 22, 23, 30}, kLaneCarCount, add_layout, 1.25);
}

TEST(CapacitySweep, StreetsForOneCarBetweenActuatedSignalsPassMostOfTheFlow) {
  const auto add_layout = [](ScenarioText& text, double spacing) {
    text.add_road({{-200, 0}, {0, 0}, {spacing, 0}, {2 * spacing, 0}, {200, 0}}, 2, false);
    text.add_flow({-180, 0}, {200, 0}, 2 * kLaneCarCount, 0);
    text.add_flow({180, 0}, {-200, 0}, 2 * kLaneCarCount, 0);
    for (const double x : {0.0, spacing, 2 * spacing}) {
      text.add_road({{x, -100}, {x, 0}, {x, 100}}, 1, false);
      text.add_flow({x, -80}, {x, 100}, 1, 0);
    }
  };
  expect_constant_capacity({20, 22, 23, 24, 30}, kLaneCarCount, add_layout, 1.25);
}

TEST(CapacitySweep, AnOnRampWithItsOwnLaneKeepsTheCapacityAtAnyAngle) {
  expect_constant_capacity({2, 6, 8, 20, 45}, kLaneCarCount, [](ScenarioText& text, double degrees) {
    text.add_road({{400, 0}, {0, 0}}, 2, true, kMotorwaySpeed, ", priority: 70");
    text.add_road({{0, 0}, {-100, 0}}, 3, true, kMotorwaySpeed, ", priority: 70");
    text.add_road({make_polar_degrees(400, degrees), {0, 0}}, 1, true, kMotorwaySpeed, ", priority: 20");
    text.add_flow({350, 0}, {-100, 0}, 2 * kLaneCarCount, 0);
    text.add_flow(make_polar_degrees(350, degrees), {-100, 0}, kLaneCarCount, 0);
  });
}

TEST(CapacitySweep, AnOffRampWithItsOwnLaneKeepsTheCapacityAtAnyAngle) {
  expect_constant_capacity({2, 6, 8, 20, 45}, kLaneCarCount, [](ScenarioText& text, double degrees) {
    const PlanePosition ramp_end = make_polar_degrees(300, -degrees);
    text.add_road({{-300, 0}, {0, 0}}, 3, true, kMotorwaySpeed);
    text.add_road({{0, 0}, {300, 0}}, 2, true, kMotorwaySpeed);
    text.add_road({{0, 0}, ramp_end}, 1, true, kMotorwaySpeed);
    text.add_flow({-250, 0}, {300, 0}, 2 * kLaneCarCount, 0);
    text.add_flow({-250, 0}, ramp_end, kLaneCarCount, 0);
  });
}

TEST(CapacitySweep, TwoStreetsThatKeepTheirLanesMergeAtFullCapacityAtAnyAngle) {
  for (const uint32_t lane_count : {1, 2}) {
    expect_constant_capacity({3, 20, 30, 45, 70}, kLaneCarCount, [&](ScenarioText& text, double degrees) {
      text.add_road({{0, 0}, {-50, 0}}, 2 * lane_count, true);
      for (const double sign : {1, -1}) {
        text.add_road({make_polar_degrees(200, sign * degrees / 2), {0, 0}}, lane_count, true);
        text.add_flow(make_polar_degrees(180, sign * degrees / 2), {-50, 0}, lane_count * kLaneCarCount, 0);
      }
    });
  }
}

TEST(CapacitySweep, AMajorRoadKeepsItsLanesWhereItBendsAtASideStreet) {
  const auto add_layout = [](ScenarioText& text, double degrees) {
    const PlanePosition end = make_polar_degrees(120, degrees);
    text.add_road({{-120, 0}, {0, 0}, end}, 2, false, kStreetSpeed, ", priority: 5");
    text.add_road({{0, 0}, {0, -100}}, 1, false);
    text.add_flow({-100, 0}, end, 2 * kLaneCarCount, 0);
    text.add_flow(make_polar_degrees(100, degrees), {-120, 0}, 2 * kLaneCarCount, 0);
    text.add_flow({0, -80}, end, 1, 0);
  };
  expect_constant_capacity({0, 40, 49}, kLaneCarCount, add_layout);
  // A turn of over 50 degrees has a speed limit.
  expect_constant_capacity({49, 60, 90}, kLaneCarCount, add_layout, 1.25);
}

TEST(CapacitySweep, OpposedLanesKeepTheirCapacityWhereAStreetSplitsAtAMedian) {
  for (const uint32_t lane_count : {1, 2}) {
    expect_constant_capacity({4, 7, 10, 12, 20, 50}, kLaneCarCount,
                             [&](ScenarioText& text, double taper_length) {
                               const double y = (text.is_left_hand() ? 2.0 : -2.0) * (1 + lane_count);
                               text.add_road({{-120, 0}, {0, 0}}, lane_count, false);
                               text.add_road({{0, 0}, {taper_length, y}, {120, y}}, lane_count, true);
                               text.add_road({{120, -y}, {taper_length, -y}, {0, 0}}, lane_count, true);
                               text.add_flow({-100, 0}, {120, y}, lane_count * kLaneCarCount, 0);
                               text.add_flow({100, -y}, {-120, 0}, lane_count * kLaneCarCount, 0);
                             });
  }
}

}  // namespace
}  // namespace throng
