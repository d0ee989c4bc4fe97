// Vehicles read only in the step from a multiple of 10 ticks, within their declared range, so a box with
// traffic can be stepped for a whole second from one halo.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "random_scenarios.h"
#include "rotated_scenarios.h"
#include "support/halo_round.h"
#include "support/seed_range.h"

namespace throng {
namespace {

using ScenarioMaker = std::string (*)(uint32_t);

void expect_traffic_rounds_equal_reference(ScenarioMaker make_scenario, uint32_t default_seed_count) {
  for (const uint32_t seed : list_test_seeds(default_seed_count)) {
    CrowdSimulation simulation(make_scenario(seed), seed);
    const HaloRoundResults results =
        run_halo_rounds(simulation, HaloRanges(simulation.get_model()), 60, 1500);
    EXPECT_THAT(results.differences, testing::IsEmpty()) << "seed " << seed;
    EXPECT_GT(results.compared_state_count, 0) << "seed " << seed;
  }
}

TEST(TrafficReach, HoldsAtControlledJunctions) {
  expect_traffic_rounds_equal_reference(make_controlled_junction_scenario, 6);
}

TEST(TrafficReach, HoldsOnTangledRoadsWithClosures) {
  expect_traffic_rounds_equal_reference(make_tangle_scenario, 6);
}

TEST(TrafficReach, HoldsOnJammedLoopsOfLongStreets) {
  expect_traffic_rounds_equal_reference(make_jammed_loop_scenario, 4);
}

TEST(TrafficReach, HoldsAtCrosswalks) {
  expect_traffic_rounds_equal_reference(make_crossing_scenario, 2);
}

TEST(TrafficReach, HoldsInCrowdedSquares) {
  expect_traffic_rounds_equal_reference(make_square_scenario, 2);
}

TEST(TrafficReach, HoldsInNarrowSections) {
  expect_traffic_rounds_equal_reference(make_strip_scenario, 8);
}

TEST(TrafficReach, HoldsAtTheCrossingsOfNarrowSections) {
  expect_traffic_rounds_equal_reference(make_narrow_crossing_scenario, 4);
}

/// The number of differences in a crowded square after `reduce_range(ranges)`.
template <typename Function>
size_t count_traffic_control_differences(Function reduce_range) {
  CrowdSimulation simulation(make_square_scenario(1), 1);
  HaloRanges ranges(simulation.get_model());
  reduce_range(ranges);
  return run_halo_rounds(simulation, ranges, 10, 400).differences.size();
}

TEST(TrafficReachControl, AShorterRangeAmongVehiclesIsDetected) {
  EXPECT_GT(
      count_traffic_control_differences([](HaloRanges& ranges) { ranges.reach.wide_range_mm = 15'000; }), 0);
}

TEST(TrafficReachControl, AShorterRangeToPedestriansIsDetected) {
  EXPECT_GT(count_traffic_control_differences(
                [](HaloRanges& ranges) { ranges.reach.wide_pedestrian_range_mm = 15'000; }),
            0);
}

TEST(TrafficReachControl, AShorterRangeOfClaimsIsDetected) {
  EXPECT_GT(count_traffic_control_differences(
                [](HaloRanges& ranges) { ranges.claim_range_mm = kInteractionRangeMm; }),
            0);
}

}  // namespace
}  // namespace throng
