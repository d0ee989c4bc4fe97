// Every seeded scenario finishes, under the checks of TrafficRun. THRONG_SEED_COUNT sets the number of seeds
// of each test, and THRONG_FIRST_SEED the first.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>

#include "base/thread_pool.h"
#include "random_scenarios.h"
#include "rotated_scenarios.h"
#include "support/seed_range.h"
#include "traffic_run.h"

namespace throng {
namespace {

void run_seeds(std::string (*make_scenario)(uint32_t), uint32_t default_seed_count,
               Tick isolation_period_ticks) {
  const auto seeds = list_test_seeds(default_seed_count);
  const uint32_t first_seed = seeds.front();
  std::vector<Tick> end_ticks(seeds.size());
  std::atomic<size_t> deadlock_count = 0;
  ThreadPool pool(std::min<size_t>(get_core_count(), 4));
  pool.run_loop(end_ticks.size(), [&](size_t index, size_t) {
    const std::string yaml = make_scenario(first_seed + index);
    try {
      TrafficRun run(yaml);
      run.enable_isolation_check(isolation_period_ticks);
      run.run_to_end();
      end_ticks[index] = run.get_tick();
      if (run.has_passed_through_vehicle()) {
        fmt::print("seed {} needs the last resort against deadlocks\n", first_seed + index);
        ++deadlock_count;
      }
      EXPECT_EQ(run.count_unfinished(), 0) << "at tick " << run.get_tick() << " of\n"
                                           << yaml << run.describe_entities();
    } catch (const std::exception& error) {
      ADD_FAILURE() << error.what() << " in\n" << yaml;
    }
  });
  EXPECT_LE(deadlock_count, end_ticks.size() / 500);
  const size_t slowest_seed = first_seed + (std::ranges::max_element(end_ticks) - end_ticks.begin());
  std::ranges::sort(end_ticks);
  fmt::print("{} seeds; last tick: median {}, 99th percentile {}, maximum {} (seed {})\n", end_ticks.size(),
             end_ticks[end_ticks.size() / 2], end_ticks[end_ticks.size() * 99 / 100], end_ticks.back(),
             slowest_seed);
}

TEST(VehicleProperties, SaturatedJunctionsEmpty) {
  run_seeds(make_junction_scenario, 40, 7);
}

TEST(VehicleProperties, OverloadedGridsEmpty) {
  run_seeds(make_grid_scenario, 16, 41);
}

TEST(VehicleProperties, OverloadedRingsEmpty) {
  run_seeds(make_ring_scenario, 16, 41);
}

TEST(VehicleProperties, JammedLoopsOfLongStreetsEmpty) {
  run_seeds(make_jammed_loop_scenario, 8, 397);
}

TEST(VehicleProperties, RotatedJunctionsOfEveryControlEmpty) {
  run_seeds(make_controlled_junction_scenario, 30, 97);
}

TEST(VehicleProperties, RotatedOverloadedDistrictsEmpty) {
  run_seeds(make_district_scenario, 8, 397);
}

TEST(VehicleProperties, RotatedSingleTracksEmpty) {
  run_seeds(make_single_track_scenario, 16, 97);
}

TEST(VehicleProperties, CutsAndOpenDoorsChangeNoTrajectory) {
  const auto list_positions = [](const TrafficRun& run) {
    std::vector<std::tuple<EntityId, int32_t, int32_t>> positions;
    for (const Entity& vehicle : run.list_vehicles())
      positions.emplace_back(vehicle.id, vehicle.position.x, vehicle.position.y);
    return positions;
  };
  for (const uint32_t seed : list_test_seeds(4)) {
    TrafficRun whole(make_divided_scenario(seed, RoadDivision::kWhole));
    TrafficRun cut(make_divided_scenario(seed, RoadDivision::kCut));
    TrafficRun gated(make_divided_scenario(seed, RoadDivision::kOpenDoors));
    while (!whole.get_model().is_finished(whole.get_tick(), whole.get_tally())) {
      for (TrafficRun* run : {&whole, &cut, &gated}) run->advance_to(run->get_tick() + 7);
      ASSERT_EQ(list_positions(cut), list_positions(whole))
          << "seed " << seed << ", tick " << whole.get_tick();
      ASSERT_EQ(list_positions(gated), list_positions(whole))
          << "seed " << seed << ", tick " << whole.get_tick();
    }
    EXPECT_EQ(whole.count_unfinished(), 0) << "seed " << seed;
  }
}

TEST(VehicleProperties, TangledRoadsWithClosuresEmpty) {
  run_seeds(make_tangle_scenario, 40, 7);
}

TEST(VehicleProperties, ATurningVehicleTouchesNoneInTheBendOfALane) {
  for (const uint32_t seed : {1083, 1117, 1168, 1357}) {
    TrafficRun run(make_tangle_scenario(seed));
    EXPECT_NO_THROW(run.run_to_end()) << "seed " << seed;
  }
}

TEST(KnownIssueTest, AVehicleInASharpBendTouchesNoneOnAnotherRoad) {
  TrafficRun run(make_tangle_scenario(3132));
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(run.run_to_end()), "overlap");
}

TEST(VehicleProperties, ShortRoadsWithClosingExitsEmpty) {
  run_seeds(make_short_road_scenario, 20, 41);
}

TEST(VehicleProperties, CrossingsInContinuousCrowdsEmpty) {
  run_seeds(make_crossing_scenario, 16, 41);
}

TEST(VehicleProperties, NarrowStripsAlongLanesEmpty) {
  run_seeds(make_strip_scenario, 40, 41);
}

TEST(VehicleProperties, NarrowStripsWithAGateAcrossTheRoadEmpty) {
  run_seeds(make_gated_strip_scenario, 20, 41);
}

TEST(VehicleProperties, NarrowStreetsWithCrossingsEmpty) {
  run_seeds(make_narrow_crossing_scenario, 12, 41);
}

TEST(VehicleProperties, BlocksWithAnAlternatingGateEmpty) {
  run_seeds([](uint32_t seed) { return make_gate_scenario(seed, GateUse::kAlternating); }, 30, 7);
}

TEST(VehicleProperties, CrowdedSquaresEmpty) {
  run_seeds(make_square_scenario, 8, 41);
}

}  // namespace
}  // namespace throng
