#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "random_sketch.h"

namespace throng {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr auto make_box = ScenarioSketch::make_box;

/// Three pedestrians of `speed` in front of a connector.
RandomSketch make_flight(uint32_t seed, const std::string& kind, double rise, double run, double speed) {
  RandomSketch sketch(seed);
  sketch.add_item("profiles", fmt::format("id: adult, speed: {}", speed));
  sketch.add_level("start", 0, {make_box(-2, -1, 0, 1)});
  sketch.add_level("end", rise, {make_box(run, -1, run + 2, 1)});
  sketch.add_connector("flight", kind, "start", 0, "end", run, -0.6, 0.6);
  sketch.add_area("exits", "out", "end", make_box(run + 1, -1, run + 2, 1));
  sketch.add_area("groups", "crowd", "start", make_box(-2, -1, 0, 1), "count: 3");
  return sketch;
}

TEST(ConnectorSlope, ASteepConnectorIsRefusedOrPassed) {
  for (const uint32_t seed : list_test_seeds(2)) {
    for (const char* kind : {"stairs", "ramp", "escalator, speed: 0.05", "escalator, speed: 2"}) {
      for (const auto& [rise, run] :
           {std::pair(0.5, 0.025), {3, 0.022}, {3, 0.03}, {3, 0.2}, {3, 0.43}, {3, 1}}) {
        for (const double speed : {0.05, 2.12, 5.0}) {
          SCOPED_TRACE(fmt::format("seed {}, {}, rise {}, run {}, speed {}", seed, kind, rise, run, speed));
          try {
            const RandomSketch sketch = make_flight(seed, kind, seed % 2 == 0 ? rise : -rise, run, speed);
            // The inspector bounds every step by the free speed, which a belt may exceed.
            EXPECT_EQ(run_sketch(sketch, speed > 2).removal_ticks.size(), 3);
          } catch (const InputError& error) {
            EXPECT_THAT(error.what(), HasSubstr("'flight': the connector is nearly vertical"));
            EXPECT_GT(rise / run, 125);
          }
        }
      }
    }
  }
}

TEST(ConnectorSlope, ALimitedDoorAtTheEndOfANearlyVerticalConnectorIsPassed) {
  for (const uint32_t seed : list_test_seeds(2)) {
    for (const char* kind : {"stairs", "ramp", "escalator"}) {
      for (const double run : {0.05, 0.15, 0.3, 0.5}) {
        SCOPED_TRACE(fmt::format("seed {}, {}, run {}", seed, kind, run));
        RandomSketch sketch = make_flight(seed, kind, seed % 2 == 0 ? 4 : -4, run, 1.3);
        sketch.add_door("gate", "end", {{run, -0.6}, {run, 0.6}}, "flow_limit: 0.1");
        const SketchOutcome outcome = run_sketch(sketch);
        ASSERT_EQ(outcome.removal_ticks.size(), 3);
        EXPECT_EQ(outcome.count_door_crossings(), 3);
        // Two intervals between grants are 17 s.
        EXPECT_GT(outcome.removal_ticks.back() - outcome.removal_ticks.front(), 12 * kTicksPerSecond);
      }
    }
  }
}

TEST(ConnectorSlope, DoorsAtBothEndsOfASteepConnectorCountAndLimit) {
  for (const uint32_t seed : list_test_seeds(2)) {
    RandomSketch sketch = make_flight(seed, "stairs", seed % 2 == 0 ? 1.6 : -1.6, 1, 1.3);
    sketch.add_door("first", "start", {{0, -0.6}, {0, 0.6}}, "flow_limit: 1.33");
    sketch.add_door("second", "end", {{1, -0.6}, {1, 0.6}}, "flow_limit: 0.1");
    const SketchOutcome outcome = run_sketch(sketch);
    ASSERT_EQ(outcome.removal_ticks.size(), 3);
    EXPECT_EQ(outcome.count_door_crossings(), 6);
    EXPECT_GT(outcome.removal_ticks.back() - outcome.removal_ticks.front(), 12 * kTicksPerSecond);
  }
}

/// 20 against 3 pedestrians on a ramp that rises 10 m over 0.3 m.
std::string format_opposed_streams() {
  RandomSketch sketch(1);
  sketch.add_item("profiles", "id: adult, radius: 0.3");
  sketch.add_level("low", 0, {make_box(-10, -4, 0, 4)});
  sketch.add_level("high", 10, {make_box(0.3, -4, 10, 4)});
  sketch.add_connector("flight", "ramp", "low", 0, "high", 0.3, -0.6, 0.6);
  sketch.add_area("exits", "west", "low", make_box(-10, -1, -9, 1));
  sketch.add_area("exits", "east", "high", make_box(9, -1, 10, 1));
  sketch.add_area("groups", "ascending", "low", make_box(-8, -4, -2, 4), "count: 20, exits: [east]");
  sketch.add_area("groups", "descending", "high", make_box(2, -4, 8, 4), "count: 3, exits: [west]");
  return sketch.format_scenario(600);
}

TEST(KnownIssueTest, BodiesDoNotOverlapOnANearlyVerticalConnector) {
  std::string violation;
  for (uint64_t seed = 0; seed < 16 && violation.empty(); ++seed) {
    CrowdSimulation simulation(format_opposed_streams(), seed);
    const StepInspector inspector(simulation);
    while (!simulation.is_finished() && violation.empty()) {
      simulation.advance_tick();
      violation = inspector.find_violation();
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, ""), "overlaps");
}

TEST(KnownIssueTest, OpposedStreamsPassOnANearlyVerticalConnector) {
  size_t remaining_count = 0;
  for (uint64_t seed = 0; seed < 16 && remaining_count == 0; ++seed) {
    CrowdSimulation simulation(format_opposed_streams(), seed);
    simulation.advance_to_end();
    remaining_count = simulation.get_agent_count();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(remaining_count, 0), "remaining_count");
}

TEST(ConnectorSlope, TheInnerCornerOfAWinderIsNoError) {
  ScenarioSketch sketch;
  sketch.add_level("start", 0, {make_box(0.05, -3, 2, 0)});
  sketch.add_level("end", 0.8, {make_box(-3, 0.05, 0, 2)});
  sketch.add_item("connectors",
                  "id: winder, from: {level: start, edge: [[0.05, 0], [2, 0]]}, to: {level: end, edge: [[0, "
                  "0.05], [0, 2]]}");
  sketch.add_area("exits", "out", "end", make_box(-3, 0, -2, 2));
  sketch.add_area("groups", "crowd", "start", make_box(0, -3, 2, 0), "count: 10");
  EXPECT_EQ(run_sketch(sketch).removal_ticks.size(), 10);
}

TEST(ConnectorSlope, AnInclineAgainstTheElevationsIsRefused) {
  EXPECT_THAT([] { run_sketch(make_flight(0, "stairs, incline: down", 3, 6, 1)); },
              ThrowsMessage<InputError>(HasSubstr("'incline' contradicts")));
}

}  // namespace
}  // namespace throng
