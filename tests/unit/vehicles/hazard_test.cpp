#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "model/hazards/hazard_blocking.h"
#include "random_scenarios.h"
#include "support/random_hazards.h"
#include "support/seed_range.h"
#include "traffic_run.h"

namespace throng {
namespace {

/// Runs the scenario of `seed` with a random hazard, and counts the entries of vehicles into reached cells. A
/// vehicle that is past a stop line when the hazard arrives drives on, so only later entries count.
size_t count_hazard_entries(std::string (*make_scenario)(uint32_t), uint32_t seed) {
  constexpr Tick kClearingTicks = 300;
  const std::string yaml = add_random_hazard(make_scenario(seed), seed, 100, "blocks: true");
  TrafficRun run(yaml);
  run.enable_isolation_check(97);
  const HazardBlocking blocking(run.get_model().get_world(), run.get_model().get_definition());
  std::map<EntityId, Tick> last_dry_ticks;
  size_t entry_count = 0;
  run.run_to_end([&](const Entity& vehicle) {
    const Point2 position = {vehicle.position.x, vehicle.position.y};
    const Tick tick = run.get_tick();
    if (vehicle.is_parked()) return;
    if (!blocking.is_point_reached(0, position, tick)) {
      last_dry_ticks[vehicle.id] = tick;
    } else if (tick > kClearingTicks && last_dry_ticks[vehicle.id] + 1 == tick) {
      entry_count += blocking.is_point_reached(0, position, tick - kClearingTicks) ? 1 : 0;
    }
  });
  EXPECT_EQ(run.get_tally().active_count, 0U) << "seed " << seed << "\n" << yaml << run.describe_entities();
  return entry_count;
}

void expect_vehicles_avoid_hazard(std::string (*make_scenario)(uint32_t), uint32_t default_seed_count) {
  for (const uint32_t seed : list_test_seeds(default_seed_count))
    EXPECT_EQ(count_hazard_entries(make_scenario, seed), 0U) << "seed " << seed;
}

TEST(VehicleHazards, InGridsEverybodyLeavesOrIsTrapped) {
  expect_vehicles_avoid_hazard(make_grid_scenario, 4);
}

TEST(VehicleHazards, OnTangledRoadsEverybodyLeavesOrIsTrapped) {
  expect_vehicles_avoid_hazard(make_tangle_scenario, 4);
}

/// In this seed, a vehicle waits beside a lane that is reached.
TEST(VehicleHazards, NoLaneChangeEntersAReachedCell) {
  EXPECT_EQ(count_hazard_entries(make_tangle_scenario, 10), 0U);
}

/// In this seed, a vehicle waits for 54 s with its front past the stop line of a junction.
TEST(KnownIssueTest, AVehicleThatWaitsInAJunctionEntersNoReachedCell) {
  const size_t entry_count = count_hazard_entries(make_grid_scenario, 90);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(entry_count, 0U), "entry_count");
}

}  // namespace
}  // namespace throng
