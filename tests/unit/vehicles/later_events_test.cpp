#include <gtest/gtest.h>

#include "random_scenarios.h"
#include "support/new_model_check.h"
#include "support/seed_range.h"
#include "traffic_run.h"

namespace throng {
namespace {

TEST(LaterEvents, AnOpeningContinuesARunThatEndedWithOnlyATrappedSpawnPoint) {
  const auto world =
      compile_test_world(kRemoteLevel +
                         "roads: [{id: street, line: [[0, 0], [200, 0]]}]\n"
                         "vehicles: [{id: cars, count: 20, from: [0, 0], to: [200, 0], end: 20}]\n"
                         "events: [{time: 5, close: street}]\n");
  CrowdSimulation parent(world, 1);
  parent.advance_to_end();
  ASSERT_EQ(parent.get_entities().size(), 1);
  RunDefinition definition = parent.get_model().get_definition();
  add_opening(definition, *world, "street", 600);
  EXPECT_FALSE(Model(world, definition).is_finished(parent.get_tick(), parent.get_output().tally));
  check_steps_with_new_models(world, definition, 620);
}

TEST(LaterEvents, NewModelsRepeatTheStepsOfRoadsWithManyEvents) {
  for (const uint32_t seed : list_test_seeds(4)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const auto world =
        compile_test_world(seed % 2 == 0 ? make_grid_scenario(seed) : make_tangle_scenario(seed));
    RunDefinition definition = make_run_definition(*world);
    for (Tick tick = 0; tick < 400; tick += 7) {
      const uint64_t bits = mix_bits(uint64_t{seed} << 32 | tick);
      (bits % 2 == 0 ? add_closure : add_opening)(
          definition, *world, fmt::format("road{}", bits / 2 % world->get_closables().road_count), tick);
    }
    ASSERT_NO_FATAL_FAILURE(check_steps_with_new_models(world, definition, 400));
  }
}

TEST(LaterEvents, NewModelsRepeatTheStepsOfARoadWithAnAlternatingGate) {
  for (const uint32_t seed : list_test_seeds(3)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const auto world = compile_test_world(make_gate_scenario(seed, GateUse::kOpen));
    RunDefinition definition = make_run_definition(*world);
    for (Tick tick = 100; tick < 400; tick += 75) {
      add_closure(definition, *world, "gate", tick);
      add_opening(definition, *world, "gate", tick + 40);
    }
    ASSERT_NO_FATAL_FAILURE(check_steps_with_new_models(world, definition, 400));
  }
}

}  // namespace
}  // namespace throng
