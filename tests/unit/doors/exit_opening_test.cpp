#include <gtest/gtest-spi.h>

#include "support/crowd_scenarios.h"
#include "support/crowd_simulation.h"
#include "world/token_counters.h"

// A doorway keeps its capacity wherever its exit is drawn.

namespace throng {
namespace {

struct OpeningCase {
  double width = 1;
  double speed = 1.3;
  double radius = 0.15;
  int agent_count = 100;
  double jamb_radius = 0;
};

/// The time in which a crowd leaves a room that ends at x = 0, where a wall of 0.2 m has a doorway unless
/// `has_doorway` is false. The exit starts at `exit_x`, and overlaps each jamb by `overlap`.
double measure_time_s(const OpeningCase& test_case, double exit_x, double overlap, bool has_doorway = true) {
  const double half = test_case.width / 2;
  ScenarioSketch sketch(0.4);
  std::vector<ScenarioSketch::Ring> rings = {ScenarioSketch::make_box(-8, -5, has_doorway ? 5 : 0, 5)};
  if (has_doorway) {
    for (const auto& [min_y, max_y] : {std::pair(-6.0, -half), {half, 6}}) {
      rings.push_back(test_case.jamb_radius > 0
                          ? ScenarioSketch::make_rounded_box(0, min_y, 0.2, max_y, test_case.jamb_radius)
                          : ScenarioSketch::make_box(0, min_y, 0.2, max_y));
    }
  }
  sketch.add_level("floor", 0, rings);
  sketch.add_item("profiles",
                  fmt::format("id: walker, speed: {}, radius: {}", test_case.speed, test_case.radius));
  sketch.add_area("groups", "crowd", "floor", ScenarioSketch::make_box(-7, -4, -1, 4),
                  fmt::format("count: {}, profile: walker", test_case.agent_count));
  sketch.add_area("exits", "out", "floor",
                  ScenarioSketch::make_box(exit_x, -half - overlap, exit_x + 1, half + overlap));
  CrowdSimulation simulation(sketch.format_scenario(600));
  simulation.advance_to_end();
  EXPECT_EQ(simulation.get_total().removal_count, test_case.agent_count);
  return simulation.get_tick() / static_cast<double>(kTicksPerSecond);
}

class ExitOpenings : public testing::TestWithParam<OpeningCase> {};

TEST_P(ExitOpenings, TimeIsThatOfAnExitOneMetreBehindTheDoorway) {
  const double expected_s = measure_time_s(GetParam(), 1.2, 4);
  for (const auto& [exit_x, overlap] :
       {std::pair(0.5, 4.0), {0.3, 0}, {0, 0}, {-0.04, 4}, {-0.3, 0}, {-0.5, 0.4}})
    EXPECT_NEAR(measure_time_s(GetParam(), exit_x, overlap) / expected_s, 1, 0.12) << "exit at " << exit_x;
  EXPECT_NEAR(measure_time_s(GetParam(), -0.4, 0, false) / expected_s, 1, 0.12) << "exit along the wall";
}

INSTANTIATE_TEST_SUITE_P(Crowds, ExitOpenings,
                         testing::Values(OpeningCase{}, OpeningCase{.width = 2.4, .agent_count = 150},
                                         OpeningCase{.speed = 0.6}, OpeningCase{.width = 1.4, .radius = 0.22},
                                         OpeningCase{.jamb_radius = 0.04}));

TEST(ExitOpening, SideDoorIntoAnExitDoesNotLimitTheRoom) {
  ScenarioSketch sketch(0);
  sketch.add_level("floor", 0,
                   {ScenarioSketch::make_box(-8, -5, 5, 5), ScenarioSketch::make_box(0, -6, 0.2, -0.3),
                    ScenarioSketch::make_box(0, 0.3, 0.2, 6)});
  sketch.add_area("groups", "crowd", "floor", ScenarioSketch::make_box(-7, -4, -1, 4), "count: 100");
  sketch.add_individuals("visitor", "floor", {{3, 0}});
  sketch.add_area("exits", "out", "floor", ScenarioSketch::make_box(-0.4, -0.8, 0, 0.8));
  CrowdSimulation simulation(sketch.format_scenario(600));
  simulation.advance_to_end();
  EXPECT_NEAR(simulation.get_tick() / (kTicksPerSecond * measure_time_s({.width = 1.6}, -0.4, 0, false)), 1,
              0.12);
}

TEST(ExitOpening, DeeperExitAlongAWallTurnsIntoAnAreaGradually) {
  double last_time_s = measure_time_s({}, -0.45, 0, false);
  const double max_change_s = 0.2 * last_time_s;
  for (int depth_cm = 50; depth_cm < 100; depth_cm += 5) {
    const double time_s = measure_time_s({}, -depth_cm / 100.0, 0, false);
    EXPECT_NEAR(time_s, last_time_s, max_change_s) << "depth_cm " << depth_cm;
    last_time_s = time_s;
  }
}

TEST(ExitOpening, FiveCentimetresOfDepthRaiseTheLimitByUnderAQuarter) {
  const auto compute_limit = [](int depth_cm) {
    ScenarioSketch sketch(0.4);
    sketch.add_level("floor", 0, {ScenarioSketch::make_box(-8, -5, 0, 5)});
    sketch.add_area("exits", "out", "floor", ScenarioSketch::make_box(-depth_cm / 100.0, -0.5, 0, 0.5));
    sketch.add_individuals("visitor", "floor", {{-5, 0}});
    const auto world = compile_test_world(sketch.format_scenario(600));
    double flow = 0;
    for (const TokenCounter& counter : TokenCounters(world->get_file()).counters) flow += counter.flow;
    return flow;
  };
  for (int depth_cm = 50; depth_cm < 95; depth_cm += 5)
    EXPECT_NEAR(compute_limit(depth_cm + 5) / compute_limit(depth_cm), 1.175, 0.075)
        << "depth_cm " << depth_cm;
}

TEST(KnownIssueTest, FiveCentimetresOfAnExitsDepthChangeTheTimeByUnderEightPercent) {
  double ratio = 1;
  for (const double x : {-0.55, -0.6, -0.65, -0.7, -0.75})
    ratio = std::min(ratio, measure_time_s({}, x - 0.05, 0, false) / measure_time_s({}, x, 0, false));
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(ratio, 1, 0.08), "ratio");
}

}  // namespace
}  // namespace throng
