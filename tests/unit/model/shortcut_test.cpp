// Skipping idle pedestrians, mixed blocks and the traffic filter change no result.

#include <gtest/gtest.h>

#include "entity/simd_target.h"
#include "model/pedestrian/pedestrian_subsystem.h"
#include "support/clog_scenarios.h"
#include "support/crowd_simulation.h"
#include "support/seed_range.h"

namespace throng {
namespace {

/// Repeats each step of `scenario_text` without the shortcuts.
void expect_equal_steps_without_shortcuts(const std::string& scenario_text, Tick tick_count) {
  CrowdSimulation simulation(scenario_text);
  const RoadFootprint footprint(simulation.get_model().get_world().get_file());
  StepWorkspace workspace;
  workspace.get_buffers<PedestrianSubsystem>().uses_shortcuts = false;
  StepOutput expected;
  Tick cheaper_tick_count = 0;
  for (Tick tick = 0; tick < tick_count && !simulation.is_finished(); ++tick) {
    simulation.advance_tick();
    simulation.get_model().step_entities(tick, simulation.get_previous_table(),
                                         simulation.get_previous_entities(), {}, workspace, expected);
    const StepOutput& actual = simulation.get_output();
    ASSERT_TRUE(actual.next == expected.next && actual.births == expected.births) << "tick " << tick;
    ASSERT_TRUE(actual.tally == expected.tally) << "tick " << tick;
    cheaper_tick_count += actual.candidate_count < expected.candidate_count ? 1 : 0;
    for (const Entity& entity : simulation.get_entities()) {
      if (entity.get_kind() != EntityKind::kPedestrian) continue;
      ASSERT_EQ(entity.is_wide(), footprint.contains(entity.position)) << "tick " << tick;
    }
  }
  EXPECT_GT(cheaper_tick_count, 100);
}

/// A square with partitions and pillars at random angles, and a bent road with a narrow section. Two thin
/// streams of mixed body sizes cross both, among people who stand.
std::string make_random_square(uint64_t seed) {
  SeededValues values(seed);
  ScenarioSketch sketch(values.draw_uniform(-1, 1));
  const auto box = ScenarioSketch::make_box;
  std::vector<ScenarioSketch::Ring> rings = draw_floor_plan(values);
  rings[0] = {{-30, -22}, {40, -22}, {40, -11.2}, {60, -11.2}, {60, -8.8}, {40, -8.8}, {40, 26}, {-30, 26}};
  sketch.add_level("ground", 0, rings);
  sketch.add_road("street", {{-29, -values.draw_uniform(4, 16)}, {10, -10}, {59, -10}}, "oneway: true");
  sketch.add_area("exits", "east", "ground", box(56, -12, 60, -8));
  sketch.add_area("exits", "north", "ground", box(0, 25, 30, 26));
  sketch.add_area("exits", "south", "ground", box(0, -22, 30, -21));
  sketch.add_item("vehicles", fmt::format("id: cars, from: {}, to: {}, count: 10, end: 40",
                                          sketch.format_point({-25, -10}), sketch.format_point({55, -10})));
  sketch.add_item("profiles", "id: mixed, radius: {uniform: [0.12, 0.3]}");
  sketch.add_area("groups", "northward", "ground", box(-5, -20, 35, 10), "count: 90, exits: [north]");
  sketch.add_area("groups", "southward", "ground", box(0, 11, 30, 24),
                  "count: 60, exits: [south], profile: mixed");
  sketch.add_area("groups", "waiting", "ground", box(-20, -18, 52, -2),
                  "count: 50, start_delay: {uniform: [0, 80]}");
  sketch.add_area("sources", "residents", "ground", box(0, 0, 30, 20),
                  "count: 40, departure: {uniform: [0, 50]}");
  return sketch.format_scenario(600);
}

TEST(Shortcuts, ChangeNoStepOfAThinCrowdOnAnySimdTarget) {
  const std::vector<std::string> targets = list_simd_targets();
  for (const uint32_t seed : list_test_seeds(targets.size())) {
    const std::string& target = targets[seed % targets.size()];
    SCOPED_TRACE(fmt::format("seed {}, {}", seed, target));
    select_simd_target(target);
    expect_equal_steps_without_shortcuts(make_random_square(seed), 500);
  }
  select_simd_target("");
}

TEST(Shortcuts, ChangeNoStepOfABuilding) {
  for (uint64_t seed = 20; seed < 23; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    expect_equal_steps_without_shortcuts(make_random_building(seed), 500);
  }
}

TEST(Shortcuts, ChangeNoStepAmongPeopleWhoStand) {
  for (const ClogLayout& layout :
       {ClogLayout{"standing_crowd", add_standing_crowd}, {"waiting_zone", add_waiting_zone}}) {
    SCOPED_TRACE(layout.name);
    expect_equal_steps_without_shortcuts(make_clog_scenario(layout, 1), 800);
  }
}

TEST(Shortcuts, ChangeNoStepOfWaitingPedestriansWhoArePushedThroughADoor) {
  const auto box = ScenarioSketch::make_box;
  ScenarioSketch sketch(0.2);
  sketch.add_level("floor", 0, {box(0, 0, 16, 2)});
  sketch.add_door("door", "floor", {{10, 0}, {10, 2}}, "flow_limit: 5");
  sketch.add_area("exits", "out", "floor", box(15, 0, 16, 2));
  sketch.add_area("groups", "crowd", "floor", box(0, 0, 8, 2), "count: 50");
  sketch.add_area("groups", "waiting", "floor", box(8.5, 0, 9.95, 2),
                  "count: 12, start_delay: {uniform: [30, 70]}");
  expect_equal_steps_without_shortcuts(sketch.format_scenario(900), 800);
}

}  // namespace
}  // namespace throng
