#include "random_sketch.h"
#include "support/new_model_check.h"
#include "world/token_counters.h"

// Limited doors or exits side by side pass their sum, and each at most its own limit.

namespace throng {
namespace {

constexpr auto make_box = ScenarioSketch::make_box;
constexpr int kAgentCount = 80;

/// A hall with a doorway of 1.2 m in a wall of 0.3 m. Each half has a door, or else an exit, for 0.48 persons
/// per second.
RandomSketch make_divided_doorway(uint32_t seed, bool has_doors, double exit_y) {
  RandomSketch sketch(seed);
  sketch.add_level("floor", 0,
                   {{{0, 0}, {8, 0}, {8, -0.3}, {9.2, -0.3}, {9.2, 0}, {20, 0}, {20, 10}, {0, 10}}});
  sketch.add_area("groups", "crowd", "floor", make_box(seed % 2 == 0 ? 0 : 12, 2, 20, 10),
                  fmt::format("count: {}", kAgentCount));
  if (has_doors) sketch.add_area("exits", "out", "floor", make_box(8, -0.3, 9.2, exit_y));
  for (const auto& [id, x] : {std::pair("west", 8.0), {"east", 8.6}}) {
    if (has_doors) {
      sketch.add_door(id, "floor", {{x, 0}, {x + 0.6, 0}}, "flow_limit: 0.8");
    } else {
      sketch.add_area("exits", id, "floor", make_box(x, -0.3, x + 0.6, exit_y), "flow_limit: 0.8");
    }
  }
  return sketch;
}

TEST(AdjacentLimits, ExitsPassTheirSumAndOneAloneItsOwnLimit) {
  for (const uint32_t seed : list_test_seeds(4)) {
    RandomSketch sketch = make_divided_doorway(seed, false, -0.1);
    SCOPED_TRACE(sketch.format_scenario(600));
    EXPECT_NEAR(run_sketch(sketch, seed == 1).get_flow(), 0.92, 0.06);
    sketch.add_closure("west");
    EXPECT_NEAR(run_sketch(sketch).get_flow(), 0.45, 0.05);
  }
}

TEST(AdjacentLimits, DoorsPassTheirSumAndCountHalfEach) {
  for (const uint32_t seed : list_test_seeds(8)) {
    const RandomSketch sketch = make_divided_doorway(seed, true, seed % 4 < 2 ? 0 : 0.4);
    SCOPED_TRACE(sketch.format_scenario(600));
    const SketchOutcome outcome = run_sketch(sketch);
    EXPECT_NEAR(outcome.get_flow(), 0.92, 0.06);
    EXPECT_EQ(outcome.count_door_crossings(), kAgentCount);
    for (const SparseCounts::Entry& entry : outcome.total.door_counts.get_entries())
      EXPECT_NEAR(entry.count, kAgentCount / 2.0, 4);
  }
}

TEST(AdjacentLimits, BackWallOfARecessRemovesNoPartOfADoor) {
  for (const uint32_t seed : list_test_seeds(30)) {
    const auto world = compile_test_world(make_divided_doorway(seed, true, 0.4).format_scenario(600));
    double flow = 0;
    for (const TokenCounter& counter : TokenCounters(world->get_file()).counters) flow += counter.flow;
    EXPECT_NEAR(flow, 0.96, 0.01) << "seed " << seed;
  }
}

TEST(AdjacentLimits, DependOnlyOnCommittedState) {
  const auto world = compile_test_world(make_divided_doorway(1, false, -0.1).format_scenario(600));
  check_steps_with_new_models(world, make_run_definition(*world), 260);
}

TEST(AdjacentLimits, LimitedDoorPassesItsLimitToOneOfTwoNarrowExitsBehindIt) {
  constexpr uint64_t kSeedCount = 8;
  ScenarioSketch sketch(0.106);
  sketch.add_level("floor", 0, {ScenarioSketch::make_box(0, 0, 24, 6)});
  sketch.add_door("door", "floor", {{3, 5.7}, {3.8, 5.7}}, "flow_limit: 0.5");
  sketch.add_area("exits", "west", "floor", ScenarioSketch::make_box(3, 5.7, 3.4, 6), "flow_limit: 1.33");
  sketch.add_area("exits", "east", "floor", ScenarioSketch::make_box(3.4, 5.7, 3.8, 6), "flow_limit: 1.33");
  sketch.add_area("groups", "crowd", "floor", ScenarioSketch::make_box(1, 2.2, 23, 3.8),
                  "count: 40, exits: [west]");
  const double mean_time_s = measure_mean_time_s(sketch.format_scenario(600), kSeedCount);
  // The door's limit alone takes 100 s.
  EXPECT_LE(mean_time_s, 115);
  EXPECT_GE(mean_time_s, 100);
}

TEST(AdjacentLimits, DoorBeforeTwoExitsKeepsItsLimitForGroupsWithDifferentExits) {
  ScenarioSketch sketch;
  sketch.add_level("floor", 0, {make_box(0, 0, 24, 6)});
  sketch.add_door("door", "floor", {{3, 5.6}, {5, 5.6}}, "flow_limit: 0.5");
  sketch.add_area("exits", "west", "floor", make_box(3, 5.6, 3.8, 6));
  sketch.add_area("exits", "east", "floor", make_box(3.8, 5.6, 5, 6));
  sketch.add_area("groups", "unrestricted", "floor", make_box(1, 2.2, 23, 3.8), "count: 60");
  sketch.add_area("groups", "restricted", "floor", make_box(1, 0.2, 23, 1.8), "count: 60, exits: [west]");
  const double ratio = run_sketch(sketch).get_flow() / (2 * 0.5);
  EXPECT_LE(ratio, 1.05);
  EXPECT_GE(ratio, 0.85);
}

TEST(AdjacentLimits, DoorBeforeTwoLimitedExitsKeepsItsLimitIfEachGroupHasItsOwnExit) {
  ScenarioSketch sketch;
  sketch.add_level("floor", 0,
                   {{{0, 0}, {24, 0}, {24, 6}, {11.2, 6}, {11.2, 6.4}, {10, 6.4}, {10, 6}, {0, 6}}});
  sketch.add_door("door", "floor", {{10, 6}, {11.2, 6}}, "flow_limit: 0.3");
  sketch.add_area("exits", "west", "floor", make_box(10, 6, 10.6, 6.4), "flow_limit: 1.33");
  sketch.add_area("exits", "east", "floor", make_box(10.6, 6, 11.2, 6.4), "flow_limit: 1.33");
  sketch.add_area("groups", "first", "floor", make_box(0.5, 0.2, 23, 2.5), "count: 35, exits: [west]");
  sketch.add_area("groups", "second", "floor", make_box(0.5, 2.6, 23, 5), "count: 35, exits: [east]");
  const double ratio = run_sketch(sketch).get_flow() / (1.2 * 0.3);
  EXPECT_LE(ratio, 1.05);
  EXPECT_GE(ratio, 0.85);
  const auto world = compile_test_world(sketch.format_scenario(600));
  check_steps_with_new_models(world, make_run_definition(*world), 400);
}

/// The flow of a door at `door_y`, divided by its limit. Half of the people walk through the exit that
/// extends from y = 6 to `exit_end_y`.
double measure_divided_flow_ratio(double door_y, double exit_end_y) {
  ScenarioSketch sketch;
  sketch.add_level("floor", 0, {{{0, 0}, {24, 0}, {24, 6}, {12, 6}, {12, 9}, {10, 9}, {10, 6}, {0, 6}}});
  sketch.add_door("door", "floor", {{10, door_y}, {12, door_y}}, "flow_limit: 0.3");
  sketch.add_area("exits", "near", "floor", make_box(10, 6, 12, exit_end_y));
  sketch.add_area("exits", "far", "floor", make_box(10, 8.5, 12, 9));
  sketch.add_area("groups", "unrestricted", "floor", make_box(0.5, 0.2, 23, 2.5), "count: 50");
  sketch.add_area("groups", "restricted", "floor", make_box(0.5, 2.6, 23, 5), "count: 50, exits: [far]");
  return run_sketch(sketch).get_flow() / (2 * 0.3);
}

TEST(AdjacentLimits, DoorOnAnExitKeepsItsLimitIfOneGroupWalksThroughThatExit) {
  const double ratio = measure_divided_flow_ratio(6, 6.6);
  EXPECT_LE(ratio, 1.05);
  EXPECT_GE(ratio, 0.85);
}

TEST(AdjacentLimits, DoorAtTheFarEdgeOfADeepExitKeepsItsLimitIfOneGroupWalksThroughThatExit) {
  const double ratio = measure_divided_flow_ratio(7.5, 7.5);
  EXPECT_NEAR(ratio, 1, 0.05);
}

TEST(AdjacentLimits, QueueBehindAWallDoesNotLowerTheFlowOfADoorOnAnExit) {
  ScenarioSketch sketch;
  // The wall between the two rooms has a gap at its far end.
  sketch.add_level("floor", 0,
                   {{{0, 0},
                     {20, 0},
                     {20, 6},
                     {11.1, 6},
                     {11.1, 6.5},
                     {10.1, 6.5},
                     {10.1, 0.1},
                     {9.9, 0.1},
                     {9.9, 6.5},
                     {8.9, 6.5},
                     {8.9, 6},
                     {0, 6}}});
  for (const auto& [name, door_x, room_x] :
       {std::tuple<std::string, double, double>("west", 8.9, 0), {"east", 10.1, 10}}) {
    sketch.add_door(name + "-door", "floor", {{door_x, 6}, {door_x + 1, 6}}, "flow_limit: 1.33");
    sketch.add_area("exits", name, "floor", make_box(door_x, 6, door_x + 1, 6.5));
    sketch.add_area("groups", name + "-people", "floor", make_box(room_x + 0.5, 0.2, room_x + 9.5, 5.5),
                    "count: 100, exits: [" + name + "]");
  }
  EXPECT_GE(run_sketch(sketch).get_flow() / (2 * 1.33), 0.93);
  const auto world = compile_test_world(sketch.format_scenario(600));
  check_steps_with_new_models(world, make_run_definition(*world), 200);
}

TEST(AdjacentLimits, TwoLimitedExitsSideBySidePassTheirSumToACrowdFromOneSide) {
  ScenarioSketch sketch;
  sketch.add_level("floor", 0, {make_box(0, -2, 20, 10), make_box(-1, -3, 8, 0), make_box(12, -3, 21, 0)});
  sketch.add_area("exits", "west", "floor", make_box(8, -2, 10, 0), "flow_limit: 1.33");
  sketch.add_area("exits", "east", "floor", make_box(10, -2, 12, 0), "flow_limit: 1.33");
  sketch.add_area("groups", "crowd", "floor", make_box(13, 1, 20, 10), "count: 100");
  const double ratio = run_sketch(sketch).get_flow() / (4 * 1.33);
  EXPECT_NEAR(ratio, 1, 0.05);
}

}  // namespace
}  // namespace throng
