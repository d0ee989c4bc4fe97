#include <gmock/gmock.h>

#include <set>

#include "support/crowd_simulation.h"

namespace throng {
namespace {

/// A hall above a platform, which stairs and an escalator join. The first group is step-free.
std::string format_two_levels(const std::string& more_connectors, const std::string& more_groups) {
  return fmt::format(R"(
duration: 600
levels:
  - {{id: hall, elevation: 1, walkable: {}}}
  - {{id: platform, elevation: 0, walkable: {}}}
connectors:
  - {{id: stairs, kind: stairs, from: {{level: hall, edge: [[4, 10], [6, 10]]}},
     to: {{level: platform, edge: [[4, 22], [6, 22]]}}}}
  - {{id: escalator, kind: escalator, from: {{level: hall, edge: [[8, 10], [9, 10]]}},
     to: {{level: platform, edge: [[8, 22], [9, 22]]}}}}
{}
exits: [{{id: street, level: platform, area: {}}}]
profiles: [{{id: wheelchair-user, speed: 0.7, radius: 0.4, step_free: true}}]
groups:
  - {{id: wheelchairs, level: hall, area: {}, count: 10, profile: wheelchair-user}}
{}
)",
                     format_rectangle(0, 0, 30, 10), format_rectangle(0, 22, 30, 30), more_connectors,
                     format_rectangle(0, 29, 6, 30), format_rectangle(0, 7, 10, 10), more_groups);
}

const std::string kRamp =
    "  - {id: ramp, kind: ramp, from: {level: hall, edge: [[25, 10], [27, 10]]},"
    " to: {level: platform, edge: [[25, 22], [27, 22]]}}";
const std::string kWalkers =
    "  - {id: walkers, level: hall, count: 250, area: " + format_rectangle(0, 0, 12, 10) + "}";

/// Runs `simulation` to its end. By cohort: the kinds of the surfaces that its pedestrians were on.
std::array<std::set<Surface::Kind>, 2> list_used_surfaces(CrowdSimulation& simulation) {
  const Mesh& mesh = simulation.get_model().get_world().get_mesh();
  std::array<std::set<Surface::Kind>, 2> kinds;
  while (!simulation.is_finished()) {
    simulation.advance_tick();
    for (const Entity& entity : simulation.get_entities()) {
      if (entity.is_agent())
        kinds.at(entity.cohort).insert(mesh.surfaces[mesh.cells[entity.location].surface].kind);
    }
  }
  return kinds;
}

TEST(StepFree, TakesTheRampEvenInACrowdThatTakesTheStairs) {
  for (const uint64_t seed : {1, 2, 3}) {
    CrowdSimulation simulation(format_two_levels(kRamp, kWalkers), seed);
    const auto kinds = list_used_surfaces(simulation);
    EXPECT_EQ(kinds[0], (std::set{Surface::Kind::kLevel, Surface::Kind::kRamp})) << "seed " << seed;
    EXPECT_TRUE(kinds[1].contains(Surface::Kind::kStairs)) << "seed " << seed;
    EXPECT_EQ(simulation.get_agent_count(), 0) << "seed " << seed;
  }
}

TEST(StepFree, IsTrappedWithoutAStepFreeRoute) {
  for (const std::string& text : {format_two_levels("", kWalkers),
                                  format_two_levels(kRamp, kWalkers) + "events: [{time: 0, close: ramp}]"}) {
    CrowdSimulation simulation(text);
    EXPECT_EQ(list_used_surfaces(simulation)[0], std::set{Surface::Kind::kLevel});
    EXPECT_EQ(simulation.get_agent_count(), 10);
    EXPECT_EQ(simulation.get_output().tally.trapped_count, 10);
  }
}

TEST(Fallback, DisabledFallbackWaitsThroughAClosure) {
  for (const bool has_fallback : {false, true}) {
    CrowdSimulation simulation(fmt::format(R"(
levels: [{{id: ground, walkable: {}}}]
exits: [{{id: street, area: {}}}, {{id: ferry, area: {}}}]
groups: [{{id: passengers, area: {}, count: 20, exits: [ferry], fallback: {}}}]
events: [{{time: 0, close: ferry}}, {{time: 60, open: ferry}}]
)",
                                           format_rectangle(0, 0, 30, 10), format_rectangle(0, 0, 1, 10),
                                           format_rectangle(29, 0, 30, 10), format_rectangle(0, 0, 10, 10),
                                           has_fallback));
    simulation.advance_to_end();
    EXPECT_THAT(simulation.get_total().exit_counts.get_entries(),
                testing::ElementsAre(SparseCounts::Entry{has_fallback ? 0U : 1U, 20}));
  }
}

}  // namespace
}  // namespace throng
