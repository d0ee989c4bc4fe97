#include <gtest/gtest.h>

#include "support/crowd_scenarios.h"
#include "support/evacuation.h"

namespace throng {
namespace {

// The sum of their positions is constant, and each moves at under a tenth of its free speed.
TEST(StallRule, RidersOfSlowOpposedBeltsMakeProgress) {
  const auto box = ScenarioSketch::make_box;
  ScenarioSketch sketch;
  sketch.add_level("centre", 0, {box(-5, -5, 5, 5)});
  sketch.add_item("profiles", "id: adult, speed: 1.3");
  for (const int sign : {-1, 1}) {
    const std::string side = sign < 0 ? "west" : "east";
    sketch.add_level(side, 0, {box(125 * sign, -5, 130 * sign, 5)});
    sketch.add_item("connectors", fmt::format("id: {0}-belt, kind: escalator, speed: 0.1, from: {{level: "
                                              "centre, edge: [[{1}, -1], [{1}, 1]]}}, "
                                              "to: {{level: {0}, edge: [[{2}, -1], [{2}, 1]]}}",
                                              side, 5 * sign, 125 * sign));
    sketch.add_area("exits", side + "-exit", side, box(129 * sign, -5, 130 * sign, 5));
    sketch.add_individuals(side + "bound", "centre", {{3.0 * sign, 0}},
                           fmt::format("exits: [{}-exit]", side));
  }
  expect_complete_evacuation(parse_scenario(sketch.format_scenario(3000)), 2);
}

// Each has a setback in every window, and their steps cancel in the sums of x and y.
TEST(StallRule, WalkersWhoPushPastTrappedPeopleInOppositeDirectionsMakeProgress) {
  const auto box = ScenarioSketch::make_box;
  ScenarioSketch sketch;
  sketch.add_item("profiles", "id: adult, speed: 0.3, radius: 0.15");
  sketch.add_item("profiles", "id: large, speed: 1, radius: 0.3");
  // Only the small bodies pass the gaps of 0.5 m at x = -300 and x = 300.
  sketch.add_level("corridor", 0,
                   {box(-304, -0.75, 304, 0.75), box(-301, 0.25, -300, 1), box(-301, -1, -300, -0.25),
                    box(300, 0.25, 301, 1), box(300, -1, 301, -0.25)});
  sketch.add_area("exits", "centre", "corridor", box(-0.5, -0.5, 0.5, 0.5));
  sketch.add_item("events", "time: 0, close: centre");
  ScenarioSketch::Ring positions;
  for (const int sign : {-1, 1}) {
    const std::string side = sign < 0 ? "west" : "east";
    sketch.add_area("exits", side, "corridor", box(303 * sign, -0.75, 304 * sign, 0.75));
    sketch.add_individuals(side + "bound", "corridor", {{1.0 * sign, 0}}, fmt::format("exits: [{}]", side));
    for (int x = 20; x < 280; x += 20)
      positions.insert(positions.end(), {{1.0 * x * sign, -0.375}, {1.0 * x * sign, 0.375}});
  }
  sketch.add_individuals("trapped", "corridor", positions, "profile: large");
  expect_complete_evacuation(parse_scenario(sketch.format_scenario(3000)), 2);
}

TEST(StallRule, ARunWhoseSourceTrappedPedestriansBlockEndsSoonAfterTheStallTimeout) {
  const auto box = ScenarioSketch::make_box;
  ScenarioSketch sketch;
  sketch.add_level("hall", 0, {box(0, 0, 30, 30)});
  sketch.add_area("exits", "exit", "hall", box(29, 0, 30, 2));
  sketch.add_area("sources", "train", "hall", box(14, 14, 16, 16), "count: 500, end: 60");
  sketch.add_item("events", "time: 0, close: exit");
  const auto world = compile_test_world(sketch.format_scenario(7200));
  const Model model(world, make_run_definition(*world));
  ThreadPool pool(1);
  ReferenceSimulation simulation(model, pool);
  while (!simulation.is_finished() && simulation.get_summary().tick < 1100 * kTicksPerSecond)
    simulation.advance_tick();
  EXPECT_TRUE(simulation.is_finished());
}

}  // namespace
}  // namespace throng
