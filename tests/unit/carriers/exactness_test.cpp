// Random scenarios with lifts and shuttles. THRONG_SEED_COUNT and THRONG_FIRST_SEED select the seeds.

#include <gmock/gmock.h>

#include "reference/reference_simulation.h"
#include "support/box_domain.h"
#include "support/carrier_scenarios.h"
#include "support/halo_round.h"
#include "support/seed_range.h"
#include "support/shard_cluster.h"
#include "unit/carriers/carrier_run.h"

namespace throng {
namespace {

TEST(CarrierProperties, EverybodyLeaves) {
  for (const uint32_t seed : list_test_seeds(4)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    CarrierRun run(make_random_carrier_scenario(seed, seed % 2 == 0), seed);
    run.run_to_end();
    EXPECT_EQ(run.get_agent_count(), 0);
    EXPECT_EQ(run.boarding_ticks.size(), run.alighting_ticks.size());
    // Without closures: the 33 who take the shuttle, and the 10 of the deck.
    EXPECT_GE(run.boarding_ticks.size(), seed % 2 == 0 ? 10 : 43);
  }
}

TEST(CarrierReach, HoldsInRoundsOfEveryLength) {
  for (const uint32_t seed : list_test_seeds(2)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    CrowdSimulation simulation(make_random_carrier_scenario(seed, seed % 2 == 0), seed);
    const HaloRoundResults results =
        run_halo_rounds(simulation, HaloRanges(simulation.get_model()), 10, 1000);
    EXPECT_THAT(results.differences, testing::IsEmpty());
    EXPECT_GT(results.compared_state_count, 0);
  }
}

/// A wide landing, and a crowd at the other door. The world has no lanes.
constexpr const char* kLiftScenario = R"yaml(
levels:
  - {id: ground, walkable: "POLYGON ((0 0, 20 0, 20 12, 0 12, 0 0))"}
  - {id: deck, elevation: 14, walkable: "POLYGON ((0 0, 20 0, 20 12, 0 12, 0 0))"}
connectors:
  - {id: lift, kind: lift, capacity: 5, dwell: 6, travel_time: 3,
     from: {level: deck, edge: [[6, 12], [14, 12]]}, to: {level: ground, edge: [[9, 12], [11, 12]]}}
exits: [{id: first, level: ground, area: "POLYGON ((0 0, 20 0, 20 1, 0 1, 0 0))"}]
profiles: [{id: adult, step_free: true}]
groups:
  - {id: above, level: deck, area: "POLYGON ((1 4, 19 4, 19 11, 1 11, 1 4))", count: 30}
  - {id: below, level: ground, area: "POLYGON ((7 9, 13 9, 13 12, 7 12, 7 9))", count: 30, start_delay: {uniform: [0, 60]}}
)yaml";

size_t count_lift_differences(const std::function<void(Reach&)>& reduce_reach) {
  CrowdSimulation simulation(kLiftScenario);
  HaloRanges ranges(simulation.get_model());
  reduce_reach(ranges.reach);
  return run_halo_rounds(simulation, ranges, 4, 600).differences.size();
}

TEST(CarrierReach, HoldsWithoutRoadsAndAShorterOneIsDetected) {
  EXPECT_EQ(count_lift_differences([](Reach&) {}), 0);
  EXPECT_GT(count_lift_differences([](Reach& reach) { reach.wide_range_mm = kInteractionRangeMm; }), 0);
  EXPECT_GT(count_lift_differences([](Reach& reach) { reach.wide_pedestrian_range_mm = 1000; }), 0);
}

void expect_shards_equal_reference(const std::string& scenario, const PlannerOptions& options,
                                   Tick last_tick) {
  ThreadPool pool(1);
  const std::shared_ptr<const World> world = compile_test_world(scenario);
  const Model model(world, make_run_definition(*world));
  ShardCluster cluster(model, pool, {options, make_planner_nodes(5), options.is_change_forced ? 0U : 7U});
  ReferenceSimulation reference(model, pool);
  size_t max_region_count = 0;
  for (cluster.start_run(); cluster.get_tick() < last_tick;
       cluster.advance_tick(), reference.advance_tick()) {
    ASSERT_EQ(cluster.sum_states(), reference.get_summary().state) << "tick " << cluster.get_tick();
    max_region_count = std::max(max_region_count, cluster.get_map()->get_regions().size());
  }
  EXPECT_GE(max_region_count, 5);
}

class CarrierShards : public testing::TestWithParam<std::tuple<Tick, bool>> {};

TEST_P(CarrierShards, EqualTheReference) {
  const auto [round_ticks, is_change_forced] = GetParam();
  for (const uint32_t first_seed : list_test_seeds(1)) {
    const uint32_t seed = first_seed + 1000 * round_ticks;
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const PlannerOptions options = {
        .split_threshold = 2 + seed % 7, .is_change_forced = is_change_forced, .round_ticks = round_ticks};
    expect_shards_equal_reference(kLiftScenario, options, 250);
    expect_shards_equal_reference(make_random_carrier_scenario(seed, seed % 2 == 0), options, 700);
  }
}

INSTANTIATE_TEST_SUITE_P(RoundTicksAndForcedChange, CarrierShards,
                         testing::Values(std::tuple(1, false), std::tuple(2, false), std::tuple(5, false),
                                         std::tuple(10, false), std::tuple(kDrawnRoundTicks, true)));

}  // namespace
}  // namespace throng
