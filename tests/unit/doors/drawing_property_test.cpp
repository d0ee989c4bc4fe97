#include <gmock/gmock.h>

#include "random_plans.h"
#include "support/crowd_invariants.h"

// Results must not depend on how exactly doors and exits are drawn.

namespace throng {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr uint32_t kAgentCount = RandomPlan::kAgentCount;
constexpr double kFlowLimit = 0.8;
const std::string kLimitField = fmt::format("flow_limit: {}", kFlowLimit);

uint32_t get_count(const SparseCounts& counts, uint32_t index) {
  const auto entries = counts.get_entries();
  const auto found = std::ranges::find(entries, index, &SparseCounts::Entry::index);
  return found == entries.end() ? 0 : found->count;
}

std::vector<Point3> list_positions(const CrowdSimulation& simulation) {
  std::vector<Point3> positions;
  for (const Entity& entity : simulation.get_entities()) positions.push_back(entity.position);
  return positions;
}

struct Outcome {
  /// The tick of each count, ascending.
  std::vector<Tick> removal_ticks;
  /// Of those who have passed the first and the last door.
  std::vector<Tick> door_ticks;

  /// The time until 90% have left, which the slowest walker does not decide.
  double get_time_s() const { return removal_ticks.at(kAgentCount * 9 / 10) / 10.0; }
};

Outcome run_scenario(const std::string& scenario, uint32_t door_count = 1) {
  CrowdSimulation simulation(scenario);
  Outcome outcome;
  while (!simulation.is_finished()) {
    simulation.advance_tick();
    outcome.removal_ticks.resize(simulation.get_total().removal_count, simulation.get_tick());
    const SparseCounts& counts = simulation.get_total().door_counts;
    outcome.door_ticks.resize(std::min(get_count(counts, 0), get_count(counts, door_count - 1)),
                              simulation.get_tick());
  }
  EXPECT_EQ(outcome.removal_ticks.size(), kAgentCount) << scenario;
  return outcome;
}

/// Checks that the flow is at least 85% of the limit, and that no interval has more than its share and the
/// few who hold a grant at its start.
void expect_flow_at_limit(std::span<const Tick> ticks, double width) {
  constexpr double kBurstCount = 4;
  ASSERT_EQ(ticks.size(), kAgentCount);
  const auto get_allowed_count = [&](size_t first, size_t last) {
    return kFlowLimit * width * (ticks[last] - ticks[first]) / kTicksPerSecond;
  };
  for (size_t first = 0; first < ticks.size(); ++first) {
    for (size_t last = first; last < ticks.size(); ++last)
      ASSERT_LE(last - first, get_allowed_count(first, last) + kBurstCount) << first << " to " << last;
  }
  EXPECT_THAT(45 / get_allowed_count(5, 50), AllOf(Ge(0.85), Le(1.05)));
}

/// Runs to the end, by which each agent must have left or be trapped. Returns the number of the trapped.
uint64_t run_until_settled(const std::string& scenario) {
  CrowdSimulation simulation(scenario);
  const StepInspector inspector(simulation);
  while (!simulation.is_finished()) {
    simulation.advance_tick();
    const std::string violation = inspector.find_violation();
    EXPECT_EQ(violation, "") << scenario;
    if (!violation.empty()) return 0;
  }
  EXPECT_EQ(simulation.get_output().tally.trapped_count, simulation.get_agent_count()) << scenario;
  return simulation.get_agent_count();
}

class RandomPlans : public testing::TestWithParam<int> {};

TEST_P(RandomPlans, DoorsThatOnlyCountChangeNoPosition) {
  RandomPlan plan(GetParam());
  if (GetParam() % 2 == 0) {
    plan.add_hall_exit();
  } else {
    plan.sketch.add_area("exits", "out", "floor", plan.draw_doorway_exit());
  }
  const bool has_limit = GetParam() % 3 == 0;
  if (has_limit) plan.sketch.add_door("limit", "floor", plan.draw_door_line(), kLimitField);
  CrowdSimulation plain(plan.format_scenario());
  plan.sketch.add_door("doorway", "floor", plan.draw_door_line());
  plan.sketch.add_door("room", "floor", {{plan.draw_real(-6, -1), -6.2}, {plan.draw_real(-6, -1), 5.9}});
  plan.sketch.add_door("free", "floor", {{plan.draw_real(-9, -2), -4}, {plan.draw_real(1, 9), 4}});
  SCOPED_TRACE(plan.format_scenario());
  CrowdSimulation counted(plan.format_scenario());
  while (!plain.is_finished()) {
    plain.advance_tick();
    counted.advance_tick();
    ASSERT_EQ(list_positions(counted), list_positions(plain)) << "tick " << plain.get_tick();
  }
  EXPECT_EQ(get_count(counted.get_total().door_counts, has_limit ? 1 : 0), kAgentCount);
}

TEST_P(RandomPlans, LimitedDoorsGiveTheTimeOfOneExactDoor) {
  RandomPlan exact(GetParam());
  exact.add_hall_exit();
  RandomPlan drawn = exact;
  exact.sketch.add_door("door", "floor", {{0, -exact.width / 2}, {0, exact.width / 2}}, kLimitField);
  drawn.sketch.add_door("door", "floor", drawn.draw_door_line(), kLimitField);
  const uint32_t door_count = GetParam() % 3 == 0 ? 2 : 1;
  if (door_count == 2) drawn.sketch.add_door("second", "floor", drawn.draw_door_line(), kLimitField);
  SCOPED_TRACE(drawn.format_scenario());
  const Outcome outcome = run_scenario(drawn.format_scenario(), door_count);
  expect_flow_at_limit(outcome.door_ticks, drawn.width);
  EXPECT_NEAR(outcome.get_time_s() / run_scenario(exact.format_scenario()).get_time_s(), 1, 0.1);
}

TEST_P(RandomPlans, LimitedDoorInAnExitCountsAndLimitsEverybody) {
  RandomPlan plan(GetParam());
  plan.sketch.add_area("exits", "out", "floor", plan.draw_doorway_exit());
  plan.sketch.add_door("door", "floor", plan.draw_door_line(), kLimitField);
  SCOPED_TRACE(plan.format_scenario());
  const Outcome outcome = run_scenario(plan.format_scenario());
  EXPECT_EQ(outcome.door_ticks.size(), kAgentCount);
  expect_flow_at_limit(outcome.removal_ticks, plan.width);
}

TEST_P(RandomPlans, LimitedExitHasTheWidthOfItsDoorway) {
  RandomPlan plan(GetParam());
  plan.sketch.add_area("exits", "out", "floor", plan.draw_doorway_exit(), kLimitField);
  SCOPED_TRACE(plan.format_scenario());
  expect_flow_at_limit(run_scenario(plan.format_scenario()).removal_ticks, plan.width);
}

TEST_P(RandomPlans, ExitInADoorwayGivesTheTimeOfAnExactOne) {
  RandomPlan exact(GetParam());
  RandomPlan drawn = exact;
  exact.sketch.add_area("exits", "out", "floor",
                        ScenarioSketch::make_box(0, -exact.width / 2, 1, exact.width / 2));
  drawn.sketch.add_area("exits", "out", "floor", drawn.draw_doorway_exit());
  SCOPED_TRACE(drawn.format_scenario());
  EXPECT_NEAR(
      run_scenario(drawn.format_scenario()).get_time_s() / run_scenario(exact.format_scenario()).get_time_s(),
      1, 0.1);
}

TEST_P(RandomPlans, ThinExitGivesTheTimeOfADeepOne) {
  RandomPlan deep(GetParam());
  RandomPlan thin = deep;
  deep.sketch.add_area("exits", "out", "floor", ScenarioSketch::make_box(3, -6, 4, 6));
  thin.sketch.add_area("exits", "out", "floor",
                       ScenarioSketch::make_box(3, -6, thin.draw_real(3.005, 3.1), 6));
  SCOPED_TRACE(thin.format_scenario());
  EXPECT_NEAR(
      run_scenario(thin.format_scenario()).get_time_s() / run_scenario(deep.format_scenario()).get_time_s(),
      1, 0.05);
}

TEST_P(RandomPlans, ClosedDoorSendsEverybodyThroughTheOtherDoorway) {
  RandomPlan plan(GetParam(), true);
  plan.add_hall_exit();
  if (GetParam() % 2 == 1) plan.sketch.add_area("exits", "out", "floor", plan.draw_doorway_exit());
  plan.sketch.add_door("door", "floor", plan.draw_door_line(), GetParam() % 3 == 0 ? kLimitField : "");
  plan.sketch.add_item("events", fmt::format("time: {:.1f}, close: door", plan.draw_real(0, 8)));
  EXPECT_EQ(run_until_settled(plan.format_scenario()), 0) << plan.format_scenario();
}

TEST_P(RandomPlans, ClosedDoorOfTheOnlyDoorwayTrapsEverybody) {
  RandomPlan plan(GetParam());
  plan.add_hall_exit();
  if (GetParam() % 2 == 1) plan.sketch.add_area("exits", "out", "floor", plan.draw_doorway_exit());
  plan.sketch.add_door("door", "floor", plan.draw_door_line());
  plan.sketch.add_item("events", "time: 0, close: door");
  EXPECT_EQ(run_until_settled(plan.format_scenario()), kAgentCount) << plan.format_scenario();
}

TEST_P(RandomPlans, EverybodyWalksRoundTheClosedPartOfALineAcrossTheHall) {
  RandomPlan plan(GetParam());
  plan.add_hall_exit();
  const ScenarioSketch::Point joint = {plan.draw_real(2, 8), plan.draw_real(0, 4)};
  plan.sketch.add_door("south", "floor", {{plan.draw_real(2, 8), -6 + plan.draw_error(0.2)}, joint});
  plan.sketch.add_door("north", "floor",
                       {{joint.x + plan.draw_error(0.1), joint.y + plan.draw_error(0.1)}, {joint.x, 6}});
  plan.sketch.add_item("events", fmt::format("time: {:.1f}, close: south", plan.draw_real(0, 15)));
  RandomPlan sealed = plan;
  EXPECT_EQ(run_until_settled(plan.format_scenario()), 0) << plan.format_scenario();
  sealed.sketch.add_item("events", "time: 0, close: north");
  sealed.sketch.add_item("events", "time: 0, close: south");
  EXPECT_EQ(run_until_settled(sealed.format_scenario()), kAgentCount) << sealed.format_scenario();
}

TEST_P(RandomPlans, ClosingArbitraryLinesLeavesNobodyStuck) {
  RandomPlan plan(GetParam(), true);
  plan.add_hall_exit();
  for (const std::string id : {"first", "second"}) {
    plan.sketch.add_door(
        id, "floor",
        {{plan.draw_real(-4, 10), plan.draw_real(-7, -1)}, {plan.draw_real(-4, 10), plan.draw_real(1, 7)}});
    plan.sketch.add_item("events", fmt::format("time: {:.1f}, close: {}", plan.draw_real(0, 15), id));
  }
  run_until_settled(plan.format_scenario());
}

TEST_P(RandomPlans, ClosingALineThroughTheCornerOfAnExitLeavesNobodyStuck) {
  RandomPlan plan(GetParam());
  plan.sketch.add_level(
      "aisle", 5, {{{0, 0}, {1.2, 0}, {1.2, 4.28}, {3, 4.28}, {3, 4.78}, {1.2, 4.78}, {1.2, 8}, {0, 8}}});
  plan.sketch.add_area("exits", "east", "floor", ScenarioSketch::make_box(9, -2, 10, 2));
  plan.sketch.add_area("exits", "out", "aisle", ScenarioSketch::make_box(0.47, 4, 1.47, 5));
  plan.sketch.add_individuals("visitor", "aisle", {{0.6, 1}});
  const double y = plan.draw_real(4.01, 4.1);
  plan.sketch.add_door("door", "aisle", {{0, y - 0.66}, {1.2, y + 1.04}}, kLimitField);
  plan.sketch.add_item("events", "time: 0, close: door");
  run_until_settled(plan.format_scenario());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomPlans, testing::Range(0, 12));

}  // namespace
}  // namespace throng
