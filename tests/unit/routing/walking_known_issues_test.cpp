// Detours and crossings that pedestrians should not make (F3 in journal/bugs, and the limits in
// docs/routing.md).

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>

#include "street_layout.h"

namespace throng {
namespace {

constexpr auto kMakeBox = ScenarioSketch::make_box;

// A push at the wrong moment occurs in about one run of 25, so the test stops at the first seed that has one.
TEST(RouteKnownIssueTest, APedestrianWhoIsPushedPastTheFootOfStairsTurnsBackWithinFourMetres) {
  // The queue itself reaches less than 2 m beyond the foot, which is at x = 0.
  constexpr double kMaxOvershoot = 4;
  ScenarioSketch sketch(0.3);
  sketch.add_level("ground", 0, {kMakeBox(-40, -4, 60, 6), kMakeBox(0, 0.1, 12, 1.9)});
  sketch.add_level("bridge", 4, {kMakeBox(20, 0, 35, 2)});
  sketch.add_connector("stairs", "stairs", "ground", 0, "bridge", 20, 0, 2);
  sketch.add_area("exits", "street", "bridge", kMakeBox(34, 0, 35, 2));
  sketch.add_item("profiles", "id: mixed, speed: {uniform: [0.4, 2]}, radius: {uniform: [0.12, 0.3]}");
  sketch.add_area("groups", "crowd", "ground", kMakeBox(-10, -4, 0, 6), "count: 80, profile: mixed");
  const auto world = compile_test_world(sketch.format_scenario(100));
  double overshoot = 0;
  for (uint64_t seed = 0; seed < 200 && overshoot <= kMaxOvershoot; ++seed) {
    for (CrowdSimulation simulation(world, seed); !simulation.is_finished(); simulation.advance_tick()) {
      for (const Entity& agent : simulation.get_entities()) {
        if (!agent.is_agent() || agent.position.z != 0) continue;
        const double x = sketch.undo_rotation({agent.position.x / 1000.0, agent.position.y / 1000.0}).x;
        overshoot = std::max(overshoot, x);
      }
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(overshoot, kMaxOvershoot), "overshoot");
}

TEST(RouteKnownIssueTest, PedestriansCrossAtTheJunctionBeforeAnExitOnTheOtherSide) {
  constexpr double kJunctionX = 100;
  constexpr double kJunctionRadius = 22;
  // The greatest distance from the junction of a pedestrian on a lane.
  const auto measure_crossing_distance = [&](double exit_x) {
    StreetLayout layout(1);
    layout.add_street({{0, 0}, {kJunctionX, 0}, {250, 0}}, 1, 2);
    layout.add_street({{kJunctionX, -60}, {kJunctionX, 0}, {kJunctionX, 60}}, 1, 2);
    layout.sketch.add_area("exits", "house", "ground", kMakeBox(exit_x, 4.5, exit_x + 2, 6));
    layout.sketch.add_area("sources", "walkers", "ground", kMakeBox(0, -6, 20, -3.5), "count: 15, end: 90");
    const StreetRun run = run_street_layout(layout);
    EXPECT_EQ(run.remaining_count, 0);
    double max_distance = 0;
    for (const auto& [x, y] : run.lane_positions)
      max_distance = std::max(max_distance, std::hypot(x - kJunctionX, y));
    return max_distance;
  };
  ASSERT_LE(measure_crossing_distance(kJunctionX + 30), kJunctionRadius);
  const double crossing_distance = measure_crossing_distance(kJunctionX + 80);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(crossing_distance, kJunctionRadius), "crossing_distance");
}

}  // namespace
}  // namespace throng
