#include "partition/round_planner.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "partition/placement.h"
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
    /// Of the current map's estimated step time, after a node's speed has fallen.
    double slowdown_ratio = 1;
    /// Of the busy time, if the nodes share a machine.
    double shared_cpu_fraction = 0;
  };

  static constexpr double kAgentCost = 250;
  static constexpr double kImbalance = 1.3;

  static WorkEstimate estimate_work(const Workload& workload, Tick round_ticks, uint32_t max_owner_count) {
    const double foreign_factor = workload.border_factor * std::max(1.0, (round_ticks - 1) / 2.0);
    const double bound_count = workload.agent_count * std::pow(kPlannedForeignRatio / foreign_factor, 2);
    const auto owner_count = static_cast<uint32_t>(
        std::clamp<double>(bound_count, 1, std::min(max_owner_count, workload.node_count)));
    const double entity_count = workload.agent_count / owner_count;
    const double ghost_count = owner_count > 1 ? workload.border_factor * std::sqrt(entity_count) : 0;
    const double halo_count = ghost_count * (round_ticks - 1) / 2;
    const double step_time = kImbalance * kAgentCost * (entity_count + halo_count) / 2;
    return {.step_time = step_time,
            .balanced_step_time = step_time,
            .min_step_time = kImbalance * kAgentCost * workload.agent_count / workload.node_count / 2,
            .own_cost = kAgentCost * workload.agent_count,
            .owner_count = owner_count,
            .foreign_ratio = std::max(ghost_count, halo_count) / entity_count,
            .max_owner_count = bound_count};
  }

  static WorkEstimator make_estimator(const Workload& workload) {
    return
        [workload](Tick round_ticks, uint32_t count) { return estimate_work(workload, round_ticks, count); };
  }

  /// Returns the number of changes.
  int run_revisions(const Workload& workload, int revision_count = 10) {
    const NodeTable nodes(make_planner_nodes(workload.node_count, 1, 2));
    int change_count = 0;
    for (int revision = 0; revision < revision_count; ++revision) {
      tick_ += 100'000;
      const MapIntervals intervals = planner_.get_intervals();
      WorkEstimate work = estimate_work(workload, intervals.round_ticks, planner_.get_max_owner_count());
      halo_ratio_ = work.foreign_ratio;
      const double cost = 2 * work.step_time / kImbalance;
      const double busy_us = cost / 2000 + 150;
      for (NodeId node{}; node < work.owner_count; ++node) {
        planner_.add_report({.node = node,
                             .tick = tick_,
                             .completed_cost = static_cast<uint64_t>(cost * intervals.report_ticks),
                             .busy_time_us = static_cast<uint64_t>(busy_us * intervals.report_ticks),
                             .interval_ticks = intervals.report_ticks,
                             .round_ticks = intervals.round_ticks,
                             .shared_cpu_time_us = static_cast<uint64_t>(workload.shared_cpu_fraction *
                                                                         busy_us * intervals.report_ticks)});
      }
      tick_duration_ = std::chrono::microseconds(std::llround(kImbalance * busy_us)) +
                       workload.constant_wait.value_or((work.owner_count > 1 ? 3 : 0) *
                                                       workload.round_trip_time / intervals.round_ticks);
      work.step_time *= workload.slowdown_ratio;
      change_count += planner_.update_choices(nodes, tick_, 50, {workload.round_trip_time, tick_duration_},
                                              work, make_estimator(workload));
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
  EXPECT_GT(run_revisions(workload), 0);
  EXPECT_LE(get_round_ticks(), 2);
  EXPECT_EQ(run_revisions(workload), 0);
}

TEST_F(RoundPlannerTest, NodesThatCompeteForCoresGetTheRoundWithTheLeastWork) {
  Workload workload = {
      .agent_count = 5e6, .border_factor = 22, .round_trip_time = 15ms, .shared_cpu_fraction = 0.95};
  run_revisions(workload);
  EXPECT_GE(get_round_ticks(), 5);
  workload.shared_cpu_fraction = 0.5;
  run_revisions(workload, 40);
  EXPECT_LE(get_round_ticks(), 2);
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

TEST_F(RoundPlannerTest, OneVerySlowNodeDoesNotMoveAllRegionsToASingleOwner) {
  run_revisions({.agent_count = 2e7, .border_factor = 22, .node_count = 400, .slowdown_ratio = 10'000}, 1);
  EXPECT_GE(planner_.get_max_owner_count(), 400);
}

TEST_F(RoundPlannerTest, AGivenRoundAndAFinePartitionStay) {
  planner_ = RoundPlanner({.round_ticks = 2, .is_partition_fine = true});
  EXPECT_EQ(run_revisions({.agent_count = 6400, .border_factor = 1}), 0);
  EXPECT_EQ(get_round_ticks(), 2);
  EXPECT_GE(planner_.get_max_owner_count(), 64);
}

TEST_F(RoundPlannerTest, TheFirstRoundFollowsFromTheRoundTripTime) {
  const NodeTable nodes(make_planner_nodes(64, 1, 2));
  const Workload workload = {.agent_count = 640'000, .border_factor = 27};
  planner_.choose_first_round(nodes, {50us}, make_estimator(workload));
  EXPECT_EQ(get_round_ticks(), 1);
  planner_.choose_first_round(nodes, {workload.round_trip_time}, make_estimator(workload));
  EXPECT_EQ(get_round_ticks(), 5);
  EXPECT_EQ(run_revisions(workload), 0);
}

TEST_F(RoundPlannerTest, WaitsThatVaryFromSecondToSecondChangeTheRoundRarely) {
  Workload workload = {.agent_count = 5e6, .border_factor = 22};
  std::mt19937 random(1);
  int change_count = 0;
  for (int revision = 0; revision < 200; ++revision) {
    workload.constant_wait = 1ms * (2 + random() % 16) * 5 / (4 + get_round_ticks());
    change_count += run_revisions(workload, 1);
  }
  EXPECT_LE(change_count, 8);
}

}  // namespace
}  // namespace throng
