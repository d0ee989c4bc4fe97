#include <gtest/gtest-spi.h>

#include "random_sketch.h"
#include "support/crowd_experiments.h"

// The limits of the movement rules that docs/model.md lists.

namespace throng {
namespace {

constexpr auto make_box = ScenarioSketch::make_box;

/// Six people visit the end of a dead end of 6 x 0.4 m. The exit is at its mouth, or in a room there.
uint64_t count_dead_end_removals(bool has_room) {
  ScenarioSketch sketch;
  const double start = has_room ? -4 : 0;
  sketch.add_level("floor", 0, {make_box(start, -2, 6, 2), make_box(0, -3, 7, 0), make_box(0, 0.4, 7, 3)});
  sketch.add_area("zones", "end", "floor", make_box(5.5, 0, 6, 0.4));
  sketch.add_area("exits", "out", "floor", make_box(start, -2, start + 0.5, 2));
  sketch.add_individuals("visitors", "floor",
                         {{1, 0.2}, {1.7, 0.2}, {2.4, 0.2}, {3.1, 0.2}, {3.8, 0.2}, {4.5, 0.2}},
                         "via: [end]");
  CrowdSimulation simulation(sketch.format_scenario(600));
  simulation.advance_to_end();
  return simulation.get_total().removal_count;
}

TEST(SingleFile, OpposedStreamsPassInARoomAtTheMouth) {
  EXPECT_EQ(count_dead_end_removals(true), 6);
}

TEST(SingleFile, RidersAbreastDoNotWedgeOnAnEscalatorOfTwoDiameters) {
  for (const double half_angle_tangent : {0.01, -0.02, 0.968}) {
    ScenarioSketch sketch(half_angle_tangent);
    sketch.add_level("lower", 0, {make_box(0, 0, 12, 8)});
    sketch.add_level("upper", 4, {make_box(20, 0, 32, 8)});
    sketch.add_connector("up", "escalator", "lower", 12, "upper", 20, 3, 3.6);
    sketch.add_door("gate", "upper", {{20.1, 3}, {20.1, 3.6}}, "flow_limit: 0.7");
    sketch.add_area("exits", "out", "upper", make_box(31, 3, 32, 5));
    sketch.add_area("groups", "riders", "lower", make_box(2, 0, 11, 8), "count: 50");
    for (uint64_t seed = 0; seed < 2; ++seed) {
      // The door's limit alone takes 121 s.
      CrowdSimulation simulation(sketch.format_scenario(220), seed);
      EXPECT_EQ(run_inspected(simulation), "") << "tangent " << half_angle_tangent << ", seed " << seed;
    }
  }
}

TEST(KnownIssueTest, OpposedStreamsPassWhereNoTwoBodiesFit) {
  const uint64_t removal_count = count_dead_end_removals(false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(removal_count, 6), "removal_count");
}

/// The closed escalator sends a queue to the turnstile, which extends 1 m beyond the side of its stairs.
TEST(WideDoorTest, NobodyStaysBehindADoorThatIsWiderThanItsStairs) {
  constexpr std::string_view kEventsKey = "events:\n";
  std::string yaml = make_random_building(40);
  yaml.insert(yaml.find(kEventsKey) + kEventsKey.size(), "  - {time: 30, close: belt}\n");
  CrowdSimulation simulation(yaml, 25);
  simulation.advance_to_end();
  const auto agent_count = std::ranges::count_if(simulation.get_entities(), &Entity::is_agent);
  EXPECT_EQ(agent_count, 0);
}

TEST(KnownIssueTest, CounterflowOfMixedBodiesClearsABentPassageInAMeanOfEightMinutes) {
  constexpr uint64_t kSeedCount = 24;
  ScenarioSketch sketch(0.414);
  sketch.add_item("profiles", "id: adult, radius: {uniform: [0.15, 0.25]}");
  const ScenarioSketch::Ring outline = {{0, 0},    {8, 0},   {8, 2},  {28.9, 2}, {28.9, 5}, {48, 5},
                                        {48, 0},   {56, 0},  {56, 8}, {48, 8},   {48, 5.9}, {28, 5.9},
                                        {28, 2.9}, {8, 2.9}, {8, 8},  {0, 8}};
  sketch.add_level("floor", 0, {outline});
  sketch.add_area("exits", "east", "floor", make_box(55, 3, 56, 6));
  sketch.add_area("exits", "west", "floor", make_box(0, 3, 1, 6));
  sketch.add_area("groups", "eastbound", "floor", make_box(2, 0, 6, 8), "count: 20, exits: [east]");
  sketch.add_area("groups", "westbound", "floor", make_box(50, 0, 54, 8), "count: 50, exits: [west]");
  const double mean_time_s = measure_mean_time_s(sketch.format_scenario(2000), kSeedCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(mean_time_s, 480), "mean_time_s");
}

TEST(KnownIssueTest, OneStepPassesAtMostTheFlowOfStairs) {
  ScenarioSketch sketch;
  sketch.add_level("upper", 0.17, {make_box(-8, -4, 0, 4)});
  sketch.add_level("lower", 0, {make_box(0.3, -4, 4, 4)});
  sketch.add_connector("step", "stairs", "upper", 0, "lower", 0.3, -0.5, 0.5);
  sketch.add_area("exits", "out", "lower", make_box(3, -4, 4, 4));
  sketch.add_area("groups", "crowd", "upper", make_box(-7, -4, -1, 4), "count: 100");
  const double flow = run_sketch(sketch).get_flow();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(flow, 1.33), "flow");
}

TEST(KnownIssueTest, SteepStairsAreSlowerThanShallowStairs) {
  // The flight's run is 8 m, so the slopes are 40 and 20 degrees.
  const double speed_ratio = measure_stair_speed(6.7, 1, 0, 1) / measure_stair_speed(2.9, 1, 0, 1);
  ASSERT_GT(speed_ratio, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(speed_ratio, 0.9), "speed_ratio");
}

}  // namespace
}  // namespace throng
