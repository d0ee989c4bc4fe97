// Road capacities that are wrong (F6 and F7 in journal/bugs, and the limits in docs/roads.md).

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "scenario_text.h"

namespace throng {
namespace {

/// The flow of one lane at the least headway of 1.5 s.
constexpr double kMaxLaneVehiclesPerHour = 2400;
constexpr double kMaxTimeRatio = 1.25;
constexpr double kStreetSpeed = 13.9;
constexpr double kMotorwaySpeed = 27.8;

double measure_seconds(const ScenarioText& text) {
  TrafficRun run(text.format_scenario());
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
  return static_cast<double>(run.get_tick()) / kTicksPerSecond;
}

PlanePosition make_polar_degrees(double radius, double degrees) {
  return make_polar(radius, degrees * std::numbers::pi / 180);
}

/// A road of one lane and `length` metres between two roads of `lane_count` lanes.
double measure_lane_drop_seconds(uint32_t lane_count, double length, uint32_t vehicle_count) {
  ScenarioText text(1);
  text.add_road({{-300, 0}, {0, 0}}, lane_count, false);
  text.add_road({{0, 0}, {length, 0}}, 1, false);
  text.add_road({{length, 0}, {400, 0}}, lane_count, false);
  text.add_flow({-280, 0}, {400, 0}, vehicle_count, 0);
  return measure_seconds(text);
}

TEST(KnownIssueTest, AShortLaneDropPassesTheFlowOfOneLane) {
  constexpr uint32_t kVehicleCount = 200;
  const auto measure_flow = [](double length) {
    return 3600 * kVehicleCount / measure_lane_drop_seconds(3, length, kVehicleCount);
  };
  ASSERT_LE(measure_flow(100), kMaxLaneVehiclesPerHour);
  const double vehicles_per_hour = measure_flow(15);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(vehicles_per_hour, kMaxLaneVehiclesPerHour), "vehicles_per_hour");
}

TEST(KnownIssueTest, ASingleTrackWithCloseSideStreetsPassesTheFlowOfOneLane) {
  constexpr uint32_t kDirectionVehicleCount = 150;
  constexpr int kTrackLength = 300;
  const auto measure_flow = [](int spacing) {
    ScenarioText text(1);
    std::vector<PlanePosition> track = {{0, 0}};
    for (int x = spacing; x < kTrackLength; x += spacing) {
      track.push_back({1.0 * x, 0});
      text.add_road({track.back(), {1.0 * x, 80}}, 1, false, kStreetSpeed, ", priority: -1");
      text.add_flow({1.0 * x, 60}, {-150, 0}, 1, 0);
    }
    track.push_back({kTrackLength, 0});
    text.add_road(track, 1, false, kStreetSpeed, ", single_track: true");
    text.add_road({{-150, 0}, track.front()}, 1, false);
    text.add_road({track.back(), {450, 0}}, 1, false);
    text.add_flow({-130, 0}, {450, 0}, kDirectionVehicleCount, 0);
    text.add_flow({430, 0}, {-150, 0}, kDirectionVehicleCount, 0);
    return 3600 * 2 * kDirectionVehicleCount / measure_seconds(text);
  };
  ASSERT_LE(measure_flow(100), kMaxLaneVehiclesPerHour);
  const double vehicles_per_hour = measure_flow(50);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(vehicles_per_hour, kMaxLaneVehiclesPerHour), "vehicles_per_hour");
}

TEST(KnownIssueTest, ASideStreetShortlyAfterAMergeKeepsItsCapacity) {
  const auto measure_merge = [](double distance) {
    ScenarioText text(1);
    for (const double sign : {1, -1}) {
      text.add_road({{-300, 60 * sign}, {0, 0}}, 1, true, kStreetSpeed, ", priority: 5");
      text.add_flow({-280, 56 * sign}, {400, 0}, 100, 0);
    }
    text.add_road({{0, 0}, {distance, 0}, {400, 0}}, 1, true, kStreetSpeed, ", priority: 5");
    text.add_road({{distance, 0}, {distance, -100}}, 1, false);
    text.add_flow({distance, -80}, {400, 0}, 1, 0);
    return measure_seconds(text);
  };
  const double time_ratio = measure_merge(30) / measure_merge(300);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time_ratio, kMaxTimeRatio), "time_ratio");
}

TEST(KnownIssueTest, AShortBridgeOfOneLaneIsNoSlowerThanALongOne) {
  const double time_ratio = measure_lane_drop_seconds(2, 30, 200) / measure_lane_drop_seconds(2, 300, 200);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time_ratio, kMaxTimeRatio), "time_ratio");
}

TEST(KnownIssueTest, AnOnRampWithItsOwnLaneKeepsTheCapacityAtASmallAngle) {
  const auto measure_ramp = [](double degrees) {
    ScenarioText text(1);
    text.add_road({{500, 0}, {0, 0}}, 2, true, kMotorwaySpeed, ", priority: 70");
    text.add_road({{0, 0}, {-300, 0}}, 3, true, kMotorwaySpeed, ", priority: 70");
    text.add_road({make_polar_degrees(500, degrees), {0, 0}}, 1, true, kMotorwaySpeed, ", priority: 20");
    text.add_flow({450, 0}, {-300, 0}, 200, 0);
    text.add_flow(make_polar_degrees(450, degrees), {-300, 0}, 100, 0);
    return measure_seconds(text);
  };
  const double time_ratio = measure_ramp(6) / measure_ramp(20);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time_ratio, kMaxTimeRatio), "time_ratio");
}

TEST(KnownIssueTest, AnOffRampWithItsOwnLaneKeepsTheCapacityAtASmallAngle) {
  const auto measure_ramp = [](double degrees) {
    ScenarioText text(1);
    const PlanePosition ramp_end = make_polar_degrees(400, -degrees);
    text.add_road({{-500, 0}, {0, 0}}, 3, true, kMotorwaySpeed);
    text.add_road({{0, 0}, {400, 0}}, 2, true, kMotorwaySpeed);
    text.add_road({{0, 0}, ramp_end}, 1, true, kMotorwaySpeed);
    text.add_flow({-450, 0}, {400, 0}, 200, 0);
    text.add_flow({-450, 0}, ramp_end, 100, 0);
    return measure_seconds(text);
  };
  const double time_ratio = measure_ramp(6) / measure_ramp(20);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time_ratio, kMaxTimeRatio), "time_ratio");
}

TEST(KnownIssueTest, TwoStreetsThatKeepTheirLanesMergeAtFullCapacityAtThirtyDegrees) {
  const auto measure_merge = [](double degrees) {
    ScenarioText text(1);
    text.add_road({{0, 0}, {-200, 0}}, 2, true);
    for (const double sign : {1, -1}) {
      text.add_road({make_polar_degrees(300, sign * degrees / 2), {0, 0}}, 1, true);
      text.add_flow(make_polar_degrees(280, sign * degrees / 2), {-200, 0}, 100, 0);
    }
    return measure_seconds(text);
  };
  const double time_ratio = measure_merge(30) / measure_merge(20);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time_ratio, kMaxTimeRatio), "time_ratio");
}

TEST(KnownIssueTest, OpposedLanesKeepTheirCapacityWhereARoadBendsAtASideStreet) {
  const auto measure_bend = [](double degrees) {
    ScenarioText text(1);
    const PlanePosition end = make_polar_degrees(250, degrees);
    text.add_road({{-250, 0}, {0, 0}, end}, 2, false, kStreetSpeed, ", priority: 5");
    text.add_road({{0, 0}, {0, -200}}, 1, false);
    text.add_flow({-230, 0}, end, 200, 0);
    text.add_flow(make_polar_degrees(230, degrees), {-250, 0}, 200, 0);
    text.add_flow({0, -180}, end, 1, 0);
    return measure_seconds(text);
  };
  const double time_ratio = measure_bend(49) / measure_bend(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time_ratio, kMaxTimeRatio), "time_ratio");
}

TEST(KnownIssueTest, OpposedLanesKeepTheirCapacityWhereAStreetSplitsAtAMedian) {
  const auto measure_median = [](double taper_length) {
    ScenarioText text(1);
    text.add_road({{-250, 0}, {0, 0}}, 1, false);
    text.add_road({{0, 0}, {taper_length, -4}, {250, -4}}, 1, true);
    text.add_road({{250, 4}, {taper_length, 4}, {0, 0}}, 1, true);
    text.add_flow({-230, 0}, {250, -4}, 100, 0);
    text.add_flow({230, 4}, {-250, 0}, 100, 0);
    return measure_seconds(text);
  };
  const double time_ratio = measure_median(10) / measure_median(20);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time_ratio, kMaxTimeRatio), "time_ratio");
}

TEST(KnownIssueTest, TheTimeOfARoundaboutOfTwoLanesDoesNotDependOnTheSeed) {
  std::vector<double> seconds;
  for (const uint32_t seed : {1, 3}) {
    ScenarioText text(seed);
    std::vector<PlanePosition> ring;
    for (int index = 0; index <= 16; ++index) ring.push_back(make_polar_degrees(30, index % 16 * 22.5));
    text.add_road(ring, 2, true);
    for (size_t arm = 0; arm < 4; ++arm) {
      const double degrees = 90.0 * static_cast<double>(arm);
      text.add_road({ring[4 * arm], make_polar_degrees(400, degrees)}, 2, false);
      text.add_flow(make_polar_degrees(380, degrees), make_polar_degrees(400, degrees + 270), 150, 0);
    }
    seconds.push_back(measure_seconds(text));
  }
  const double time_ratio = std::ranges::max(seconds) / std::ranges::min(seconds);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time_ratio, 1.15), "time_ratio");
}

}  // namespace
}  // namespace throng
