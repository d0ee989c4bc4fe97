// Pedestrians before a door whose start delay is not over (journal/bugs/F8-waiting-pedestrians-at-doors.md).

#include "random_sketch.h"

namespace throng {
namespace {

/// A room, and a corridor of 2.5 m with a door at x = 15.
std::string make_room_with_door(std::string_view flow_limit, const std::string& groups) {
  return fmt::format(
      "levels: [{{id: ground, walkable: 'POLYGON ((0 0, 12 0, 12 4, 20 4, 20 6.5, 12 6.5, 12 10, 0 10, 0 "
      "0))'}}]\n"
      "doors: [{{id: door, line: [[15, 4], [15, 6.5]], flow_limit: {}}}]\n"
      "exits: [{{id: exit, area: {}}}]\ngroups: [{}]\n",
      flow_limit, format_rectangle(19, 4, 20, 6.5), groups);
}

TEST(WaitingPedestrianTest, WaitingPedestriansDoNotBlockADoorWhoseLimitIsNotReached) {
  const auto count_ticks = [](std::string_view flow_limit) {
    const std::string groups = fmt::format(
        "{{id: crowd, area: {}, count: 300}}, {{id: waiting, area: {}, count: 10, start_delay: 500}}",
        format_rectangle(0, 0, 11, 10), format_rectangle(14, 4, 14.95, 6.5));
    Tick tick_count = 0;
    for (uint64_t seed = 0; seed < 4; ++seed) {
      CrowdSimulation simulation(make_room_with_door(flow_limit, groups), seed);
      while (!simulation.is_finished() && simulation.get_total().removal_count < 300)
        simulation.advance_tick();
      tick_count += simulation.get_tick();
    }
    return static_cast<double>(tick_count);
  };
  const double time_ratio = count_ticks("10") / count_ticks("null");
  EXPECT_LT(time_ratio, 1.3);
}

TEST(WaitingPedestrianTest, ADoorCountsWaitingPedestriansThatSwayOverItsLineOnce) {
  const std::string groups =
      fmt::format("{{id: guests, area: {}, count: 300, start_delay: {{uniform: [0, 300]}}}}",
                  format_rectangle(0, 0, 14.9, 10));
  uint32_t crossing_count = 0;
  for (uint64_t seed = 0; seed < 32 && crossing_count <= 303; ++seed) {
    CrowdSimulation simulation(make_room_with_door("null", groups), seed);
    simulation.advance_to_end();
    ASSERT_EQ(simulation.get_total().door_counts.get_entries().size(), 1);
    crossing_count = simulation.get_total().door_counts.get_entries().front().count;
  }
  // One that is pushed over 0.6 m beyond the line and back rightly counts three times.
  EXPECT_LE(crossing_count, 303);
}

TEST(WaitingPedestrianTest, PedestriansWhoArePushedThroughADoorObeyItsLimit) {
  constexpr double kFlowPerS = 2.5 * 0.4;
  const std::string groups =
      fmt::format("{{id: guests, area: {}, count: 300, start_delay: {{uniform: [0, 300]}}}}",
                  format_rectangle(8, 0, 14.9, 10));
  for (uint64_t seed = 0; seed < 4; ++seed) {
    CrowdSimulation simulation(make_room_with_door("0.4", groups), seed);
    std::vector<Tick> crossing_ticks;
    while (!simulation.is_finished()) {
      simulation.advance_tick();
      for (const SparseCounts::Entry& entry : simulation.get_output().tally.door_counts.get_entries())
        crossing_ticks.insert(crossing_ticks.end(), entry.count, simulation.get_tick());
    }
    EXPECT_EQ(simulation.get_agent_count(), 0) << "seed " << seed;
    EXPECT_LE(measure_burst(crossing_ticks, kFlowPerS), 8) << "seed " << seed;
  }
}

}  // namespace
}  // namespace throng
