#include "reference/reference_run.h"

#include <gtest/gtest.h>

#include "compiler/compiler.h"
#include "query/run_reader.h"
#include "storage/entity_codec.h"
#include "support/temporary_directory.h"

namespace throng {
namespace {

constexpr Tick kLastTick = 140;

/// Large enough for several tiles, with births, removals, and vehicles that cross the crowd.
Model make_model() {
  ThreadPool pool(1);
  const auto world = make_world(compile_world(parse_scenario(R"yaml(
levels: [{id: ground, walkable: "POLYGON ((0 0, 90 0, 90 60, 0 60, 0 0), (40 20, 50 22, 44 40, 40 20))"}]
exits: [{id: east, level: ground, area: "POLYGON ((88 0, 90 0, 90 60, 88 60, 88 0))"}]
groups: [{id: crowd, level: ground, area: "POLYGON ((1 1, 87 1, 87 45, 1 45, 1 1))", count: 2500}]
sources: [{id: train, level: ground, area: "POLYGON ((1 46, 20 46, 20 59, 1 59, 1 46))", count: 300, start: 1, end: 10}]
roads: [{id: street, level: ground, line: "LINESTRING (-20 52, 120 52)"}]
vehicles: [{id: cars, count: 5, from: [-20, 52], to: [120, 52], start: 0, end: 10}]
)yaml"),
                                              pool));
  RunDefinition definition = make_run_definition(*world);
  definition.last_tick = kLastTick;
  return {world, definition};
}

TEST(ReferenceSimulation, TilesEqualOneStepOverAllEntities) {
  const Model model = make_model();
  ThreadPool pool(3);
  ReferenceSimulation simulation(model, pool);
  ASSERT_GT(simulation.get_tiles().size(), 3);
  std::vector<Entity> expected = simulation.collect_entities();
  CongestionFeedback feedback(model);
  StepWorkspace workspace;
  StepOutput output;
  for (Tick tick = 0; tick < kLastTick; ++tick) {
    model.step_entities(tick, *feedback.load_table(tick), expected, {}, workspace, output);
    const Bytes expected_table = feedback.add_step(tick, output.congestion_sums);
    expected = output.next;
    remove_entities(expected, output.removed_indices);
    expected.insert(expected.end(), output.births.begin(), output.births.end());
    simulation.advance_tick();
    ASSERT_EQ(simulation.get_summary().state, summarize_entities(expected)) << "tick " << tick + 1;
    ASSERT_EQ(simulation.get_summary().tally, output.tally) << "tick " << tick + 1;
    ASSERT_EQ(simulation.get_summary().congestion_table, expected_table) << "tick " << tick + 1;
  }
}

TEST(ReferenceRun, StoredTicksBoxesAndDensitiesEqualTheSimulation) {
  const TemporaryDirectory directory;
  ThreadPool pool(3);
  std::vector<std::vector<Entity>> states;
  const Model model = make_model();
  write_reference_run(
      model, directory.get_path(), StoredDetail::kStates, pool,
      [&](const ReferenceSimulation& simulation) { states.push_back(simulation.collect_entities()); });
  const auto reader = open_run_directory(directory.get_path());
  ASSERT_EQ(reader->get_progress().committed_tick_count, kLastTick + 1);
  const DensityGrid grid = choose_density_grid(reader->get_catalog());
  const Box3 box{{20'000, 10'000, -1}, {60'000, 50'000, 1}};
  // Consecutive, repeated and earlier ticks take different paths through the decoder's cache.
  for (const Tick tick : {0, 1, 2, 2, 70, 127, 128, 129, 140, 30}) {
    EXPECT_EQ(reader->read_entities(tick, kEverywhere), states[tick]) << "tick " << tick;
    std::vector<Entity> expected = states[tick];
    std::erase_if(expected, [&](const Entity& entity) { return !box.contains(entity.position); });
    EXPECT_EQ(reader->read_entities(tick, box), expected) << "tick " << tick;
    if (grid.is_sampled(tick)) {
      EXPECT_EQ(reader->read_density(tick), count_density(grid, model.get_world().get_mesh(), states[tick]));
    }
  }
  EXPECT_THROW(reader->read_entities(kLastTick + 1, box), InputError);
}

TEST(ReferenceRun, NeverOverwritesARunAndExplainsMissingStates) {
  const TemporaryDirectory directory;
  const Model model = make_model();
  ThreadPool pool(1);
  const auto write_run = [&] {
    write_reference_run(model, directory.get_path(), StoredDetail::kDigests, pool,
                        [](const ReferenceSimulation&) {});
  };
  write_run();
  EXPECT_THROW(write_run(), InputError);
  const auto reader = open_run_directory(directory.get_path());
  EXPECT_TRUE(reader->get_progress().is_finished);
  EXPECT_THROW(reader->read_entities(1, kEverywhere), InputError);
}

}  // namespace
}  // namespace throng
