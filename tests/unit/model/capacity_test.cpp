#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "support/crowd_invariants.h"
#include "support/crowd_scenarios.h"
#include "support/grouped_step.h"

namespace throng {
namespace {

constexpr auto kBox = ScenarioSketch::make_box;

uint32_t count_removals(const CrowdSimulation& simulation, uint32_t exit) {
  const auto entries = simulation.get_total().exit_counts.get_entries();
  const auto entry = std::ranges::find(entries, exit, &SparseCounts::Entry::index);
  return entry == entries.end() ? 0 : entry->count;
}

Tick advance_to_removal_count(CrowdSimulation& simulation, uint32_t count) {
  while (simulation.get_total().removal_count < count && !simulation.is_finished()) simulation.advance_tick();
  return simulation.get_tick();
}

/// A hall whose exit 0 is `shelter`. With `has_other_exit`, exit 1 is far from the crowd.
ScenarioSketch make_hall(const ScenarioSketch::Ring& shelter, const std::string& shelter_fields,
                         bool has_other_exit = true) {
  ScenarioSketch sketch(0.27);
  sketch.add_level("floor", 0, {kBox(-40, 0, 20, 20)});
  sketch.add_area("exits", "shelter", "floor", shelter, shelter_fields);
  if (has_other_exit) sketch.add_area("exits", "street", "floor", kBox(-40, 0, -39, 20));
  return sketch;
}

TEST(ExitCapacity, AdmitsExactlyThatManyAndTheRestTakeAnotherExit) {
  const std::pair<const char*, ScenarioSketch::Ring> shelters[] = {{"narrow", kBox(19, 9, 20, 11)},
                                                                   {"wide", kBox(19, 0, 20, 20)},
                                                                   {"deep", kBox(12, 2, 20, 18)},
                                                                   {"thin", kBox(15, 0, 15.02, 20)}};
  for (const auto& [name, area] : shelters) {
    for (const uint32_t capacity : {1, 77}) {
      SCOPED_TRACE(fmt::format("{}, capacity {}", name, capacity));
      ScenarioSketch sketch = make_hall(area, fmt::format("capacity: {}", capacity));
      sketch.add_area("groups", "crowd", "floor", kBox(5, 0, 11, 20), "count: 120");
      CrowdSimulation simulation(sketch.format_scenario(300));
      simulation.advance_to_end();
      EXPECT_EQ(count_removals(simulation, 0), capacity);
      EXPECT_EQ(count_removals(simulation, 1), 120 - capacity);
    }
  }
}

TEST(ExitCapacity, TheRestAreTrappedWithoutAnotherExitEvenIfItIsOpenedAgain) {
  ScenarioSketch sketch = make_hall(kBox(19, 0, 20, 20), "capacity: 12", false);
  sketch.add_area("sources", "arrivals", "floor", kBox(15, 0, 18, 20), "count: 20, start: 0, end: 100");
  sketch.add_item("events", "time: 20, close: shelter");
  sketch.add_item("events", "time: 30, open: shelter");
  sketch.add_item("events", "time: 110, open: shelter");
  CrowdSimulation simulation(sketch.format_scenario(600));
  simulation.advance_to_end();
  EXPECT_EQ(count_removals(simulation, 0), 12);
  EXPECT_EQ(simulation.get_output().tally.trapped_count, 8);
  EXPECT_LT(simulation.get_tick(), 1200);
}

TEST(ExitCapacity, RunEndsWhenEverybodyIsAdmitted) {
  ScenarioSketch sketch = make_hall(kBox(19, 0, 20, 20), "capacity: 30", false);
  sketch.add_area("groups", "crowd", "floor", kBox(15, 0, 20, 20), "count: 30");
  CrowdSimulation simulation(sketch.format_scenario(600));
  const Tick tick = advance_to_removal_count(simulation, 30);
  EXPECT_TRUE(simulation.is_finished());
  EXPECT_LT(tick, 120);
}

/// The tick at which `count` of 400 people have entered a shelter of `size` by `size` through a 2 m door.
Tick measure_filling(double size, uint32_t count, const std::string& shelter_fields) {
  ScenarioSketch sketch(-0.4);
  sketch.add_level("floor", 0, {make_two_rooms(size, 2, 1)});
  sketch.add_area("exits", "shelter", "floor", kBox(1, -size / 2, size + 1, size / 2), shelter_fields);
  sketch.add_area("groups", "crowd", "floor", kBox(-12, -6, 0, 6), "count: 400");
  CrowdSimulation simulation(sketch.format_scenario(600));
  return advance_to_removal_count(simulation, count);
}

TEST(ExitCapacity, DoesNotSlowTheFlowBeforeItIsFull) {
  for (const double size : {12, 30}) {
    const double expected_tick = measure_filling(size, 300, "");
    EXPECT_NEAR(measure_filling(size, 300, "capacity: 300"), expected_tick, 0.05 * expected_tick) << size;
  }
}

/// A train with two doors 30 m apart, round a corner.
std::string make_two_door_train(const std::string& walkable) {
  return fmt::format(R"yaml(
levels: [{{id: ground, walkable: "{}"}}]
exits:
  - id: train
    capacity: 60
    area: "MULTIPOLYGON (((0 0, 1 0, 1 4, 0 4, 0 0)), ((16 19, 20 19, 20 20, 16 20, 16 19)))"
groups:
  - {{id: many, area: [[2, 0], [12, 0], [12, 4], [2, 4], [2, 0]], count: 70}}
  - {{id: few, area: [[16, 12], [20, 12], [20, 18], [16, 18], [16, 12]], count: 10}})yaml",
                     walkable);
}

TEST(ExitCapacity, PartsOfAnExitShareItOnAnyPartition) {
  CrowdSimulation simulation(make_two_door_train("POLYGON ((0 0, 20 0, 20 20, 16 20, 16 4, 0 4, 0 0))"));
  std::mt19937 random(1);
  while (!simulation.is_finished()) {
    simulation.advance_tick();
    SCOPED_TRACE(fmt::format("tick {}", simulation.get_tick()));
    ASSERT_NO_FATAL_FAILURE(check_grouped_step(simulation, random() % 2 == 0 ? 1 : 2500, random));
  }
  EXPECT_EQ(count_removals(simulation, 0), 60);
  EXPECT_EQ(simulation.get_output().tally.trapped_count, 20);
}

TEST(ExitCapacity, PartsWithoutAConnectionAreRefused) {
  const std::string text = make_two_door_train(
      "MULTIPOLYGON (((0 0, 20 0, 20 4, 0 4, 0 0)), ((16 12, 20 12, 20 20, 16 20, 16 12)))");
  EXPECT_THAT(
      [&] { compile_test_world(text); },
      testing::ThrowsMessage<InputError>(testing::HasSubstr("'train': an exit with a capacity must")));
}

}  // namespace
}  // namespace throng
