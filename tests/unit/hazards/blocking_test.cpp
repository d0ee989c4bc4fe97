#include <gmock/gmock.h>

#include "hazard_runs.h"
#include "model/hazards/hazard_blocking.h"
#include "support/crowd_invariants.h"
#include "support/random_hazards.h"
#include "support/seed_range.h"

namespace throng {
namespace {

/// A strip across the southern street. It leaves 0.1 m beside the wall, which nobody passes.
std::string format_creek(double seconds) {
  return fmt::format("{{area: {}, time: {}}}", format_rectangle(60, -5, 65, 10), seconds);
}

TEST(Blocking, ACrowdTurnsRoundBeforeACreek) {
  CrowdSimulation simulation(make_two_streets(fmt::format(R"(
groups: [{{id: crowd, area: {}, count: 150}}]
hazards: [{{id: flood, blocks: true, catches: true, arrival: {}}}]
)",
                                                          format_rectangle(30, 0, 50, 10), format_creek(4))));
  EXPECT_EQ(run_inspected(simulation), "");
  EXPECT_EQ(count_exit(simulation, 1), 150U);
}

TEST(Blocking, WalkersPassAPuddle) {
  CrowdSimulation simulation(make_two_streets(fmt::format(R"(
groups: [{{id: crowd, area: {}, count: 150}}]
hazards: [{{id: flood, blocks: true, catches: true, cell_size: 1, arrival: {{area: [[60, 0], [80, 0], [70, 7], [60, 0]]}}}}]
)",
                                                          format_rectangle(30, 0, 50, 10))));
  EXPECT_EQ(run_inspected(simulation), "");
  EXPECT_EQ(count_exit(simulation, 0), 150U);
  EXPECT_LT(simulation.get_tick(), 1700U);
}

TEST(Blocking, WhoeverStandsOnTheOutlineLeaves) {
  CrowdSimulation simulation(make_two_streets(fmt::format(R"(
groups: [{{id: at-creek, positions: [[65, 2], [65, 5]], start_delay: 5}}, {{id: at-pond, positions: [[5, 25]], start_delay: 5}}]
hazards: [{{id: flood, blocks: true, catches: true, arrival: [{}, {{area: {}}}]}}]
)",
                                                          format_creek(0), format_rectangle(0, 20, 10, 25))));
  EXPECT_EQ(run_inspected(simulation), "");
  EXPECT_EQ(sum_tally(simulation, TallyKind::kCaughtAgents), 0U);
}

/// The first arrival, which concerns nobody, delays the next change of the routes to 61 s.
TEST(Blocking, AgentsStopBeforeTheirRoutesChange) {
  CrowdSimulation simulation(make_two_streets(fmt::format(R"({}
groups: [{{id: crowd, area: {}, count: 20}}]
vehicles: [{{id: cars, count: 4, from: [-190, 5], end: 10}}]
hazards: [{{id: flood, blocks: true, catches: true, arrival: [{{area: {}, time: 1}}, {}]}}]
)",
                                                          kTwoRoads, format_rectangle(40, 0, 50, 1),
                                                          format_rectangle(0, 45, 5, 50), format_creek(3))));
  simulation.advance_to_tick(610);
  for (const EntityKind kind : {EntityKind::kPedestrian, EntityKind::kVehicle}) {
    int32_t max_x_mm = 0;
    for (const Entity& agent : simulation.get_entities())
      max_x_mm = std::max(max_x_mm, agent.get_kind() == kind ? agent.position.x : 0);
    EXPECT_THAT(max_x_mm, testing::AllOf(testing::Gt(56'000), testing::Lt(60'000)));
  }
  simulation.advance_to_end();
  EXPECT_EQ(count_exit(simulation, 1), 24U);
}

TEST(Blocking, ThoseInReachedCellsOrCutOffAreTrapped) {
  CrowdSimulation simulation(make_two_streets(fmt::format(R"({}
groups: [{{id: overtaken, positions: [[50, 1], [50, 49]]}}, {{id: cut-off, positions: [[1, 25]]}}]
vehicles: [{{id: overtaken-car, count: 1, from: [40, 5]}}, {{id: cut-off-cars, count: 2, from: [-190, 5]}}]
hazards: [{{id: flood, blocks: true, arrival: {{area: {}, time: 2}}}}]
)",
                                                          kTwoRoads, format_rectangle(30, 0, 100, 50))));
  simulation.advance_to_end();
  EXPECT_EQ(simulation.get_output().tally.trapped_count, 6U);
  EXPECT_LT(simulation.get_tick(), 200U);
}

TEST(Blocking, RoutesChangeAtMostOnceAMinute) {
  std::vector<std::string> arrivals;
  for (int index = 0; index < 20; ++index) {
    arrivals.push_back(fmt::format("{{area: {}, time: {}}}",
                                   format_rectangle(20 + 5 * index, 0, 25 + 5 * index, 10),
                                   index < 19 ? 7 * index : 500));
  }
  const auto world = compile_test_world(make_two_streets(fmt::format(R"({}
vehicles: [{{id: cars, count: 1, from: [-190, 5]}}]
hazards: [{{id: flood, start: 10, blocks: true, arrival: [{}]}}]
)",
                                                                     kTwoRoads, fmt::join(arrivals, ", "))));
  const ClosureSchedule schedule(add_hazard_closures(*world, make_run_definition(*world)));
  std::vector<Tick> ticks;
  for (const ClosureSchedule::Phase& phase : schedule.get_phases()) ticks.push_back(phase.first_tick);
  EXPECT_THAT(ticks, testing::ElementsAre(0, 100, 700, 1300, 1900, 5100));
}

TEST(Blocking, InRandomBuildingsEverybodyLeavesOrIsTrapped) {
  for (const uint32_t seed : list_test_seeds(6)) {
    const std::string yaml =
        add_random_hazard(make_random_building(seed), seed, 40, "blocks: true, cell_size: 1");
    SCOPED_TRACE(fmt::format("seed {}", seed));
    CrowdSimulation simulation(yaml, seed);
    const HazardBlocking blocking(simulation.get_model().get_world(),
                                  simulation.get_model().get_definition());
    const Mesh& mesh = simulation.get_model().get_world().get_mesh();
    while (!simulation.is_finished()) {
      const Tick tick = simulation.get_tick();
      simulation.advance_tick();
      const StepOutput& output = simulation.get_output();
      for (uint32_t index = 0; index < output.next.size(); ++index) {
        const Entity& before = simulation.get_previous_entities()[index];
        const Entity& after = output.next[index];
        if (!before.is_agent() ||
            mesh.surfaces[mesh.cells[before.location].surface].kind != Surface::Kind::kLevel)
          continue;
        const auto is_reached = [&](const Entity& agent) {
          return blocking.is_point_reached(before.location, {agent.position.x, agent.position.y}, tick);
        };
        ASSERT_TRUE(is_reached(before) || !is_reached(after))
            << "agent " << after.id << " in the step from " << tick;
      }
    }
    std::string walking;
    for (const Entity& agent : simulation.get_entities()) {
      if (agent.is_agent() && !agent.is_trapped())
        walking += fmt::format("({}, {}, {}) ", agent.position.x, agent.position.y, agent.position.z);
    }
    EXPECT_EQ(walking, "");
  }
}

}  // namespace
}  // namespace throng
