#include "routing/route_clock.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "entity/simd_target.h"
#include "routing/due_pedestrians.h"
#include "support/crowd_simulation.h"

namespace throng {
namespace {

constexpr uint64_t kCrowdCount = 300;

/// A crowd walks round a partition to a narrow exit and to a wider one behind it. The `late_count` others
/// appear only after it has left. The pillars of an empty level give the world many cells.
std::string format_hall(int late_count) {
  std::string pillars;
  for (int index = 0; index < 30 * 30; ++index) {
    const int x = 1 + index % 30 * 3;
    const int y = 1 + index / 30 * 3;
    pillars += fmt::format(", ({0} {1}, {2} {1}, {2} {3}, {0} {3}, {0} {1})", x, y, x + 1, y + 1);
  }
  return fmt::format(R"yaml(
duration: 9000
levels:
  - {{id: hall, walkable: "POLYGON ((0 0, 60 0, 60 -2, 61 -2, 61 0, 80 0, 80 -2, 82 -2, 82 0, 90 0, 90 20, 0 20, 0 0),
                                   (40 0.1, 41 0.1, 41 15, 40 15, 40 0.1))"}}
  - {{id: empty, elevation: 9, walkable: "POLYGON ((0 0, 90 0, 90 90, 0 90, 0 0){})"}}
exits:
  - {{id: near, level: hall, area: "POLYGON ((60 -2, 61 -2, 61 -1, 60 -1, 60 -2))"}}
  - {{id: far, level: hall, area: "POLYGON ((80 -2, 82 -2, 82 -1, 80 -1, 80 -2))"}}
groups: [{{id: crowd, level: hall, area: "POLYGON ((1 1, 38 1, 38 19, 1 19, 1 1))", count: {}}}]
sources: [{{id: late, level: hall, area: "POLYGON ((1 1, 38 1, 38 19, 1 19, 1 1))",
           count: {}, start: 5000, end: 8000}}]
)yaml",
                     pillars, kCrowdCount, late_count);
}

bool is_due_expected(const World& world, const Entity& agent, Tick tick) {
  const RouteState state = get_route_state(agent);
  if (agent.get_kind() != EntityKind::kPedestrian || (state.is_initialized() && is_dormant(agent, tick)))
    return false;
  const Tick interval_ticks = std::min<Tick>(1 << state.interval_exponent, kPassageCheckTicks);
  return get_own_tick(world, agent, tick) % interval_ticks == 0 || state.has_zone != state.is_in_zone;
}

TEST(RouteClock, EverySimdTargetListsThePedestriansWhoseOwnTickIsDue) {
  std::mt19937 generator(1);
  std::vector<Entity> entities(1001);
  for (Entity& entity : entities) {
    entity.id = generator();
    // Half have no option.
    entity.progress = generator() >> (generator() % 2 * (32 - kOptionShift));
    entity.timer = generator() % (2 * kWakingLeadTicks);
    entity.flags = static_cast<uint8_t>(generator());
  }
  AlignedVector<int32_t> storage;
  for (const int late_count : {1, 25000}) {
    const std::shared_ptr<const World> world = compile_test_world(format_hall(late_count));
    for (const std::string& target : list_simd_targets()) {
      select_simd_target(target);
      for (Tick tick = 0; tick < kPassageCheckTicks; ++tick) {
        std::vector<int32_t> expected;
        for (const Entity& entity : entities) {
          if (is_due_expected(*world, entity, tick)) expected.push_back(&entity - entities.data());
        }
        EXPECT_TRUE(std::ranges::equal(list_due_pedestrians(*world, tick, entities, storage), expected))
            << target << ", tick " << tick << ", late_count " << late_count;
      }
    }
  }
  select_simd_target("");
}

TEST(RouteClock, CrowdLeavesALargeWorldAsItLeavesASmallOne) {
  const auto run_crowd = [](int late_count, bool is_large) {
    CrowdSimulation simulation(format_hall(late_count));
    EXPECT_EQ(is_large_world(simulation.get_model().get_world()), is_large);
    while (simulation.get_total().removal_count < kCrowdCount * 95 / 100 && simulation.get_tick() < 5000)
      simulation.advance_tick();
    return std::pair<double, double>(simulation.get_tick(),
                                     simulation.get_total().exit_counts.get_entries().back().count);
  };
  const auto [small_tick, small_far_count] = run_crowd(1, false);
  const auto [large_tick, large_far_count] = run_crowd(25000, true);
  EXPECT_NEAR(large_tick / small_tick, 1, 0.1);
  EXPECT_NEAR(large_far_count, small_far_count, 0.1 * kCrowdCount);
  EXPECT_GT(large_far_count, 0.3 * kCrowdCount);
}

}  // namespace
}  // namespace throng
