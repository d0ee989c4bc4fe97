#include "partition/round_planner.h"

#include <gtest/gtest.h>

#include <cmath>

#include "partition/range_sizes.h"
#include "support/box_domain.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// A cluster of two-core nodes whose equal ranges share a uniform crowd, and follow the planner at once.
class RoundPlannerTest : public testing::Test {
 protected:
  struct Workload {
    double agent_count = 0;
    /// Ghosts per tick at a round of one tick, over the square root of a node's agents.
    double border_factor = 0;
    std::chrono::microseconds round_trip_time = 2500us;
    uint32_t node_count = 64;
    /// Replaces the exchange's latency by a wait per tick that no round shortens.
    std::optional<std::chrono::microseconds> constant_wait;
  };

  static constexpr double kAgentCost = 250;

  /// Returns the number of changes.
  int run_revisions(const Workload& workload, int revision_count = 5) {
    const NodeTable nodes(make_planner_nodes(workload.node_count, 1, 2));
    int change_count = 0;
    for (int revision = 0; revision < revision_count; ++revision) {
      tick_ += 100'000;
      const uint32_t owner_count = std::min(planner_.get_max_owner_count(), workload.node_count);
      const MapIntervals intervals = planner_.get_intervals();
      const double entity_count = workload.agent_count / owner_count;
      const double ghost_count = owner_count > 1 ? workload.border_factor * std::sqrt(entity_count) : 0;
      const double halo_count = ghost_count * (intervals.round_ticks - 1) / 2;
      halo_ratio_ = halo_count / entity_count;
      const double cost = kAgentCost * (entity_count + halo_count);
      const double busy_us = cost / 2000 + 150;
      for (NodeId node{}; node < owner_count; ++node) {
        planner_.add_report({.node = node,
                             .tick = tick_,
                             .completed_cost = static_cast<uint64_t>(cost * intervals.report_ticks),
                             .busy_time_us = static_cast<uint64_t>(busy_us * intervals.report_ticks),
                             .regions = {{.cost = static_cast<uint64_t>(cost)}},
                             .entity_count = static_cast<uint64_t>(entity_count),
                             .interval_ticks = intervals.report_ticks,
                             .halo_cost = static_cast<uint64_t>(kAgentCost * halo_count),
                             .round_ticks = intervals.round_ticks,
                             .received_ghost_count = static_cast<uint64_t>(ghost_count),
                             .halo_pedestrian_count = static_cast<uint64_t>(halo_count)});
      }
      tick_duration_ = std::chrono::microseconds(std::llround(1.3 * busy_us)) +
                       workload.constant_wait.value_or((owner_count > 1 ? 3 : 0) * workload.round_trip_time /
                                                       intervals.round_ticks);
      change_count += planner_.update_choices(nodes, tick_, 50, {workload.round_trip_time, tick_duration_});
    }
    return change_count;
  }

  Tick get_round_ticks() const { return planner_.get_intervals().round_ticks; }

  RoundPlanner planner_{{}};
  Tick tick_ = 0;
  double halo_ratio_ = 0;
  std::chrono::microseconds tick_duration_{};
};

TEST_F(RoundPlannerTest, AThinCrowdGetsTheLongestRoundAndAllNodes) {
  const Workload workload = {.agent_count = 640'000, .border_factor = 1};
  run_revisions(workload);
  EXPECT_EQ(get_round_ticks(), 10);
  EXPECT_GT(planner_.get_useful_node_count(), workload.node_count);
  EXPECT_EQ(run_revisions(workload), 0);
}

TEST_F(RoundPlannerTest, ADenseCrowdGetsAShorterRoundWithinTheBoundOnHaloSteps) {
  const Workload workload = {.agent_count = 640'000, .border_factor = 27};
  run_revisions(workload);
  EXPECT_EQ(get_round_ticks(), 5);
  EXPECT_LT(halo_ratio_, 1);
  EXPECT_EQ(run_revisions(workload), 0);
}

TEST_F(RoundPlannerTest, LargeRangesOnAFastNetworkExchangeInEveryTick) {
  EXPECT_EQ(run_revisions({.agent_count = 5e6, .border_factor = 22, .round_trip_time = 100us}), 0);
  EXPECT_EQ(get_round_ticks(), 1);
  EXPECT_EQ(planner_.get_intervals().report_ticks, kMinReportIntervalTicks);
}

TEST_F(RoundPlannerTest, ALongRoundThatIsMeasuredToGainNothingIsGivenUp) {
  const Workload workload = {.agent_count = 5e6, .border_factor = 22, .constant_wait = 20ms};
  EXPECT_GT(run_revisions(workload, 8), 0);
  EXPECT_LE(get_round_ticks(), 2);
  EXPECT_EQ(run_revisions(workload), 0);
}

TEST_F(RoundPlannerTest, TheOwnersFollowThePopulationDownToOneAndBack) {
  run_revisions({.agent_count = 40'000, .border_factor = 1});
  EXPECT_GT(planner_.get_max_owner_count(), 8);
  EXPECT_LT(planner_.get_max_owner_count(), 32);
  run_revisions({.agent_count = 1000, .border_factor = 1});
  EXPECT_EQ(planner_.get_max_owner_count(), 1);
  EXPECT_EQ(planner_.get_useful_node_count(), 1);
  EXPECT_GE(planner_.get_intervals().report_ticks * tick_duration_, 50ms);
  run_revisions({.agent_count = 640'000, .border_factor = 1});
  EXPECT_GE(planner_.get_max_owner_count(), 64);
  EXPECT_EQ(get_round_ticks(), 10);
}

TEST_F(RoundPlannerTest, AGivenRoundAndAFinePartitionStay) {
  planner_ = RoundPlanner({.round_ticks = 2, .is_partition_fine = true});
  EXPECT_EQ(run_revisions({.agent_count = 6400, .border_factor = 1}), 0);
  EXPECT_EQ(get_round_ticks(), 2);
  EXPECT_GE(planner_.get_max_owner_count(), 64);
}

TEST(RangeSizes, LimitedOwnersAreFastNodesThatAlreadyHaveRegions) {
  PlacementProblem problem = {.costs = {1, 1, 1, 1},
                              .owners = {1, 1, 2, 3},
                              .speeds = {1, 0.1, 1, 1},
                              .hosts = {0, 1, 2, 3},
                              .zones = {0, 0, 0, 0},
                              .min_range_costs = {0, 0, 0, 0},
                              .max_owner_count = 2};
  EXPECT_EQ(place_sized_ranges(problem), (std::vector<uint32_t>{2, 2, 3, 3}));
  problem.max_owner_count = 1;
  EXPECT_EQ(place_sized_ranges(problem), (std::vector<uint32_t>{3, 3, 3, 3}));
}

}  // namespace
}  // namespace throng
