#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/crowd_scenarios.h"
#include "support/crowd_simulation.h"

namespace throng {
namespace {

TEST(KnownIssueTest, WaitingPedestriansOccupyThePartOfAZoneBehindAWall) {
  constexpr auto make_box = ScenarioSketch::make_box;
  constexpr int kAgentCount = 40;
  ScenarioSketch sketch;
  // A wall at y = 4 m divides the zone into halves, which join at x > 18 m.
  sketch.add_level("floor", 0, {make_box(-10, 0, 20, 8.2), make_box(-11, 4, 18, 4.2)});
  sketch.add_area("zones", "assembly", "floor", make_box(0, 0, 20, 8.2));
  sketch.add_area("exits", "out", "floor", make_box(-10, 0, -9, 4));
  sketch.add_area("groups", "crowd", "floor", make_box(-8, 0, -1, 4),
                  fmt::format("count: {}, via: [{{zone: assembly, until: 120}}]", kAgentCount));
  CrowdSimulation simulation(sketch.format_scenario(300));
  simulation.advance_to_tick(110 * kTicksPerSecond);
  const auto count_agents = [&](int32_t min_y_mm) {
    return std::ranges::count_if(simulation.get_entities(), [&](const Entity& agent) {
      return agent.position.x >= 0 && agent.position.y >= min_y_mm;
    });
  };
  ASSERT_EQ(count_agents(0), kAgentCount);
  const auto rear_half_count = count_agents(4200);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(rear_half_count, kAgentCount / 4), "rear_half_count");
}

}  // namespace
}  // namespace throng
