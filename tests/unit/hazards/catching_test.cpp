#include <gmock/gmock.h>

#include "hazard_runs.h"
#include "support/new_model_check.h"
#include "world/hazards.h"

namespace throng {
namespace {

TEST(HazardGrid, ACellHasTheEarliestTimeOfTheAreasThatOverlapIt) {
  const auto world = compile_test_world(make_two_streets(fmt::format(R"(
groups: [{{id: walker, positions: [[1, 1]]}}]
hazards:
  - id: flood
    arrival:
      - {{area: 'POLYGON ((0 0, 40 0, 40 40, 0 40, 0 0), (10 10, 10 30, 31 30, 31 10, 10 10))', time: 50.4}}
      - {{area: {}, time: 7}}
      - {{area: 'POLYGON ((100 0, 900 0, 100 10, 100 0))', time: 9}}
)",
                                                                     format_rectangle(36, 1, 36.1, 6))));
  const Hazards hazards(world->get_file());
  const auto find_delay = [&](int32_t x_mm, int32_t y_mm) {
    return hazards.find_delay(hazards.records[0], {x_mm, y_mm});
  };
  EXPECT_EQ(find_delay(0, 0), 500U);
  EXPECT_EQ(find_delay(-1, 0), kNoTick);
  EXPECT_EQ(find_delay(39'999, 39'999), 500U);
  EXPECT_EQ(find_delay(40'000, 20'000), kNoTick);
  EXPECT_EQ(find_delay(10'000, 10'000), kNoTick);
  EXPECT_EQ(find_delay(30'000, 20'000), 500U);
  EXPECT_EQ(find_delay(39'000, 9000), 70U);
  EXPECT_EQ(find_delay(119'000, 9000), 90U);
  EXPECT_EQ(hazards.records[0].grid.column_count, 25U);
  EXPECT_EQ(hazards.records[0].grid.last_delay, 500U);
}

TEST(Catching, RemovesPedestriansCarsAndThoseYetToAppear) {
  CrowdSimulation simulation(
      make_two_streets(fmt::format(R"({}
groups: [{{id: sleepers, area: {}, count: 30, start_delay: 500}}, {{id: others, positions: [[100, 49]]}}]
sources:
  - {{id: indoors, area: {}, count: 20, departure: 400}}
  - {{id: arrivals, area: {}, count: 10, start: 300}}
vehicles: [{{id: cars, count: 50, from: [-190, 5], start: 0, end: 500}}]
hazards: [{{id: flood, start: 4.5, catches: true, arrival: {{area: {}, time: 10}}}}]
)",
                                   kTwoRoads, format_rectangle(0, 20, 5, 40), format_rectangle(0, 10, 20, 20),
                                   format_rectangle(15, 25, 20, 30), format_rectangle(-200, 0, 25, 40))));
  simulation.advance_to_tick(150);
  EXPECT_EQ(sum_tally(simulation, TallyKind::kExposure), 0U);
  simulation.advance_tick();
  EXPECT_EQ(sum_tally(simulation, TallyKind::kCaughtAtSite), 110U);
  EXPECT_EQ(sum_tally(simulation, TallyKind::kCaughtAgents), 32U);
  EXPECT_EQ(sum_tally(simulation, TallyKind::kCaughtUnbornPersons), 78U);
  EXPECT_EQ(sum_tally(simulation, TallyKind::kExposure), 110U);
  EXPECT_EQ(simulation.get_output().tally.active_count, simulation.get_agent_count());
  simulation.advance_to_end();
  EXPECT_EQ(count_exit(simulation, 1), 1U);
  EXPECT_EQ(simulation.get_agent_count(), 0U);
  EXPECT_LT(simulation.get_tick(), 400U);
}

/// The closure makes all waiting cars appear parked, in the step that reaches their spawn point.
TEST(Catching, CarsThatAppearAtTheLastArrivalAreCaughtAndExposedOnce) {
  CrowdSimulation simulation(make_two_streets(fmt::format(R"({}
vehicles: [{{id: few, count: 30, from: [-190, 5]}}, {{id: many, count: 300, from: [-150, 5]}}]
hazards: [{{id: flood, start: 5, catches: true, blocks: true, arrival: {{area: {}}}}}]
)",
                                                          kTwoRoads, format_rectangle(-210, 0, 0, 10))));
  simulation.advance_to_end();
  EXPECT_EQ(sum_tally(simulation, TallyKind::kCaughtAtSite), 330U);
  EXPECT_EQ(sum_tally(simulation, TallyKind::kExposure), 330U);
}

TEST(Catching, SparesOtherLevelsAndCountsEachPersonOnce) {
  CrowdSimulation simulation(fmt::format(R"(
levels: [{{id: ground, walkable: {0}}}, {{id: roof, elevation: 4, walkable: {0}}}]
connectors: [{{id: stairs, from: {{level: ground, edge: [[20, 0], [20, 2]]}}, to: {{level: roof, edge: [[28, 0], [28, 2]]}}}}]
exits: [{{id: gate, level: ground, area: {1}}}]
groups:
  - {{id: below, level: ground, area: {2}, count: 7, start_delay: 99}}
  - {{id: above, level: roof, area: {2}, count: 5, start_delay: 99}}
hazards:
  - {{id: flood, levels: ground, catches: true, arrival: {{area: {0}}}}}
  - {{id: fire, levels: [ground], catches: true, arrival: {{area: {0}}}}}
  - {{id: smoke, arrival: {{area: {0}}}}}
)",
                                         format_rectangle(0, 0, 40, 10), format_rectangle(0, 0, 1, 10),
                                         format_rectangle(30, 4, 40, 10)));
  simulation.advance_to_tick(20);
  EXPECT_EQ(sum_tally(simulation, TallyKind::kCaughtAtSite), 7U);
  EXPECT_EQ(sum_tally(simulation, TallyKind::kExposure), 3 * 7 + 2 * 5U);
  while (simulation.get_agent_count() == 5) simulation.advance_tick();
  // The first is caught in the middle of the stairs, within a second.
  EXPECT_THAT(std::ranges::min(simulation.get_previous_entities(), {},
                               [](const Entity& agent) { return agent.position.z; })
                  .position.z,
              testing::AllOf(testing::Gt(1400), testing::Le(2000)));
}

TEST(Catching, PendingArrivalsKeepATrappedRunGoing) {
  CrowdSimulation simulation(make_two_streets(fmt::format(R"(
groups: [{{id: crowd, area: {0}, count: 3}}]
events: [{{time: 0, close: south}}, {{time: 0, close: north}}, {{time: 5, start: flood}}]
hazards: [{{id: flood, start: 900, catches: true, arrival: {{area: {0}, time: 60}}}}]
)",
                                                          format_rectangle(0, 0, 20, 20))));
  simulation.advance_to_end();
  EXPECT_EQ(simulation.get_tick(), 651U);
  EXPECT_EQ(sum_tally(simulation, TallyKind::kCaughtAgents), 3U);
  EXPECT_EQ(simulation.get_output().tally.trapped_count, 0U);
}

TEST(Catching, NoStepDependsOnALaterStart) {
  const auto world = compile_test_world(
      make_two_streets(fmt::format(R"({}
groups: [{{id: crowd, area: {}, count: 20}}]
vehicles: [{{id: cars, count: 8, from: [-30, 5], end: 16}}]
hazards:
  - {{id: flood, start: 11.3, blocks: true, arrival: {{area: {}}}}}
  - {{id: fire, start: 17, blocks: true, catches: true, arrival: {{area: {}}}}}
)",
                                   kTwoRoads, format_rectangle(20, 0, 50, 2), format_rectangle(60, 0, 70, 10),
                                   format_rectangle(30, 0, 50, 10))));
  check_steps_with_new_models(world, make_run_definition(*world), 200);
}

}  // namespace
}  // namespace throng
