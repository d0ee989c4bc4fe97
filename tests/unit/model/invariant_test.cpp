#include <gtest/gtest.h>

#include <ranges>

#include "support/clog_scenarios.h"
#include "support/crowd_invariants.h"

namespace throng {
namespace {

constexpr auto kBox = ScenarioSketch::make_box;

class RandomBuilding : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomBuilding, EveryoneLeavesWithoutPassingThroughAnything) {
  CrowdSimulation simulation(make_random_building(GetParam()), GetParam());
  EXPECT_EQ(run_inspected(simulation), "");
  EXPECT_EQ(simulation.get_total().removal_count,
            simulation.get_model().get_world().get_population().agent_count);
  uint64_t counter_hash = 0;
  for (const Entity& counter : simulation.get_entities()) counter_hash += hash_entity_id(counter.id);
  EXPECT_EQ(simulation.get_total().id_hash_change, counter_hash);
}

// The kernel resolves the range to within 1 mm, and never exceeds it.
TEST_P(RandomBuilding, NeighborCountEqualsBruteForceSearch) {
  CrowdSimulation simulation(make_random_building(GetParam()), GetParam());
  const StepInspector inspector(simulation);
  for (Tick tick = 1; tick < 500; tick += Router::kCrowdingInterval) {
    ASSERT_TRUE(is_neighbor_count_due(tick - 1));
    simulation.advance_to_tick(tick);
    const uint64_t count = simulation.get_output().tally.neighbor_count;
    ASSERT_GE(count, inspector.count_visible_pairs(kInteractionRangeMm - 1)) << "tick " << tick;
    ASSERT_LE(count, inspector.count_visible_pairs(kInteractionRangeMm)) << "tick " << tick;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomBuilding, testing::Range<uint64_t>(100, 106));

// The gate closes 3 mm from the centre of someone who walks along it.
INSTANTIATE_TEST_SUITE_P(DoorClosesOnACentre, RandomBuilding, testing::Values(30658));

// People circled between the two directions of a gap.
INSTANTIATE_TEST_SUITE_P(GapBetweenPillars, RandomBuilding, testing::Values(70092));

class ClogLayouts : public testing::TestWithParam<ClogLayout> {};

TEST_P(ClogLayouts, EveryoneLeaves) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    CrowdSimulation simulation(make_clog_scenario(GetParam(), seed), seed);
    EXPECT_EQ(run_inspected(simulation), "") << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(All, ClogLayouts, testing::ValuesIn(list_clog_layouts()),
                         [](const auto& info) { return info.param.name; });

// Three bodies span the door exactly, and each has a clear view ahead.
TEST(Deadlock, ArchAtADoorBreaks) {
  const std::vector<ClogLayout> layouts = list_clog_layouts();
  const auto layout = std::ranges::find(layouts, "crowded_door", &ClogLayout::name);
  CrowdSimulation simulation(make_clog_scenario(*layout, 2466), 2466);
  EXPECT_EQ(run_inspected(simulation), "");
}

TEST(Deadlock, WalkersPassThroughAStandingCrowd) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    CrowdSimulation simulation(make_clog_scenario({"standing_crowd", add_standing_crowd}, seed), seed);
    simulation.advance_to_tick(1200);
    EXPECT_GE(simulation.get_total().removal_count, 10) << "seed " << seed;
  }
}

/// A crowd presses along a thin partition of random shape. `other_count` more people are behind it, and as
/// many are on a floor at a random height above.
std::string make_partitioned_hall(uint64_t seed, int other_count) {
  SeededValues values(seed);
  ScenarioSketch sketch(values.draw_uniform(-2, 2));
  ScenarioSketch::Ring south_face;
  for (int index = 0; index <= 10; ++index) {
    south_face.push_back({0.01 + index * 2.998, values.draw_uniform(-0.8, -0.1)});
  }
  const double thickness = values.draw_uniform(0.005, 0.05);
  ScenarioSketch::Ring partition = south_face;
  for (const auto& [x, y] : south_face | std::views::reverse) partition.push_back({x, y + thickness});
  sketch.add_level("floor", 0, {kBox(0, -4, 30, 4), partition});
  sketch.add_level("above", values.draw_uniform(2.05, 2.95), {kBox(0, -4, 30, 4)});
  const auto [exit_x, exit_y] = south_face[8];
  sketch.add_area("exits", "near", "floor",
                  {{exit_x, exit_y + 0.1}, {exit_x + 0.5, exit_y + 0.9}, {exit_x - 0.5, exit_y + 0.9}});
  sketch.add_area("exits", "behind", "floor", kBox(3, -1.5, 4, -0.9));
  sketch.add_area("exits", "upstairs", "above", kBox(5, 0, 6, 1));
  ScenarioSketch::Ring positions;
  for (int index = 0; index < 200; ++index) {
    const int row = index / 25;
    positions.push_back({8 + index % 25 * 0.5, 0.2 + row * 0.5});
  }
  sketch.add_individuals("observed", "floor", positions, "exits: [near]");
  sketch.add_area("groups", "hidden", "floor", kBox(8, -4, 28, -0.9),
                  fmt::format("count: {}, exits: [behind]", other_count));
  sketch.add_area("groups", "overhead", "above", kBox(8, 0, 28, 4),
                  fmt::format("count: {}, exits: [upstairs]", other_count));
  return sketch.format_scenario(300);
}

// JuPedSim 1636.
TEST(Isolation, CrowdBehindWallOrOneFloorUpChangesNothing) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    CrowdSimulation alone(make_partitioned_hall(seed, 0));
    CrowdSimulation accompanied(make_partitioned_hall(seed, 200));

    const StepInspector inspector(accompanied);
    while (!alone.is_finished()) {
      alone.advance_tick();
      accompanied.advance_tick();
      ASSERT_EQ(inspector.find_violation(), "") << "seed " << seed;
      for (const Entity& agent : alone.get_entities()) {
        const Entity* counterpart = accompanied.find_entity(agent.id);
        ASSERT_TRUE(counterpart != nullptr && *counterpart == agent)
            << "seed " << seed << ", tick " << alone.get_tick() << ", agent " << agent.id;
      }
    }
    EXPECT_EQ(alone.get_agent_count(), 0) << "seed " << seed;
  }
}

TEST(Isolation, BodiesDoNotOverlapAcrossAShortConnector) {
  ScenarioSketch sketch(0.1);
  sketch.add_level("west", 0, {kBox(-8, -3, 0, 3)});
  sketch.add_level("east", 0.15, {kBox(0.2, -3, 8, 3)});
  sketch.add_connector("step", "stairs", "west", 0, "east", 0.2, -1, 1);
  sketch.add_area("exits", "west-exit", "west", kBox(-8, -3, -7, 3));
  sketch.add_area("exits", "east-exit", "east", kBox(7, -3, 8, 3));
  sketch.add_area("groups", "eastbound", "west", kBox(-6, -3, -1, 3), "count: 50, exits: [east-exit]");
  sketch.add_area("groups", "westbound", "east", kBox(1, -3, 6, 3), "count: 50, exits: [west-exit]");
  CrowdSimulation simulation(sketch.format_scenario(600));
  EXPECT_EQ(run_inspected(simulation), "");
}

TEST(Limits, LargestAndFastestBodiesKeepTheInvariants) {
  ScenarioSketch sketch(0.3);
  sketch.add_level("floor", 0, {make_two_rooms(20, 4, 1)});
  sketch.add_area("exits", "east", "floor", kBox(20, -10, 21, 10));
  sketch.add_area("exits", "west", "floor", kBox(-20, -10, -19, 10));
  sketch.add_item("profiles", "id: extreme, speed: {uniform: [1, 5]}, radius: {uniform: [0.05, 0.5]}");
  sketch.add_item("profiles", "id: sprinter, speed: 5, radius: 0.05");
  sketch.add_area("groups", "eastbound", "floor", kBox(-18, -10, 0, 10),
                  "count: 100, exits: [east], profile: extreme");
  sketch.add_area("groups", "westbound", "floor", kBox(1, -10, 18, 10),
                  "count: 50, exits: [west], profile: sprinter");
  CrowdSimulation simulation(sketch.format_scenario(600));
  EXPECT_EQ(run_inspected(simulation), "");
}

}  // namespace
}  // namespace throng
