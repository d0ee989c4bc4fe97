// A step depends neither on what its process computed before nor on later events.

#include <gtest/gtest.h>

#include "support/hall_scenarios.h"
#include "support/new_model_check.h"
#include "support/seed_range.h"

namespace throng {
namespace {

TEST(CacheHistory, NewModelsRepeatTheStepsOfHallsWithManyEvents) {
  for (const uint32_t seed : list_test_seeds(4)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const auto world = compile_test_world(PartitionedHall(seed, 60, 18).text);
    ASSERT_NO_FATAL_FAILURE(check_steps_with_new_models(world, make_run_definition(*world), 180));
  }
}

TEST(CacheHistory, NewModelsRepeatTheStepsOfBuildingsWithManyEvents) {
  const std::array ids = {"gate", "turnstile", "lower", "upper", "ramp", "belt", "east", "west", "roof"};
  for (const uint32_t seed : list_test_seeds(1)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const auto world = compile_test_world(make_random_building(seed));
    RunDefinition definition = make_run_definition(*world);
    for (Tick tick = 0; tick < 120; tick += 3) {
      const uint64_t bits = mix_bits(uint64_t{seed} << 32 | tick);
      (bits % 5 < 2 ? add_closure : add_opening)(definition, *world, ids[bits / 5 % ids.size()], tick);
    }
    ASSERT_NO_FATAL_FAILURE(check_steps_with_new_models(world, definition, 120));
  }
}

}  // namespace
}  // namespace throng
