// Pedestrian flows that miss their reference (the limits in docs/model.md, and the remainders in
// journal/admission.md).

#include <gtest/gtest-spi.h>

#include "random_sketch.h"
#include "support/crowd_experiments.h"

namespace throng {
namespace {

constexpr auto kMakeBox = ScenarioSketch::make_box;
constexpr double kHalfAngleTangents[] = {0, 0.3};

TEST(KnownIssueTest, AWideStreetCarriesAtMostATenthMoreThanWeidmannsCapacity) {
  // In persons/(m s) and persons/m^2.
  constexpr double kWeidmannFlow = 1.22;
  constexpr double kDensity = 2;
  ScenarioSketch sketch;
  sketch.add_level("floor", 0, {kMakeBox(0, 0, 101, 10)});
  sketch.add_area("exits", "east", "floor", kMakeBox(100, 0, 101, 10));
  sketch.add_area("groups", "adults", "floor", kMakeBox(0, 0, 100, 10),
                  fmt::format("count: {}", 1000 * kDensity));
  CrowdSimulation simulation(sketch.format_scenario(60));
  const double specific_flow = kDensity * measure_mean_speed(simulation, 40, 65, 100, 250);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(specific_flow, 1.1 * kWeidmannFlow), "specific_flow");
}

TEST(KnownIssueTest, ARowOfLimitedDoorsIsAsFastAsOneDoorOfItsWidth) {
  constexpr double kWidth = 8;
  const auto measure_seconds = [](int leaf_count) {
    double seconds = 0;
    for (const double half_angle_tangent : kHalfAngleTangents) {
      ScenarioSketch sketch(half_angle_tangent);
      sketch.add_level(
          "floor", 0, {{{-12, 0}, {0, 0}, {0, -2}, {kWidth, -2}, {kWidth, 0}, {20, 0}, {20, 12}, {-12, 12}}});
      sketch.add_area("exits", "out", "floor", kMakeBox(0, -2, kWidth, -1.5));
      sketch.add_area("groups", "crowd", "floor", kMakeBox(-12, 1, -1, 12), "count: 250");
      for (int leaf = 0; leaf < leaf_count; ++leaf) {
        sketch.add_door(fmt::format("leaf-{}", leaf), "floor",
                        {{kWidth * leaf / leaf_count, 0}, {kWidth * (leaf + 1) / leaf_count, 0}},
                        "flow_limit: 1.33");
      }
      seconds += run_sketch(sketch).get_time_s();
    }
    return seconds;
  };
  const double time_ratio = measure_seconds(4) / measure_seconds(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time_ratio, 1.05), "time_ratio");
}

TEST(KnownIssueTest, ALargeExitExceedsItsLimitByAtMostFivePersonsInAnyInterval) {
  constexpr double kPersonsPerSecond = 0.8;
  constexpr double kLength = 9;
  double max_excess_count = 0;
  for (const double half_angle_tangent : kHalfAngleTangents) {
    ScenarioSketch sketch(half_angle_tangent);
    sketch.add_level("floor", 0, {kMakeBox(-14, -14, 24, 24)});
    sketch.add_area("exits", "out", "floor", kMakeBox(0, 0, kLength, 8),
                    fmt::format("flow_limit: {}", kPersonsPerSecond / kLength));
    sketch.add_area("groups", "west", "floor", kMakeBox(-13, -10, -3, 20), "count: 150");
    sketch.add_area("groups", "east", "floor", kMakeBox(12, -10, 22, 20), "count: 150");
    max_excess_count =
        std::max(max_excess_count, measure_burst(run_sketch(sketch).removal_ticks, kPersonsPerSecond));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_excess_count, 5), "max_excess_count");
}

}  // namespace
}  // namespace throng
