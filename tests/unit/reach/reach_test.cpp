// In a tick, an entity reads at most 3 m and moves at most 0.5 m, so a box can be stepped for several ticks
// from one halo. THRONG_SEED_COUNT and THRONG_FIRST_SEED select the seeds.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "support/clog_scenarios.h"
#include "support/halo_round.h"
#include "support/seed_range.h"

namespace throng {
namespace {

void expect_rounds_equal_reference(CrowdSimulation&& simulation, Tick period_ticks, Tick last_tick) {
  const HaloRoundResults results =
      run_halo_rounds(simulation, HaloRanges(simulation.get_model()), period_ticks, last_tick);
  EXPECT_THAT(results.differences, testing::IsEmpty());
  EXPECT_GT(results.compared_state_count, 0);
}

std::shared_ptr<const World> compile_golden_world() {
  return compile_test_world(
      load_scenario(std::filesystem::path(THRONG_SOURCE_DIRECTORY) / "tests/golden/scenario.yaml"));
}

/// A hall with a row of limited exits, an exit with a capacity, a limited door on an exit and a source.
std::string make_limited_exits_scenario(uint64_t seed) {
  SeededValues values(seed);
  ScenarioSketch sketch(values.draw_uniform(-1, 1));
  const auto box = ScenarioSketch::make_box;
  sketch.add_level("floor", 0, {box(0, 0, 24, 16)});
  for (int index = 0; index < 4; ++index) {
    sketch.add_area("exits", fmt::format("gate{}", index), "floor", box(23.7, 4 + index, 24, 5 + index),
                    "flow_limit: 0.6");
  }
  sketch.add_area("exits", "wide", "floor", box(6, 15.7, 16, 16), "flow_limit: 1.5");
  sketch.add_area("exits", "shelter", "floor", box(0, 3, 4, 13), "capacity: 70");
  sketch.add_area("exits", "side", "floor", box(10, 0, 13, 1));
  sketch.add_door("barrier", "floor", {{0, 1}, {24, 1}}, "flow_limit: 0.8");
  sketch.add_area("groups", "crowd", "floor", box(5, 2, 22, 14), "count: 300");
  sketch.add_area("sources", "arrivals", "floor", box(12, 6, 16, 10), "count: 120, start: 1, end: 10");
  return sketch.format_scenario(900);
}

TEST(Reach, TheDeclaredBoundsAreThoseOfTheDesign) {
  const CrowdSimulation simulation(compile_golden_world(), 1);
  EXPECT_LE(kInteractionRangeMm, 3000);
  EXPECT_LE(simulation.get_model().get_reach().max_displacement_mm, 500);
}

TEST(Reach, HoldsInTheGoldenScenario) {
  for (const uint32_t seed : list_test_seeds(1))
    expect_rounds_equal_reference({compile_golden_world(), seed}, 30, 900);
}

TEST(Reach, HoldsInRandomBuildings) {
  for (const uint32_t seed : list_test_seeds(2)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    expect_rounds_equal_reference(CrowdSimulation(make_random_building(seed), seed), 40, 600);
  }
}

TEST(Reach, HoldsAtLimitedExitsAndCounters) {
  for (const uint32_t seed : list_test_seeds(2)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    expect_rounds_equal_reference(CrowdSimulation(make_limited_exits_scenario(seed), seed), 10, 500);
  }
}

TEST(Reach, HoldsWhereACrowdPushesWaitingPedestriansThroughLimitedDoors) {
  const auto box = ScenarioSketch::make_box;
  ScenarioSketch sketch(0.2);
  sketch.add_level("floor", 0, {box(0, 0, 16, 3)});
  sketch.add_door("south", "floor", {{10, 0}, {10, 1.5}}, "flow_limit: 5");
  sketch.add_door("north", "floor", {{10, 1.5}, {10, 3}}, "flow_limit: 0.5");
  sketch.add_area("exits", "out", "floor", box(15, 0, 16, 3));
  sketch.add_area("groups", "crowd", "floor", box(0, 0, 8, 3), "count: 80");
  sketch.add_area("groups", "waiting", "floor", box(8.5, 0, 9.95, 3),
                  "count: 18, start_delay: {uniform: [30, 90]}");
  for (const uint32_t seed : list_test_seeds(2)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    expect_rounds_equal_reference(CrowdSimulation(sketch.format_scenario(900), seed), 10, 700);
  }
}

TEST(Reach, HoldsInNarrowPassages) {
  for (const uint32_t seed : list_test_seeds(1)) {
    for (const ClogLayout& layout : list_clog_layouts()) {
      SCOPED_TRACE(fmt::format("{}, seed {}", layout.name, seed));
      expect_rounds_equal_reference(CrowdSimulation(make_clog_scenario(layout, seed), seed), 20, 400);
    }
  }
}

/// The number of differences in the golden scenario after `reduce_range(ranges)`.
template <typename Function>
size_t count_control_differences(Function reduce_range) {
  CrowdSimulation simulation(compile_golden_world(), 1);
  HaloRanges ranges(simulation.get_model());
  reduce_range(ranges);
  return run_halo_rounds(simulation, ranges, 10, 300).differences.size();
}

TEST(ReachControl, AShorterReadRangeIsDetected) {
  CrowdSimulation simulation(make_random_passage(1), 1);
  HaloRanges ranges(simulation.get_model());
  ranges.horizontal_read_mm = 2700;
  EXPECT_THAT(run_halo_rounds(simulation, ranges, 1, 900).differences, testing::Not(testing::IsEmpty()));
}

TEST(ReachControl, AMissingAllowanceForMovementIsDetected) {
  EXPECT_GT(count_control_differences([](HaloRanges& ranges) { ranges.reach.max_displacement_mm = 0; }), 0);
}

TEST(ReachControl, AMissingVerticalRangeIsDetected) {
  EXPECT_GT(count_control_differences([](HaloRanges& ranges) { ranges.vertical_read_mm = 0; }), 0);
}

}  // namespace
}  // namespace throng
