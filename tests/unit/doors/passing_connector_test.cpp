#include <gtest/gtest-spi.h>

#include "random_sketch.h"

// A connector that passes through a third level.

namespace throng {
namespace {

constexpr auto make_box = ScenarioSketch::make_box;

/// An escalator from -4 m to 4 m, and a crowd at 0 m that crosses it on a floor from x = -`half` to `half`.
RandomSketch make_crossing(uint32_t seed, double half) {
  RandomSketch sketch(seed);
  sketch.add_level("lower", -4, {make_box(-14, -3, -8, 3)});
  sketch.add_level("upper", 4, {make_box(8, -3, 14, 3)});
  sketch.add_level("ground", 0, {make_box(-half, -25, half, 6)});
  sketch.add_connector("escalator", "escalator", "lower", -8, "upper", 8, -0.5, 0.5);
  sketch.add_area("exits", "top", "upper", make_box(13, -3, 14, 3));
  sketch.add_area("exits", "north", "ground", make_box(-1, 5, 1, 6));
  sketch.add_area("groups", "riders", "lower", make_box(-14, -3, -9, 3), "count: 30");
  sketch.add_area("groups", "walkers", "ground", make_box(-1, -25, 1, -20), "count: 15, start_delay: 5");
  return sketch;
}

std::string find_crossing_violation(uint32_t seed, double half) {
  CrowdSimulation simulation(make_crossing(seed, half).format_scenario(600));
  return run_inspected(simulation);
}

TEST(PassingConnector, BodiesDoNotOverlapOnAFloorWithAWayRound) {
  for (const uint32_t seed : list_test_seeds(3))
    EXPECT_EQ(find_crossing_violation(seed, 7), "") << "seed " << seed;
}

TEST(PassingConnector, BlocksNoWayAndCoversNoObject) {
  for (const uint32_t seed : list_test_seeds(6)) {
    RandomSketch sketch = make_crossing(seed, std::array{0.22, 1.2, 7.0, 7.0, 7.0, 7.0}[seed % 6]);
    if (seed % 6 == 2) sketch.add_individuals("guard", "ground", {{0, 0}});
    if (seed % 6 == 3) sketch.add_area("sources", "lift", "ground", make_box(-1, -0.5, 1, 0.5), "count: 3");
    if (seed % 6 == 4) sketch.add_area("zones", "desk", "ground", make_box(-1, -0.5, 1, 0.5));
    if (seed % 6 == 5) sketch.add_door("line", "ground", {{-1, 0}, {1, 0}});
    EXPECT_EQ(run_sketch(sketch).trapped_count, 0) << "seed " << seed;
  }
}

TEST(PassingConnector, BlocksNoWayTogetherWithAnotherConnector) {
  for (const bool is_other_passing : {true, false}) {
    ScenarioSketch sketch;
    sketch.add_level("lower", -4, {make_box(-14, -3, -8, 3)});
    sketch.add_level("upper", 4, {make_box(8, -3, 14, 3)});
    sketch.add_level("gallery", 0, {make_box(-20, -1.2, 20, 1.2)});
    sketch.add_connector("other", "stairs", is_other_passing ? "lower" : "gallery", is_other_passing ? -8 : 0,
                         "upper", 8, -1.1, -0.1);
    sketch.add_connector("escalator", "escalator", "lower", -8, "upper", 8, 0.1, 1.1);
    sketch.add_area("exits", "east", "gallery", make_box(19, -2, 20, 2));
    sketch.add_area("groups", "walkers", "gallery", make_box(-20, -1, -15, 1), "count: 5");
    EXPECT_EQ(run_sketch(sketch).removal_ticks.size(), 5) << "is_other_passing " << is_other_passing;
  }
}

TEST(KnownIssueTest, BodiesDoNotOverlapWhereAConnectorSpansAWay) {
  const std::string violation = find_crossing_violation(1, 1.2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, ""), "overlaps");
}

}  // namespace
}  // namespace throng
