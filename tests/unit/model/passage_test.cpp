#include <gtest/gtest.h>

#include "support/crowd_invariants.h"
#include "support/passage_scenarios.h"

namespace throng {
namespace {

/// Runs `sketch` with a few seeds, each of which must be empty after `max_duration_s`.
void expect_clearance(const ScenarioSketch& sketch, double max_duration_s) {
  for (uint64_t seed = 0; seed < 2; ++seed) {
    CrowdSimulation simulation(sketch.format_scenario(max_duration_s), seed);
    EXPECT_EQ(run_inspected(simulation), "") << "seed " << seed;
  }
}

TEST(Passages, OpposedStreamsKeepRightWhereTwoBodiesFit) {
  ScenarioSketch sketch(0.3);
  sketch.add_item("profiles", "id: adult, radius: 0.25");
  add_rooms(sketch, 1.2, 20, 50, 50);
  expect_clearance(sketch, 180);
}

TEST(Passages, OpposedStreamsTakeTurnsInSingleFile) {
  ScenarioSketch sketch(-0.7);
  add_rooms(sketch, 0.5, 10, 60, 60);
  expect_clearance(sketch, 300);
}

TEST(Passages, OneStreamBacksOutOfALongSingleFile) {
  for (const int count : {1, 5}) {
    ScenarioSketch sketch(0.4);
    add_rooms(sketch, 0.5, 300, count, count);
    expect_clearance(sketch, 2400);
  }
}

TEST(Passages, AWaitingCrowdKeepsTheMouthOfASingleFileClear) {
  ScenarioSketch sketch(0.4);
  add_rooms(sketch, 0.5, 40, 100, 100);
  CrowdSimulation simulation(sketch.format_scenario(400));
  simulation.advance_to_end();
  EXPECT_EQ(simulation.get_agent_count(), 0);
}

TEST(Passages, DeepCrowdsMakeRoomAtTheMouths) {
  ScenarioSketch sketch;
  add_rooms(sketch, 0.44, 10, 220, 220);
  CrowdSimulation simulation(sketch.format_scenario(200));
  simulation.advance_to_end();
  EXPECT_GT(simulation.get_total().removal_count, 40);
}

TEST(Passages, OfficeWithCounterflowEmptiesInMinutes) {
  ScenarioSketch sketch(0.2);
  add_office(sketch, 1.2, 20);
  expect_clearance(sketch, 600);
}

// One visit takes about 10 s without any other visitor.
TEST(Passages, DeadEndIsVisitedInTurns) {
  for (const bool has_bend : {false, true}) {
    ScenarioSketch sketch(1.1);
    add_dead_end(sketch, 15, has_bend);
    expect_clearance(sketch, has_bend ? 450 : 300);
  }
}

TEST(Passages, RandomPassagesClear) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    CrowdSimulation simulation(make_random_passage(seed), seed);
    EXPECT_EQ(run_inspected(simulation), "") << "seed " << seed;
  }
}

/// Five bodies of `radius`, whose wide door closes and leaves a gap of `width`.
CrowdSimulation make_gap_simulation(double radius, double width, double half_angle_tangent) {
  const auto box = ScenarioSketch::make_box;
  ScenarioSketch sketch(half_angle_tangent);
  sketch.add_level("floor", 0, {box(0, 0, 12, 8), box(6, width, 6.2, 6)});
  sketch.add_door("door", "floor", {{6.1, 6}, {6.1, 8}});
  sketch.add_item("events", "time: 1, close: door");
  sketch.add_area("exits", "out", "floor", box(11, 0, 12, 8));
  sketch.add_item("profiles", fmt::format("id: adult, radius: {}, speed: 0.7", radius));
  sketch.add_area("groups", "group", "floor", box(0, 0, 4, 8), "count: 5");
  return CrowdSimulation(sketch.format_scenario(200));
}

TEST(Passages, BodyPassesAGapOfAboutItsWidthOrIsTrapped) {
  for (const double radius : {0.15, 0.35}) {
    for (const int margin_mm : {-3, 0, 1, 2, 3, 4, 6, 20}) {
      for (const double half_angle_tangent : {0.0, 0.3}) {
        SCOPED_TRACE(
            fmt::format("radius {}, margin {} mm, tangent {}", radius, margin_mm, half_angle_tangent));
        CrowdSimulation simulation =
            make_gap_simulation(radius, 2 * radius + margin_mm / 1000.0, half_angle_tangent);
        simulation.advance_to_end();
        EXPECT_EQ(simulation.get_output().tally.trapped_count, simulation.get_agent_count());
        if (margin_mm <= 0 || margin_mm >= 6) {
          EXPECT_EQ(simulation.get_agent_count(), margin_mm <= 0 ? 5 : 0);
        }
      }
    }
  }
}

}  // namespace
}  // namespace throng
