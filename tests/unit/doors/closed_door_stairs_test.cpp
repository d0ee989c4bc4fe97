// Routes round closed doors at the ends of wide stairs (journal/bugs/oscillation-on-wide-stairs.md).

#include "random_sketch.h"

namespace throng {
namespace {

/// A floor at x < 0 and round the stairs, and a landing of `width` at x > `run`. The stairs are not included.
ScenarioSketch make_floor_and_landing(double run, double width, double half_angle_tangent = 0) {
  ScenarioSketch sketch(half_angle_tangent);
  sketch.add_item("profiles", "id: adult, speed: 1");
  sketch.add_level("low", 0, {ScenarioSketch::make_box(-20, -8, 25, width + 8)});
  sketch.add_level("high", 3, {ScenarioSketch::make_box(run - 0.1, 0, run + 15, width)});
  return sketch;
}

void add_closed_door(ScenarioSketch& sketch, const std::string& level, const ScenarioSketch::Ring& line) {
  sketch.add_door("door", level, line);
  sketch.add_item("events", "time: 0, close: door");
}

/// Expects that a lone pedestrian leaves `sketch` from `start` on `level` within `timeout_s`.
void expect_exit_within(ScenarioSketch sketch, const std::string& level, const ScenarioSketch::Point& start,
                        uint32_t timeout_s) {
  sketch.add_individuals("walker", level, {start});
  CrowdSimulation simulation(sketch.format_scenario(timeout_s));
  simulation.advance_to_end();
  EXPECT_EQ(simulation.get_agent_count(), 0) << sketch.format_scenario(timeout_s);
}

TEST(ClosedDoorAtStairs, NobodyOscillatesBehindADoorOverHalfTheFoot) {
  ScenarioSketch sketch = make_floor_and_landing(6, 40);
  sketch.add_connector("stairs", "stairs", "low", 0, "high", 6, 0, 40);
  add_closed_door(sketch, "low", {{0, 0}, {0, 20}});
  sketch.add_area("zones", "first", "low", ScenarioSketch::make_box(-4, 6.17, 0, 8.83));
  sketch.add_area("zones", "second", "low", ScenarioSketch::make_box(-4, -0.54, 0, 0.02));
  sketch.add_area("exits", "exit", "low", ScenarioSketch::make_box(10, -8, 20, -7));
  sketch.add_area("groups", "crowd", "high", ScenarioSketch::make_box(6, 0, 21, 40), "count: 60");
  EXPECT_LT(measure_mean_time_s(sketch.format_scenario(600), 6), 100);
}

TEST(ClosedDoorAtStairs, ALandingDoesNotSteerTowardsTheClosedPartOfTheFoot) {
  ScenarioSketch sketch = make_floor_and_landing(4, 56, 2.47);
  sketch.add_connector("south", "stairs", "low", 0, "high", 4, 0, 14);
  sketch.add_connector("north", "stairs", "low", 0, "high", 4, 15, 55);
  add_closed_door(sketch, "low", {{0, 0}, {0, 28.4}});
  sketch.add_area("exits", "exit", "low", ScenarioSketch::make_box(-20, -8, -19, 64));
  for (const double y : {1, 5, 9, 13, 15, 17}) expect_exit_within(sketch, "high", {5, y}, 60);
}

TEST(ClosedDoorAtStairs, NoRoutePassesBetweenADoorAndTheSideOfAdjacentFlights) {
  ScenarioSketch sketch = make_floor_and_landing(6, 20);
  sketch.add_connector("south", "stairs", "low", 0, "high", 6, 0, 6);
  sketch.add_connector("north", "stairs", "low", 0, "high", 6, 6, 20);
  add_closed_door(sketch, "high", {{6.1, 5.6}, {7, 16}});
  sketch.add_area("exits", "exit", "high", ScenarioSketch::make_box(20, 0, 21, 1));
  for (const double y : {8, 10, 12}) expect_exit_within(sketch, "low", {-1, y}, 55);
}

TEST(ClosedDoorAtStairs, AWalkerPassesTheBorderOfAZoneThatTheDoorKeepsItFrom) {
  ScenarioSketch sketch = make_floor_and_landing(6, 14);
  sketch.add_connector("stairs", "stairs", "low", 0, "high", 6, 0, 14);
  add_closed_door(sketch, "low", {{0, 0}, {0, 2.25}});
  sketch.add_area("zones", "unused", "low", ScenarioSketch::make_box(-4, 0.23, -0.1, 3.58));
  sketch.add_area("exits", "exit", "high", ScenarioSketch::make_box(20, 13, 21, 14));
  for (const double y : {0.3, 0.5, 0.8, 1.2}) expect_exit_within(sketch, "low", {-0.2, y}, 38);
}

TEST(WideStairs, AWalkerDoesNotTurnBackToWalkAlongTheFoot) {
  ScenarioSketch sketch = make_floor_and_landing(6, 40);
  sketch.add_connector("stairs", "stairs", "low", 0, "high", 6, 0, 40);
  add_closed_door(sketch, "high", {{6, 12.58}, {6, 40}});
  sketch.add_area("zones", "unused", "low", ScenarioSketch::make_box(-4, 20, 0, 24));
  sketch.add_area("exits", "exit", "high", ScenarioSketch::make_box(20, 0, 21, 1));
  for (const double y : {22, 26, 30, 34, 38})
    expect_exit_within(sketch, "low", {-0.5, y}, static_cast<uint32_t>(y) + 24);
}

TEST(ClosedDoorAtStairs, AWalkerLeavesTheFootOfStairsBehindTwoClosedDoors) {
  ScenarioSketch sketch = make_floor_and_landing(4, 42.05);
  sketch.add_connector("stairs", "stairs", "low", 0, "high", 4, 2.05, 42.05);
  add_closed_door(sketch, "low", {{-0.1, 28.2}, {-0.1, 42.05}});
  sketch.add_door("second", "low", {{0, 8.65}, {0, 22.57}});
  sketch.add_item("events", "time: 0, close: second");
  sketch.add_area("zones", "unused", "low", ScenarioSketch::make_box(-4, 30.85, -1, 34.51));
  sketch.add_area("exits", "exit", "low", ScenarioSketch::make_box(24, -8, 25, 0));
  sketch.add_area("groups", "crowd", "high", ScenarioSketch::make_box(4, 36, 8, 42), "count: 10");
  EXPECT_LE(measure_mean_time_s(sketch.format_scenario(3000), 6), 100);
}

}  // namespace
}  // namespace throng
