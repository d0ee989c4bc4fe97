#include "random_sketch.h"

namespace throng {
namespace {

constexpr auto make_box = ScenarioSketch::make_box;

/// Expects that the only pedestrian of `sketch` leaves within `timeout_s`.
void expect_removal_within(const ScenarioSketch& sketch, double timeout_s) {
  const SketchOutcome outcome = run_sketch(sketch);
  ASSERT_EQ(outcome.removal_ticks.size(), 1);
  EXPECT_LT(outcome.get_time_s(), timeout_s) << sketch.format_scenario(600);
}

TEST(ClosedDoorEnd, AWalkerPassesAFreeEndInFrontOfItsExit) {
  for (const uint32_t seed : list_test_seeds(60)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomSketch sketch(seed);
    sketch.add_item("profiles",
                    fmt::format("id: adult, speed: 1.3, radius: {}", sketch.draw_length(0.15, 0.3)));
    sketch.add_level("hall", 0, {make_box(-6, 0, 9, 8)});
    const double width = sketch.draw_length(1.5, 3);
    sketch.add_area("exits", "out", "hall", make_box(0, 0, width, 2));
    const double door_y = sketch.draw_length(2.02, 2.3);
    const double door_min_x = sketch.draw_length(-0.1, 0.3);
    const double door_max_x = width - sketch.draw_length(-0.1, 0.3);
    sketch.add_door("screen", "hall", {{door_min_x, door_y}, {door_max_x, door_y}});
    sketch.add_closure("screen");
    sketch.add_individuals("walker", "hall", {{sketch.draw_length(0, width), 5}});
    expect_removal_within(sketch, 8);
  }
}

TEST(ClosedDoorEnd, AWalkerFindsTheNarrowestGapBesideAClosedLeaf) {
  for (const uint32_t seed : list_test_seeds(12)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomSketch sketch(seed);
    sketch.add_item("profiles", "id: adult, speed: 1.3");
    sketch.add_level("hall", 0,
                     {{{-7, -5},
                       {9, -5},
                       {9, -0.2},
                       {1.2, -0.2},
                       {1.2, 0},
                       {9, 0},
                       {9, 8},
                       {-7, 8},
                       {-7, 0},
                       {0, 0},
                       {0, -0.2},
                       {-7, -0.2}}});
    sketch.add_area("exits", "out", "hall", make_box(-5, -5, -3, -4));
    sketch.add_door("leaf", "hall", {{0, 0}, {0.797, 0}});
    sketch.add_closure("leaf");
    sketch.add_individuals("walker", "hall", {{sketch.draw_length(-3, 3), 4}});
    expect_removal_within(sketch, 15);
  }
}

}  // namespace
}  // namespace throng
