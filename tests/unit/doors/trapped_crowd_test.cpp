#include "random_sketch.h"
#include "reference/reference_simulation.h"
#include "support/new_model_check.h"

// A crowd that visits a zone while its only exit is closed.

namespace throng {
namespace {

constexpr auto make_box = ScenarioSketch::make_box;
constexpr int kAgentCount = 60;

/// The zone begins at the end of a passage between two rooms.
RandomSketch make_closed_building(uint32_t seed, double zone_depth) {
  RandomSketch sketch(seed);
  sketch.add_level("floor", 0, {make_two_rooms(14, sketch.draw_length(0.8, 1.2), 4)});
  sketch.add_area("zones", "zone", "floor", make_box(4, -7, 4 + zone_depth, 7));
  sketch.add_area("exits", "out", "floor", make_box(17, -7, 18, 7));
  sketch.add_area("groups", "crowd", "floor", make_box(-5, -5, 0, 5),
                  fmt::format("count: {}, via: [zone]", kAgentCount));
  sketch.add_closure("out");
  return sketch;
}

/// Runs `sketch` with the stall rule, and expects that it ends before `duration_s` with everybody trapped.
SketchOutcome run_until_trapped(const ScenarioSketch& sketch, int duration_s = 600) {
  const auto world = compile_test_world(sketch.format_scenario(duration_s));
  const Model model(world, make_run_definition(*world));
  ThreadPool pool(1);
  ReferenceSimulation simulation(model, pool);
  SketchOutcome outcome;
  while (!simulation.is_finished()) {
    simulation.advance_tick();
    outcome.total += simulation.get_summary().tally;
  }
  EXPECT_LT(simulation.get_summary().tick, duration_s * kTicksPerSecond);
  EXPECT_EQ(simulation.get_summary().tally.trapped_count, kAgentCount);
  return outcome;
}

TEST(TrappedCrowd, CountsThoseWhoCannotEnterTheirZone) {
  for (const uint32_t seed : list_test_seeds(6)) {
    SCOPED_TRACE(seed);
    const bool is_zone_too_small = seed % 2 == 0;
    const RandomSketch sketch = make_closed_building(seed, is_zone_too_small ? 0.5 : 12);
    EXPECT_EQ(run_sketch(sketch).trapped_count, kAgentCount);
    // A queue that never arrives keeps the run going for the stall timeout.
    run_until_trapped(sketch, is_zone_too_small ? 1800 : 600);
  }
}

TEST(TrappedCrowd, RunContinuesUntilTheQueueHasPassedItsDoor) {
  // At the lower limit, the queue outlasts the stall timeout.
  for (const double flow_limit : {1.0, 0.05}) {
    ScenarioSketch sketch;
    sketch.add_level("floor", 0, {make_two_rooms(14, 1, 1)});
    sketch.add_door("door", "floor", {{0.5, -0.5}, {0.5, 0.5}}, fmt::format("flow_limit: {}", flow_limit));
    sketch.add_area("zones", "zone", "floor", make_box(5, -7, 13, 7));
    sketch.add_area("exits", "out", "floor", make_box(14, -7, 15, 7));
    sketch.add_area("groups", "crowd", "floor", make_box(-5, -5, 0, 5),
                    fmt::format("count: {}, via: [zone]", kAgentCount));
    sketch.add_item("events", "time: 0, close: out");
    EXPECT_EQ(run_until_trapped(sketch, 1800).count_door_crossings(), kAgentCount)
        << "flow_limit " << flow_limit;
  }
}

TEST(TrappedCrowd, ReachesItsPositionsInItsZoneBeforeTheRunEnds) {
  ScenarioSketch sketch;
  sketch.add_level("floor", 0, {make_box(-10, -3, 60, 3)});
  sketch.add_door("door", "floor", {{30, -3}, {30, 3}}, "flow_limit: 10");
  sketch.add_area("zones", "zone", "floor", make_box(5, -3, 55, 3));
  sketch.add_area("exits", "out", "floor", make_box(59, -3, 60, 3));
  sketch.add_area("groups", "crowd", "floor", make_box(-9, -3, 0, 3),
                  fmt::format("count: {}, via: [zone]", kAgentCount));
  sketch.add_item("events", "time: 0, close: out");
  const auto crossing_count = run_until_trapped(sketch).count_door_crossings();
  sketch.add_item("events", "time: 300, close: out");
  const auto expected_count = run_until_trapped(sketch).count_door_crossings();
  EXPECT_EQ(crossing_count, expected_count);
}

TEST(TrappedCrowd, ClearsTheBorderOfItsZoneAndLeavesWhenTheExitOpens) {
  for (const uint32_t seed : list_test_seeds(4)) {
    RandomSketch sketch = make_closed_building(seed, 12);
    sketch.add_item("events", "time: 120, open: out");
    const SketchOutcome outcome = run_sketch(sketch);
    ASSERT_EQ(outcome.removal_ticks.size(), kAgentCount) << "seed " << seed;
    EXPECT_LT(outcome.get_time_s(), 138) << "seed " << seed;
  }
}

TEST(TrappedCrowd, DependsOnlyOnCommittedState) {
  RandomSketch sketch = make_closed_building(1, 12);
  sketch.add_item("events", "time: 20, open: out");
  const auto world = compile_test_world(sketch.format_scenario(600));
  check_steps_with_new_models(world, make_run_definition(*world), 220);
}

}  // namespace
}  // namespace throng
