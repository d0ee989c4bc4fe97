#include <gtest/gtest.h>

#include "model/pedestrian/pedestrian.h"
#include "support/crowd_scenarios.h"
#include "support/crowd_simulation.h"

namespace throng {
namespace {

constexpr auto kBox = ScenarioSketch::make_box;

/// Stairs from x = 10 to 16 between two floors, and an exit at the far end of the upper one.
ScenarioSketch make_two_floors() {
  ScenarioSketch sketch;
  sketch.add_level("lower", 0, {kBox(0, 0, 10, 8)});
  sketch.add_level("upper", 2.5, {kBox(16, 0, 26, 8)});
  sketch.add_connector("stairs", "stairs", "lower", 10, "upper", 16, 2, 6);
  sketch.add_area("exits", "out", "upper", kBox(25, 0, 26, 8));
  return sketch;
}

/// The step of a pedestrian that stands at `position` on the upper floor, when a dominant one is at
/// `dominant_position` on `dominant_surface`, in a step that may skip those at rest.
StepOutput step_bystander(const ScenarioSketch::Point& position, uint32_t dominant_surface,
                          const Point2& dominant_position) {
  ScenarioSketch sketch = make_two_floors();
  sketch.add_individuals("bystander", "upper", {position}, "start_delay: 100");
  sketch.add_individuals("walker", "lower", {{1, 4}});
  CrowdSimulation simulation(sketch.format_scenario(60));
  simulation.advance_tick();
  EXPECT_FALSE(is_neighbor_count_due(simulation.get_tick()));
  const Mesh& mesh = simulation.get_model().get_world().get_mesh();
  Entity dominant = *simulation.find_entity(1);
  dominant.location = mesh.find_cell(dominant_surface, dominant_position);
  dominant.position = {dominant_position.x, dominant_position.y,
                       compute_elevation(mesh.surfaces[dominant_surface], dominant_position)};
  dominant.stall = kDominantStall;
  StepWorkspace workspace;
  StepOutput output;
  simulation.get_model().step_entities(simulation.get_tick(), *simulation.get_model().get_initial_table(),
                                       {simulation.find_entity(0), 1}, {&dominant, 1}, workspace, output);
  return output;
}

constexpr uint32_t kUpperSurface = 1;
constexpr uint32_t kStairsSurface = 2;

TEST(Rest, BystanderGivesWayToDominantGhostOnItsLevel) {
  // The grid has a row boundary at y = 3.072.
  EXPECT_GT(step_bystander({20, 3.3}, kUpperSurface, {20000, 2850}).next[0].vy, 0);
  EXPECT_LT(step_bystander({20, 2.85}, kUpperSurface, {20000, 3300}).next[0].vy, 0);
}

TEST(Rest, BystanderGivesWayToDominantGhostOnConnector) {
  EXPECT_GT(step_bystander({16.25, 4}, kStairsSurface, {15800, 4000}).next[0].vx, 0);
}

TEST(Rest, UndisturbedBystanderIsTalliedWithoutNeighborSearch) {
  const StepOutput output = step_bystander({20, 4}, kUpperSurface, {21500, 4000});
  EXPECT_EQ(get_plane_position(output.next[0]), (Point2{20000, 4000}));
  EXPECT_EQ(output.tally.active_count, 1);
  EXPECT_EQ(output.candidate_count, 0);
}

// Others count it as a rival for the tokens of a door, so it must be able to receive them.
TEST(Rest, PedestrianIsSteppedInTheTickInWhichItBecomesTrapped) {
  ScenarioSketch sketch = make_two_floors();
  sketch.add_individuals("walker", "lower", {{1, 4}});
  sketch.add_item("events", "time: 0.5, close: out");
  CrowdSimulation simulation(sketch.format_scenario(60));
  simulation.advance_to_tick(5);
  Entity walker = *simulation.find_entity(0);
  ASSERT_TRUE(is_under_way(walker, 5) && !is_neighbor_count_due(5));
  walker.vx = walker.vy = 0;
  StepWorkspace workspace;
  StepOutput output;
  simulation.get_model().step_entities(5, *simulation.get_model().get_initial_table(), {&walker, 1}, {},
                                       workspace, output);
  ASSERT_FALSE(is_under_way(output.next[0], 5));
  EXPECT_EQ(output.tally.trapped_count, 1);
  EXPECT_EQ(output.tally.active_count, 0);
  EXPECT_GT(output.candidate_count, 0);
}

TEST(Rest, DormantPedestriansCountNoNeighborsUntilShortlyBeforeTheirStart) {
  ScenarioSketch sketch = make_two_floors();
  sketch.add_area("groups", "sleepers", "lower", kBox(0, 0, 4, 4), "count: 40, start_delay: 100");
  CrowdSimulation simulation(sketch.format_scenario(200));
  while (simulation.get_tick() + kWakingLeadTicks < 1000) {
    simulation.advance_tick();
    ASSERT_EQ(simulation.get_output().counts.skipped_agent_count, 40) << "tick " << simulation.get_tick();
  }
  EXPECT_EQ(simulation.get_total().neighbor_count, 0);
  simulation.advance_to_tick(700);
  EXPECT_EQ(get_route_state(*simulation.find_entity(0)).crowding, RouteState::kMaxCrowding);
}

TEST(Rest, DormantPedestrianFollowsEventsAndStartsOnItsRoute) {
  ScenarioSketch sketch = make_two_floors();
  sketch.add_area("exits", "west", "lower", kBox(0, 0, 1, 8));
  sketch.add_individuals("sleeper", "lower", {{3, 4}}, "start_delay: 100");
  for (const char* event : {"time: 5, close: west", "time: 10, close: out", "time: 20, open: out"})
    sketch.add_item("events", event);
  CrowdSimulation simulation(sketch.format_scenario(200));
  simulation.advance_to_tick(150);
  EXPECT_EQ(simulation.get_output().tally.trapped_count, 1);
  simulation.advance_to_tick(1001);
  EXPECT_GT(simulation.find_entity(0)->vx, 0);
  simulation.advance_to_end();
  EXPECT_EQ(simulation.get_total().removal_count, 1);
}

}  // namespace
}  // namespace throng
