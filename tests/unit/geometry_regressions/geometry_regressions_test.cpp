#include <gmock/gmock.h>

#include "support/crowd_invariants.h"
#include "support/crowd_scenarios.h"

// Inputs of the kinds that broke other simulators, from scenario text to the end of the run. A comment names
// the public report. Each runs axis-aligned and at oblique angles.

namespace throng {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr auto make_box = ScenarioSketch::make_box;

class GeometryRegression : public testing::TestWithParam<double> {
 protected:
  /// Returns the last tick of a run in which everyone leaves and no invariant is violated.
  static Tick expect_evacuation(const std::string& scenario_text) {
    CrowdSimulation simulation(scenario_text);
    EXPECT_EQ(run_inspected(simulation), "");
    return simulation.get_tick();
  }

  ScenarioSketch sketch_{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Angles, GeometryRegression, testing::Values(0.0, 0.13, -0.41));

// JuPedSim 1131.
TEST_P(GeometryRegression, TouchingPillarsFormOneObstacle) {
  sketch_.add_level("hall", 0,
                    {make_box(0, 0, 20, 10), make_box(9, 0, 11, 3), make_box(9, 3, 11, 5),
                     make_box(9.5, 5, 10.5, 6), make_box(10.5, 6, 11.5, 8)});
  sketch_.add_area("exits", "out", "hall", make_box(19, 0, 20, 10));
  sketch_.add_area("groups", "crowd", "hall", make_box(0, 0, 9, 10), "count: 100");
  sketch_.add_door("gap", "hall", {{11, 8}, {11, 10}});
  CrowdSimulation simulation(sketch_.format_scenario(200));
  EXPECT_EQ(run_inspected(simulation), "");
  EXPECT_GE(simulation.get_total().door_counts.get_entries()[0].count, 100U);
}

// JuPedSim 426; the geometry is that of RiMEA test 15.
TEST_P(GeometryRegression, CornerTakesBetweenTheShortAndTheLongStraight) {
  const auto measure_ticks = [&](const ScenarioSketch::Ring& walkable, const ScenarioSketch::Ring& exit) {
    ScenarioSketch sketch = sketch_;
    sketch.add_level("hall", 0, {walkable});
    sketch.add_area("exits", "out", "hall", exit);
    sketch.add_area("groups", "crowd", "hall", make_box(0, 0, 20, 6), "count: 500, profile: even");
    sketch.add_item("profiles", "id: even, speed: 1.34");
    return expect_evacuation(sketch.format_scenario(300));
  };
  const Tick corner_ticks =
      measure_ticks({{0, 0}, {20, 0}, {20, 34}, {30, 34}, {30, 54}, {0, 54}}, make_box(29, 34, 30, 54));
  EXPECT_GT(corner_ticks, measure_ticks(make_box(0, 0, 20, 44), make_box(0, 43, 20, 44)));
  EXPECT_LT(corner_ticks, measure_ticks(make_box(0, 0, 20, 75.4), make_box(0, 74.4, 20, 75.4)));
}

// JuPedSim 1281.
TEST_P(GeometryRegression, TargetInsideAPillarIsAnErrorAtLoad) {
  sketch_.add_level("hall", 0, {make_box(0, 0, 20, 10), make_box(9, 4, 11, 6)});
  sketch_.add_area("exits", "hidden", "hall", make_box(9, 4, 11, 6));
  sketch_.add_area("zones", "waypoint", "hall", make_box(9.5, 4.5, 10.5, 5.5));
  sketch_.add_individuals("one", "hall", {{1, 1}});
  EXPECT_THAT([&] { compile_test_world(sketch_.format_scenario(10)); },
              ThrowsMessage<InputError>(testing::AllOf(HasSubstr("scenario.yaml:4: 'hidden'"),
                                                       HasSubstr("'waypoint': the zone at ("))));
}

// JuPedSim 81.
TEST_P(GeometryRegression, CrowdIsNotPushedThroughAThinPartition) {
  for (const double thickness : {0.05, 0.005}) {
    ScenarioSketch sketch = sketch_;
    sketch.add_level("hall", 0, {make_box(0, 0, 14, 12), make_box(7, 0, 7 + thickness, 11)});
    sketch.add_area("exits", "out", "hall", make_box(7.5, 0, 9, 2));
    sketch.add_area("groups", "crowd", "hall", make_box(0, 0, 7, 11), "count: 300");
    expect_evacuation(sketch.format_scenario(600));
  }
}

// JuPedSim 276. A grid of 10 cm over the street's bounding box would have up to 200 million cells per exit.
TEST_P(GeometryRegression, LongDiagonalStreetWithFiftyExitsIsSmall) {
  sketch_.add_level("street", 0, {make_box(0, 0, 2000, 3)});
  for (int index = 0; index < 50; ++index) {
    sketch_.add_area("exits", fmt::format("exit-{}", index), "street",
                     make_box(40 * index + 19, 0, 40 * index + 21, 1));
    sketch_.add_area("groups", fmt::format("group-{}", index), "street",
                     make_box(40 * index, 0, 40 * index + 40, 3),
                     fmt::format("count: 10, exits: [exit-{}]", index));
  }
  EXPECT_LT(compile_test_world(sketch_.format_scenario(200))->get_file().get_bytes().size(), 1000000U);
  expect_evacuation(sketch_.format_scenario(200));
}

// JuPedSim 832; the door that closes is drawn short of its jambs.
TEST_P(GeometryRegression, QueueLeavesAnImpreciseDoorThatCloses) {
  sketch_.add_level("hall", 0,
                    {make_box(0, 0, 15, 10), make_box(10, 0, 10.2, 2), make_box(10, 3.2, 10.2, 7),
                     make_box(10, 8, 10.2, 10)});
  sketch_.add_door("south", "hall", {{10.1, 2.25}, {10.1, 3.1}});
  sketch_.add_door("north", "hall", {{10.1, 6.5}, {10.1, 8.5}});
  sketch_.add_area("exits", "out", "hall", make_box(14, 0, 15, 10));
  sketch_.add_area("groups", "crowd", "hall", make_box(0, 0, 10, 10), "count: 100");
  sketch_.add_item("events", "time: 10, close: south");
  expect_evacuation(sketch_.format_scenario(300));
}

TEST_P(GeometryRegression, FullSeatRowsEmpty) {
  std::vector<ScenarioSketch::Ring> rings = {make_box(0, 0, 11.2, 9)};
  for (int row = 0; row < 10; ++row) rings.push_back(make_box(0, 0.5 + 0.8 * row, 10, 0.8 + 0.8 * row));
  sketch_.add_level("stand", 0, rings);
  sketch_.add_area("exits", "out", "stand", make_box(0, 8, 1, 9));
  sketch_.add_area("groups", "fans", "stand", make_box(0, 0, 10, 8), "count: 200");
  expect_evacuation(sketch_.format_scenario(600));
}

// Repeated and collinear vertices, a spike, a clockwise shell, a hairline hole, a stray island, and an exit
// and a group that reach beyond the walls.
TEST_P(GeometryRegression, UntidyDrawingEvacuates) {
  sketch_.add_level("hall", 0,
                    {{{0, 0},
                      {0, 10},
                      {0, 10},
                      {7, 10},
                      {7, 14},
                      {7, 10},
                      {12, 10.001},
                      {20, 10},
                      {20, 0},
                      {9.001, 0},
                      {9, 0}},
                     {{10, 0}, {10.001, 0}, {10.001, 10}, {10, 10}},
                     make_box(30, 30, 31, 31),
                     make_box(14, -1, 15, 4)});
  sketch_.add_area("exits", "out", "hall", make_box(19.5, 4, 25, 6));
  sketch_.add_area("groups", "crowd", "hall", make_box(-5, -5, 9, 15), "count: 100");
  expect_evacuation(sketch_.format_scenario(200));
}

}  // namespace
}  // namespace throng
