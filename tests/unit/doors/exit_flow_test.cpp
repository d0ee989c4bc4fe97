#include <map>

#include "random_sketch.h"
#include "support/new_model_check.h"
#include "world/token_counters.h"

// An exit passes its stated or implied flow, whatever else is drawn near it.

namespace throng {
namespace {

constexpr auto make_box = ScenarioSketch::make_box;

/// Adds a hall that ends at x = 0 and has `holes`, and a crowd in it.
void add_hall(ScenarioSketch& sketch, std::vector<ScenarioSketch::Ring> holes = {},
              const std::string& fields = "") {
  holes.insert(holes.begin(), make_box(-10, -4, 0, 4));
  sketch.add_level("floor", 0, holes);
  sketch.add_area("groups", "crowd", "floor", make_box(-9, -4, -2.5, 4), "count: 80, " + fields);
}

TEST(ExitFlow, SmallPillarChangesTheTimeLittle) {
  for (const uint32_t seed : list_test_seeds(12)) {
    RandomSketch plain(seed);
    const double half = plain.draw_length(1.5, 3);
    const double depth = plain.draw_length(0.3, 1);
    plain.add_area("exits", "out", "floor", make_box(-depth, -half, 0, half));
    RandomSketch obstructed = plain;
    const double x = -plain.draw_length(0.5, 2);
    const double y = half - plain.draw_length(0, seed % 2 == 0 ? 0.6 : half);
    RandomSketch rounded = obstructed;
    add_hall(plain);
    add_hall(obstructed, {make_box(x, y, x + 0.3, y + 0.3)});
    add_hall(rounded, {ScenarioSketch::make_rounded_box(x, y, x + 0.3, y + 0.3, 0.15)});
    const double plain_s = run_sketch(plain).get_time_s();
    for (const RandomSketch& sketch : {obstructed, rounded})
      EXPECT_LT(run_sketch(sketch).get_time_s() / plain_s, 1.3) << sketch.format_scenario(600);
  }
}

TEST(ExitFlow, PillarAndTheCornerOfAnExitFormNoBottleneck) {
  double ratio_sum = 0;
  for (const uint32_t seed : list_test_seeds(6)) {
    RandomSketch plain(seed);
    plain.add_area("exits", "out", "floor", make_box(-1, -2, 0, 2));
    plain.add_item("profiles", "id: adult, speed: 1.3");
    RandomSketch obstructed = plain;
    add_hall(plain);
    add_hall(obstructed, {make_box(-1.5, 1.45, -1.2, 1.75)});
    ratio_sum += static_cast<double>(run_sketch(obstructed).removal_ticks.back()) /
                 run_sketch(plain).removal_ticks.back();
  }
  EXPECT_LT(ratio_sum / static_cast<double>(list_test_seeds(6).size()), 1.15);
}

TEST(ExitFlow, EmptySideRoomChangesTheTimeLittle) {
  for (const uint32_t seed : list_test_seeds(12)) {
    RandomSketch plain(seed);
    const double width = plain.draw_length(2, 4);
    plain.add_area("exits", "out", "floor", make_box(-plain.draw_length(0.4, 0.9), -width, 0, 0));
    plain.add_area("groups", "crowd", "floor", make_box(-16, -width, -2, 0), "count: 80");
    RandomSketch branched = plain;
    const double end = -plain.draw_length(0, 0.5);
    const double begin = end - plain.draw_length(0.8, 1);
    plain.add_level("floor", 0, {make_box(-16, -width, 0, 0)});
    branched.add_level("floor", 0,
                       {make_box(-16, -width, 0, 4), make_box(-17, 0, begin, 0.2), make_box(end, 0, 1, 0.2)});
    EXPECT_LT(run_sketch(branched).get_time_s() / run_sketch(plain).get_time_s(), 1.2)
        << branched.format_scenario(600);
  }
}

/// A hall with a doorway of 2 m, in which there is one exit or one on each half.
RandomSketch make_doorway(uint32_t seed, bool is_split, const std::string& exit_fields = "",
                          const std::string& door_fields = "") {
  RandomSketch sketch(seed);
  const double depth = sketch.draw_length(0.5, 2);
  const double door_x = seed % 2 == 0 ? 0 : sketch.draw_length(0, 0.4);
  sketch.add_level("floor", 0,
                   {{{-10, -4}, {0, -4}, {0, -1}, {depth, -1}, {depth, 1}, {0, 1}, {0, 4}, {-10, 4}}});
  sketch.add_area("groups", "crowd", "floor", make_box(-9, -4, -1, 4), "count: 120");
  const double step = is_split ? 1 : 2;
  for (int index = 0; index < (is_split ? 2 : 1); ++index) {
    const double y = index - 1;
    sketch.add_area("exits", fmt::format("exit-{}", index), "floor", make_box(0, y, depth, y + step),
                    exit_fields);
    if (!door_fields.empty())
      sketch.add_door(fmt::format("door-{}", index), "floor", {{door_x, y}, {door_x, y + step}}, door_fields);
  }
  return sketch;
}

TEST(ExitFlow, ExitInTwoPiecesKeepsTheFlowOfItsDoorway) {
  for (const uint32_t seed : list_test_seeds(3)) {
    RandomSketch split = make_doorway(seed, true);
    SCOPED_TRACE(split.format_scenario(600));
    const double flow = run_sketch(make_doorway(seed, false)).get_flow();
    EXPECT_NEAR(run_sketch(split).get_flow() / flow, 1, 0.1);
    split.add_closure("exit-0");
    EXPECT_LT(run_sketch(split).get_flow() / flow, 1.1);
    EXPECT_NEAR(run_sketch(make_doorway(seed, true, "flow_limit: 0.8")).get_flow(), 1.52, 0.12);
    EXPECT_NEAR(run_sketch(make_doorway(seed, true, "", "flow_limit: 0.8")).get_flow(), 1.52, 0.12);
  }
}

/// A corridor with a free-standing exit for one person per second, and a crowd on one side or on both.
RandomSketch make_island(uint32_t seed) {
  RandomSketch sketch(seed);
  const double half = sketch.draw_length(1, 2.5);
  sketch.add_level("floor", 0, {make_box(-20, -half - 0.25, 20, half + 0.25)});
  sketch.add_area("exits", "out", "floor", make_box(-half, -half, half, half),
                  fmt::format("flow_limit: {}", 0.5 / half));
  sketch.add_area("groups", "crowd", "floor", make_box(seed % 4 == 0 ? -18 : 3, -half, 18, half),
                  "count: 70");
  return sketch;
}

TEST(ExitFlow, LimitIsReachedFromOneSide) {
  for (const uint32_t seed : list_test_seeds(5)) {
    const RandomSketch sketch = make_island(seed);
    EXPECT_NEAR(run_sketch(sketch).get_flow(), 0.96, 0.07) << sketch.format_scenario(600);
  }
}

TEST(ExitFlow, TokensDependOnlyOnCommittedState) {
  const auto world = compile_test_world(make_island(1).format_scenario(600));
  check_steps_with_new_models(world, make_run_definition(*world), 260);
}

TEST(ExitFlow, ZoneOnAnExitKeepsItsLimit) {
  for (const uint32_t seed : list_test_seeds(4)) {
    RandomSketch sketch(seed);
    const bool has_door = seed % 2 == 0;
    add_hall(sketch, {}, "via: [platform]");
    sketch.add_area("zones", "platform", "floor", make_box(-sketch.draw_length(1, 2), -4, 0, 4));
    sketch.add_area("exits", "train", "floor", make_box(-2, -4, 0, 4), has_door ? "" : "flow_limit: 0.125");
    if (has_door) sketch.add_door("gate", "floor", {{-1.5, -4}, {-1.5, 4}}, "flow_limit: 0.125");
    const SketchOutcome outcome = run_sketch(sketch);
    EXPECT_NEAR(outcome.get_flow(), 0.96, 0.07) << sketch.format_scenario(600);
    EXPECT_EQ(outcome.count_door_crossings(), has_door ? 80 : 0) << sketch.format_scenario(600);
  }
}

TEST(ExitFlow, LimitActsOnlyOnThoseWhomItsExitRemoves) {
  for (const uint32_t seed : list_test_seeds(4)) {
    RandomSketch sketch(seed);
    const bool is_closed = seed % 2 == 0;
    add_hall(sketch, {}, is_closed ? "" : "exits: [fast]");
    const double shift = seed % 4 < 2 ? 0 : sketch.draw_length(0, 1);
    sketch.add_area("exits", "slow", "floor", make_box(-0.4, shift - 1, 0, shift + 1), "flow_limit: 0.2");
    sketch.add_area("exits", "fast", "floor", make_box(-0.4, -1, 0, 1), "flow_limit: 0.8");
    if (is_closed) sketch.add_closure("slow");
    EXPECT_NEAR(run_sketch(sketch).get_flow(), 1.52, 0.12) << sketch.format_scenario(600);
  }
}

TEST(ExitFlow, DoorInAProtrudingExitCountsLimitsAndClosesIt) {
  for (const uint32_t seed : list_test_seeds(12)) {
    RandomSketch sketch(seed);
    const double depth = sketch.draw_length(0.3, 1);
    const double x = -sketch.draw_length(0.2, depth);
    sketch.add_level("floor", 0, {seed % 2 == 0 ? make_two_rooms(8, 1, 1) : make_box(-8, -4, 0, 4)});
    sketch.add_area("exits", "out", "floor", make_box(-depth, -0.5, 1, 0.5));
    sketch.add_door("door", "floor", {{x, -0.5}, {x, 0.5}}, "flow_limit: 0.5");
    sketch.add_area("groups", "crowd", "floor", make_box(-8, -4, -1.5, 4), "count: 40");
    SCOPED_TRACE(sketch.format_scenario(600));
    const SketchOutcome outcome = run_sketch(sketch);
    EXPECT_EQ(outcome.count_door_crossings(), 40);
    EXPECT_NEAR(outcome.get_flow(), 0.48, 0.04);
    sketch.add_closure("door");
    EXPECT_EQ(run_sketch(sketch).trapped_count, 40);
  }
}

TEST(ExitFlow, DoorAtTheSnappingDistanceFromAWallKeepsItsWidth) {
  for (const uint32_t seed : list_test_seeds(10)) {
    RandomSketch sketch(seed);
    sketch.add_level("floor", 0, {make_box(-8, -4, 0, 4)});
    sketch.add_area("exits", "out", "floor", make_box(-0.6, -0.5, 1, 0.5));
    sketch.add_door("door", "floor", {{-0.39, -0.5}, {-0.39, 0.5}}, "flow_limit: 0.5");
    sketch.add_area("groups", "crowd", "floor", make_box(-8, -4, -1.5, 4), "count: 40");
    EXPECT_NEAR(run_sketch(sketch).get_flow(), 0.48, 0.04) << sketch.format_scenario(600);
  }
}

TEST(ExitFlow, ShallowExitInACornerReachesItsLimit) {
  for (const uint32_t seed : list_test_seeds(4)) {
    RandomSketch sketch(seed);
    sketch.add_level("floor", 0, {make_box(0, 0, 20, 10)});
    sketch.add_area("exits", "out", "floor", make_box(0, 0, 1, 0.2), "flow_limit: 1.33");
    sketch.add_area("groups", "crowd", "floor", make_box(0, 1, 20, 10), "count: 200");
    EXPECT_NEAR(run_sketch(sketch).get_flow(), 1.29, 0.06) << sketch.format_scenario(600);
  }
}

TEST(ExitFlow, LoneWalkerAtTheSideOfALimitedExitWaitsBriefly) {
  for (const uint32_t seed : list_test_seeds(24)) {
    RandomSketch sketch(seed);
    sketch.add_level("floor", 0, {make_box(-8, -4, 0, 4)});
    sketch.add_area("exits", "out", "floor", make_box(-0.25, -0.5, 0, 0.5), "flow_limit: 0.5");
    sketch.add_individuals("visitor", "floor", {{-0.16, 1.5}}, fmt::format("start_delay: {}", seed % 24));
    EXPECT_LT(run_sketch(sketch).get_time_s() - seed % 24, 8) << sketch.format_scenario(600);
  }
}

TEST(ExitFlow, ThinExitInFrontOfAnotherKeepsTheFlowOfTheDoorway) {
  ScenarioSketch whole;
  whole.add_level("floor", 0, {make_box(0, -0.3, 20, 10), make_box(-1, -1, 8, 0), make_box(10, -1, 21, 0)});
  whole.add_area("groups", "crowd", "floor", make_box(0, 3, 20, 10), "count: 120");
  ScenarioSketch split = whole;
  whole.add_area("exits", "out", "floor", make_box(8, -0.3, 10, 0.25));
  split.add_area("exits", "front", "floor", make_box(8, 0.15, 10, 0.25));
  split.add_area("exits", "rear", "floor", make_box(8, -0.3, 10, 0.15));
  const double expected_flow = run_sketch(whole).get_flow();
  EXPECT_NEAR(run_sketch(split).get_flow() / expected_flow, 1, 0.1);
  split.add_item("events", "time: 0, close: front");
  EXPECT_NEAR(run_sketch(split).get_flow() / expected_flow, 1, 0.1);
}

TEST(ExitFlow, PillarOnTheBorderLeavesItOneOpening) {
  for (const uint32_t seed : list_test_seeds(12)) {
    RandomSketch sketch(seed);
    sketch.add_area("exits", "out", "floor", make_box(-0.5, -2, 0, 2));
    const double x = -sketch.draw_length(0.6, 0.9);
    add_hall(sketch, {make_box(x, 1.4, x + 0.3, 1.7)});
    const auto world = compile_test_world(sketch.format_scenario(600));
    const TokenCounters tokens(world->get_file());
    ASSERT_EQ(tokens.buckets.size(), 1) << "seed " << seed;
    EXPECT_NEAR(tokens.buckets[0].opening_width_mm, 4000, 10) << "seed " << seed;
  }
}

/// Runs `simulation` to its end, and returns the most ticks for which one agent existed.
Tick measure_longest_stay(CrowdSimulation& simulation) {
  std::map<EntityId, Tick> tick_counts = {{0, 0}};
  while (!simulation.is_finished()) {
    simulation.advance_tick();
    for (const Entity& entity : simulation.get_entities())
      tick_counts[entity.id] += entity.is_agent() ? 1 : 0;
  }
  return std::ranges::max(std::views::values(tick_counts));
}

TEST(ExitFlow, LoneWalkerAvoidsTheStripBetweenAClosedDoorAndAnExit) {
  for (const uint32_t seed : list_test_seeds(6)) {
    RandomSketch sketch(seed);
    sketch.add_level("floor", 0,
                     {{{0, 0}, {24, 0}, {24, 6}, {14, 6}, {14, 6.3}, {11, 6.3}, {11, 6}, {0, 6}}});
    sketch.add_item("profiles", "id: adult, speed: 1.3");
    sketch.add_area("exits", "west", "floor", make_box(11, 4, 12.5, 6.3), "flow_limit: 0.5");
    sketch.add_area("exits", "east", "floor", make_box(12.5, 4, 14, 6.3), "flow_limit: 0.5");
    sketch.add_door("door", "floor", {{11, 3.9}, {14, 3.9}}, "flow_limit: 1.33");
    sketch.add_area("sources", "visitors", "floor", make_box(0, 0, 24, 6),
                    "count: 40, end: 400, exits: [east]");
    sketch.add_closure("west");
    sketch.add_closure("door");
    CrowdSimulation simulation(sketch.format_scenario(600));
    EXPECT_LT(measure_longest_stay(simulation), 45 * kTicksPerSecond) << "seed " << seed;
  }
}

TEST(ExitFlow, LoneWalkerAvoidsTheStripInAnAxisAlignedPlan) {
  for (const uint64_t seed : {4, 8, 3041}) {
    CrowdSimulation simulation(R"yaml(
duration: 600
levels:
  - {id: floor, walkable: "POLYGON ((0 0, 24 0, 24 6, 14 6, 14 6.3, 11 6.3, 11 6, 0 6, 0 0))"}
doors: [{id: door, line: [[11, 3.9], [14, 3.9]], flow_limit: 1.33}]
exits:
  - {id: west, area: "POLYGON ((11 4, 12.5 4, 12.5 6.3, 11 6.3, 11 4))", flow_limit: 0.5}
  - {id: east, area: "POLYGON ((12.5 4, 14 4, 14 6.3, 12.5 6.3, 12.5 4))", flow_limit: 0.5}
events: [{time: 0, close: west}, {time: 0, close: door}]
profiles: [{id: adult, speed: 1.3, radius: 0.15}]
sources:
  - {id: visitors, area: "POLYGON ((0 0, 24 0, 24 6, 0 6, 0 0))", count: 40, exits: [east], end: 400}
)yaml",
                               seed);
    EXPECT_LT(measure_longest_stay(simulation), 45 * kTicksPerSecond) << "seed " << seed;
  }
}

TEST(ExitFlow, RidersBeforeAClosedDoorJustBeyondTheirEscalatorAreTrapped) {
  CrowdSimulation simulation(R"yaml(
duration: 60
levels:
  - {id: lower, walkable: "POLYGON ((0 0, 12 0, 12 8, 0 8, 0 0))"}
  - {id: upper, elevation: 4, walkable: "POLYGON ((20 0, 32 0, 32 8, 20 8, 20 0))"}
connectors:
  - id: up
    kind: escalator
    from: {level: lower, edge: [[12, 0], [12, 1]]}
    to: {level: upper, edge: [[20, 0], [20, 1]]}
  - id: down
    kind: escalator
    from: {level: upper, edge: [[20, 1], [20, 2]]}
    to: {level: lower, edge: [[12, 1], [12, 2]]}
doors: [{id: shutter, level: upper, line: [[20.1, 0], [20.1, 8]]}]
exits:
  - {id: top, level: upper, area: "POLYGON ((31 3, 32 3, 32 5, 31 5, 31 3))"}
  - {id: bottom, level: lower, area: "POLYGON ((0 3, 1 3, 1 5, 0 5, 0 3))"}
groups: [{id: riders, level: lower, positions: [[11, 0.5], [10, 0.5]], exits: [top]}]
events: [{time: 5, close: shutter}]
)yaml");
  simulation.advance_to_end();
  EXPECT_EQ(simulation.get_output().tally.trapped_count, 2);
}

TEST(ExitFlow, RidersBeforeAClosedDoorAreTrappedAtEveryAngle) {
  for (const uint32_t seed : list_test_seeds(6)) {
    RandomSketch sketch(seed);
    sketch.add_level("lower", 0, {make_box(0, 0, 30, 8)});
    sketch.add_level("upper", 4, {make_box(0, 0, 32, 8)});
    sketch.add_connector("up", "escalator", "lower", 12, "upper", 20, 0, 1);
    sketch.add_connector("down", "escalator", "upper", 20, "lower", 12, 1, 2);
    sketch.add_door("shutter", "upper", {{20.1, 0}, {20.1, 8}}, "flow_limit: 0.3");
    sketch.add_area("exits", "top", "upper", make_box(31, 3, 32, 5));
    sketch.add_area("exits", "bottom", "lower", make_box(0, 3, 1, 5));
    sketch.add_area("groups", "riders", "lower", make_box(2, 0, 11, 8), "count: 20, exits: [top]");
    sketch.add_closure("shutter", 8);
    EXPECT_GT(run_sketch(sketch).trapped_count, 0) << "seed " << seed;
  }
}

TEST(ExitSliver, GivesASealedRoomNoRoute) {
  for (const uint32_t seed : list_test_seeds(6)) {
    RandomSketch sketch(seed);
    sketch.add_level("floor", 0, {make_box(-20, -5, 4, 5), make_box(0, -6, 0.2, 6)});
    sketch.add_area("exits", "out", "floor", make_box(-1, -1, 0.2 + sketch.draw_length(0.02, 0.14), 1));
    RandomSketch sealed = sketch;
    sketch.add_area("groups", "crowd", "floor", make_box(-20, -5, 4, 5), "count: 40");
    EXPECT_EQ(run_sketch(sketch).removal_ticks.size(), 40) << sketch.format_scenario(600);
    sealed.add_area("groups", "crowd", "floor", make_box(0.2, -5, 4, 5), "count: 40");
    EXPECT_THROW(compile_test_world(sealed.format_scenario(600)), InputError);
  }
}

}  // namespace
}  // namespace throng
