#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "support/crowd_experiments.h"
#include "support/crowd_invariants.h"

namespace throng {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;

constexpr auto kBox = ScenarioSketch::make_box;
constexpr int kSeedCount = 10;

TEST(Experiments, CorridorSpeedIsWithin15CentimetresPerSecond) {
  for (const auto& [density, speed] : kMeasuredCorridorSpeeds) {
    EXPECT_NEAR(measure_corridor_speed(1.8, density, 0, kSeedCount), speed, 0.15) << "density " << density;
  }
}

// The range is from Weidmann's capacity to the highest flow of the corridor experiments.
TEST(Experiments, WideStreetCarriesNoMoreThanACorridor) {
  EXPECT_THAT(2 * measure_corridor_speed(10, 2, 0, 2), AllOf(Ge(1.22), Le(1.6)));
}

TEST(Experiments, DoorFlowIsWithin15Percent) {
  for (const auto& [width, flow] : kMeasuredDoorFlows) {
    EXPECT_NEAR(measure_door_flow(width, 0, kSeedCount), flow, 0.15 * flow) << "width " << width;
  }
}

TEST(Experiments, CounterflowFormsLanes) {
  EXPECT_NEAR(measure_counterflow_speed(1, 0, kSeedCount), 1.04, 0.15);
  CrowdSimulation simulation(make_corridor(4, 1, true).format_scenario(60));
  EXPECT_LT(measure_lane_order(simulation), 0.45);
  simulation.advance_to_tick(250);
  EXPECT_GT(measure_lane_order(simulation), 0.8);
}

TEST(Experiments, OpposedCrowdsPassEachOtherAtARealisticDensity) {
  const OpposedCrowdResult result = measure_opposed_crowds(1000, 1);
  EXPECT_LT(result.peak_density, 7);
  EXPECT_GT(result.flow, 0.7);
}

TEST(Experiments, StairSpeedsAreInFruinsRanges) {
  // Equal samples of people: alone, and in crowds.
  for (const auto& [count, seed_count] : {std::pair(1, 300), std::pair(100, 3)}) {
    EXPECT_THAT(measure_stair_speed(4, count, 0, seed_count), AllOf(Ge(0.32), Le(0.58))) << "count " << count;
    EXPECT_THAT(measure_stair_speed(-4, count, 0, seed_count), AllOf(Ge(0.42), Le(0.81)))
        << "count " << count;
  }
}

TEST(Experiments, StairFlowIsWithin15PercentOfTheDesignValues) {
  for (const double width : {1.2, 2.4, 5.0}) {
    SCOPED_TRACE(fmt::format("width {}", width));
    EXPECT_NEAR(measure_stair_flow(width, 6, false, 0, 1), kStairsDownFlow, 0.15 * kStairsDownFlow);
    EXPECT_NEAR(measure_stair_flow(width, 6, true, 0, 1), kStairsUpFlow, 0.15 * kStairsUpFlow);
  }
}

TEST(Experiments, NarrowAndShortFlightsStayUnderTheMaximumFlow) {
  for (const auto& [width, run] : {std::pair(0.8, 6.0), {0.8, 1.5}, {1.2, 0.9}, {3, 0.6}, {3, 2}}) {
    EXPECT_THAT(measure_stair_flow(width, run, false, 0, 2), AllOf(Ge(0.8), Le(kMaxStairsFlow)))
        << "width " << width << ", run " << run;
  }
}

/// A 40 m hall whose whole east side is the exit.
ScenarioSketch make_hall() {
  ScenarioSketch sketch;
  sketch.add_level("floor", 0, {kBox(0, 0, 40, 10)});
  sketch.add_area("exits", "out", "floor", kBox(39, 0, 40, 10));
  sketch.add_item("profiles", "id: steady, speed: 1.5");
  return sketch;
}

TEST(Range, NeighborCountsUpTo3Metres) {
  const auto step_once = [](double neighbor_x) {
    ScenarioSketch sketch = make_hall();
    sketch.add_individuals("walker", "floor", {{5, 5}}, "profile: steady");
    sketch.add_individuals("bystander", "floor", {{neighbor_x, 5.2}}, "start_delay: 40");
    CrowdSimulation simulation(sketch.format_scenario(60));
    simulation.advance_tick();
    return std::pair(*simulation.find_entity(0), simulation.get_output().tally.neighbor_count);
  };
  const auto alone = step_once(30);
  EXPECT_EQ(step_once(7.995), alone);
  EXPECT_EQ(step_once(7.99).second, 2);
  EXPECT_NE(step_once(7.9).first, alone.first);
}

/// The first step of a walker that starts in a tick without periodic rules, 1.3 m behind someone who stands.
/// Another 19 stand on an arc of `radius` round it, whose middle is `angle` to the left of its direction.
Point2 step_beside_arc(double radius, double angle) {
  ScenarioSketch sketch = make_hall();
  sketch.add_individuals("walker", "floor", {{5, 5}}, "profile: steady, start_delay: 0.3");
  ScenarioSketch::Ring positions = {{6.3, 5}};
  for (int index = -9; index <= 9; ++index) {
    const double direction = angle + index * 0.11;
    positions.push_back({5 + radius * std::cos(direction), 5 + radius * std::sin(direction)});
  }
  sketch.add_individuals("bystanders", "floor", positions, "start_delay: 100");
  CrowdSimulation simulation(sketch.format_scenario(60));
  simulation.advance_to_tick(4);
  return {simulation.find_entity(0)->vx, simulation.find_entity(0)->vy};
}

TEST(Range, DistantNeighborsActFromEveryDirection) {
  constexpr double kLeft = std::numbers::pi / 2;
  const Point2 baseline = step_beside_arc(4, 0);
  for (int quadrant = 0; quadrant < 4; ++quadrant) {
    EXPECT_EQ(step_beside_arc(3.003, quadrant * kLeft), baseline) << "quadrant " << quadrant;
  }
  EXPECT_GT(step_beside_arc(2.9, 2 * kLeft).x, baseline.x);
  EXPECT_LT(step_beside_arc(2.9, 0).x, baseline.x);
  EXPECT_LT(step_beside_arc(2.9, kLeft).y, baseline.y);
  EXPECT_GT(step_beside_arc(2.9, -kLeft).y, baseline.y);
}

TEST(PreMovement, WalkerStartsOnTimeAndReachesFreeSpeed) {
  ScenarioSketch sketch = make_hall();
  sketch.add_individuals("walker", "floor", {{5, 5}}, "profile: steady, start_delay: 12.3");
  CrowdSimulation simulation(sketch.format_scenario(60));
  const Point3 start = simulation.find_entity(0)->position;
  simulation.advance_to_tick(123);
  EXPECT_EQ(simulation.find_entity(0)->position, start);
  simulation.advance_tick();
  EXPECT_GT(simulation.find_entity(0)->vx, 0);
  simulation.advance_to_tick(140);
  EXPECT_NEAR(simulation.find_entity(0)->vx, 150, 1);
}

TEST(Speed, SlowestWalkersMoveInCompany) {
  ScenarioSketch sketch = make_hall();
  sketch.add_item("profiles", "id: slowest, speed: 0.05");
  sketch.add_individuals("walkers", "floor", {{5, 4}, {5, 4.9}, {5, 5.8}, {5, 6.7}}, "profile: slowest");
  CrowdSimulation simulation(sketch.format_scenario(60));
  EXPECT_NEAR(measure_mean_speed(simulation, 0, 40, 20, 100), 0.05, 0.005);
}

TEST(Connectors, EscalatorMovesAtBeltSpeedAndRampAtFreeSpeedAlongTheSlope) {
  for (const auto& [kind, expected_speed] : {std::pair("escalator", 0.4), std::pair("ramp", 1.2)}) {
    ScenarioSketch sketch;
    sketch.add_level("lower", 0, {kBox(-4, -2, 0, 2)});
    sketch.add_level("upper", 6, {kBox(8, -2, 12, 2)});
    sketch.add_connector("link", kind, "lower", 0, "upper", 8, -0.6, 0.6);
    sketch.add_area("exits", "out", "upper", kBox(11, -2, 12, 2));
    sketch.add_item("profiles", "id: steady, speed: 1.5");
    sketch.add_individuals("walker", "lower", {{-2, 0}}, "profile: steady");
    CrowdSimulation simulation(sketch.format_scenario(60));
    EXPECT_NEAR(measure_mean_speed(simulation, 2, 7, 0, 300), expected_speed, 0.02) << kind;
  }
}

TEST(Doors, EachPersonIsCountedOnce) {
  for (const double width : {0.6, 1.0, 3.0}) {
    CrowdSimulation simulation(make_bottleneck(width).format_scenario(600));
    const auto agent_count = static_cast<uint32_t>(simulation.get_agent_count());
    simulation.advance_to_end();
    EXPECT_THAT(simulation.get_total().door_counts.get_entries(),
                ElementsAre(SparseCounts::Entry{0, agent_count}));
  }
}

TEST(Doors, FlowLimitIsRespectedAndAlmostReached) {
  for (const double width : {1.0, 2.5, 5.0}) {
    const ScenarioSketch sketch = make_bottleneck(width, "flow_limit: 1.33");
    for (uint64_t seed = 0; seed < 3; ++seed) {
      EXPECT_THAT(average_over_seeds(sketch, seed, 1, measure_door_rate) / width, AllOf(Ge(1.2), Le(1.33)))
          << "width " << width << ", seed " << seed;
    }
  }
}

// JuPedSim 292.
TEST(Doors, EnclosedCrowdIsTrappedUntilTheDoorOpens) {
  ScenarioSketch sketch = make_bottleneck(1);
  sketch.add_item("events", "time: 0, close: door");
  CrowdSimulation enclosed(sketch.format_scenario(600));
  enclosed.advance_to_end();
  EXPECT_LT(enclosed.get_tick(), 10);
  EXPECT_EQ(enclosed.get_output().tally.trapped_count, 150);

  sketch.add_item("events", "time: 60, open: door");
  CrowdSimulation released(sketch.format_scenario(600));
  released.advance_to_tick(600);
  EXPECT_FALSE(released.is_finished());
  EXPECT_EQ(released.get_agent_count(), 150);
  EXPECT_EQ(run_inspected(released), "");
}

TEST(Births, AreSpreadEvenlyOverTheInterval) {
  ScenarioSketch sketch = make_hall();
  sketch.add_area("sources", "arrivals", "floor", kBox(0, 0, 10, 10), "count: 100, start: 10, end: 30");
  CrowdSimulation simulation(sketch.format_scenario(200));
  simulation.advance_to_tick(99);
  EXPECT_EQ(simulation.get_total().birth_count, 0);
  EXPECT_FALSE(simulation.is_finished());
  simulation.advance_to_tick(200);
  EXPECT_NEAR(static_cast<double>(simulation.get_total().birth_count), 50, 3);
}

TEST(Births, AreNotBlockedByPeopleWhoWaitInTheSourceArea) {
  ScenarioSketch sketch = make_hall();
  sketch.add_area("zones", "stand", "floor", kBox(0, 0, 20, 10));
  sketch.add_area("sources", "arrivals", "floor", kBox(0, 0, 20, 10),
                  "count: 500, start: 0, end: 100, via: [{zone: stand, until: 150}]");
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    CrowdSimulation simulation(sketch.format_scenario(400), seed);
    simulation.advance_to_tick(1050);
    EXPECT_EQ(simulation.get_total().birth_count, 500) << "seed " << seed;
    EXPECT_EQ(run_inspected(simulation), "") << "seed " << seed;
  }
}

TEST(Births, WithoutFreeSpaceAreDelayedAndNeverDropped) {
  ScenarioSketch sketch = make_hall();
  for (const char* id : {"first", "second"}) {
    sketch.add_area("sources", id, "floor", kBox(0, 0, 2, 2), "count: 150, start: 0, end: 1");
  }
  CrowdSimulation simulation(sketch.format_scenario(600));
  const StepInspector inspector(simulation);
  std::set<EntityId> ids;
  Tick last_birth_tick = 0;
  while (!simulation.is_finished()) {
    simulation.advance_tick();
    ASSERT_EQ(inspector.find_violation(), "");
    for (const Entity& birth : simulation.get_output().births) {
      EXPECT_TRUE(ids.insert(birth.id).second);
      last_birth_tick = simulation.get_tick();
    }
  }
  EXPECT_EQ(ids.size(), 300);
  EXPECT_GT(last_birth_tick, 100);
  EXPECT_TRUE(simulation.get_entities().empty());
}

}  // namespace
}  // namespace throng
