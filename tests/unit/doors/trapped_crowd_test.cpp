#include "random_sketch.h"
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

TEST(TrappedCrowd, CountsThoseWhoCannotEnterTheirZone) {
  for (const uint32_t seed : list_test_seeds(6))
    EXPECT_EQ(run_sketch(make_closed_building(seed, seed % 2 == 0 ? 0.5 : 12)).trapped_count, kAgentCount)
        << "seed " << seed;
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
