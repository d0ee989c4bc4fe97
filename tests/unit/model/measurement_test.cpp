#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "storage/road_samples.h"
#include "support/crowd_simulation.h"

namespace throng {
namespace {

uint64_t get_keyed_count(const StepTally& tally, TallyKind kind, uint64_t index) {
  for (const auto [entry_index, count] : tally.get_counts(kind)) {
    if (entry_index == index) return count;
  }
  return 0;
}

/// Forward and backward.
std::pair<uint64_t, uint64_t> count_crossings(const StepTally& tally, TallyKind kind, uint64_t line) {
  return {get_keyed_count(tally, kind, 2 * line), get_keyed_count(tally, kind, 2 * line + 1)};
}

/// Two opposing crowds cross a concave area, whose counter-clockwise outline is also a line. Some start on
/// it.
constexpr const char* kCounterflowScenario = R"yaml(
levels: [{id: hall, walkable: "POLYGON ((0 0, 30 0, 30 12, 0 12, 0 0))"}]
exits:
  - {id: east, area: "POLYGON ((29 0, 30 0, 30 12, 29 12, 29 0))"}
  - {id: west, area: "POLYGON ((0 0, 1 0, 1 12, 0 12, 0 0))"}
groups:
  - {id: eastward, area: "POLYGON ((2 0, 9 0, 9 12, 2 12, 2 0))", count: 70, exits: [east]}
  - {id: westward, area: "POLYGON ((21 0, 28 0, 28 12, 21 12, 21 0))", count: 50, exits: [west]}
  - {id: on-edges, positions: [[10, 2], [10, 5], [12, 2], [20, 2], [20, 9], [15, 6], [10, 10]], exits: [east]}
measurements:
  - {id: area, area: "POLYGON ((10 2, 20 2, 20 10, 15 6, 10 10, 10 2))"}
  - {id: outline, line: [[10, 2], [20, 2], [20, 10], [15, 6], [10, 10], [10, 2]]}
  - {id: exit-border, line: [[29, 0], [29, 12]]}
)yaml";

TEST(Measurements, TheCrossingsOfAClosedLineBalanceTheOccupancyOfItsArea) {
  CrowdSimulation simulation(kCounterflowScenario);
  simulation.advance_tick();
  const uint64_t initial_count = get_keyed_count(simulation.get_total(), TallyKind::kAreaPedestrians, 0);
  uint64_t peak_count = 0;
  while (!simulation.is_finished()) {
    const auto [outward_count, inward_count] =
        count_crossings(simulation.get_total(), TallyKind::kLinePedestrians, 1);
    simulation.advance_tick();
    if (!is_area_sample_due(simulation.get_tick() - 1)) continue;
    const uint64_t count = get_keyed_count(simulation.get_output().tally, TallyKind::kAreaPedestrians, 0);
    ASSERT_EQ(count, initial_count + inward_count - outward_count) << "tick " << simulation.get_tick();
    peak_count = std::max(peak_count, count);
  }
  EXPECT_GT(peak_count, 30);
  EXPECT_THAT(count_crossings(simulation.get_total(), TallyKind::kLinePedestrians, 2), testing::Pair(77, 0));
}

TEST(Measurements, ChangeNoTrajectory) {
  const std::string text = kCounterflowScenario;
  CrowdSimulation measured(text);
  CrowdSimulation unmeasured(text.substr(0, text.find("measurements:")));
  measured.advance_to_tick(200);
  unmeasured.advance_to_tick(200);
  EXPECT_EQ(measured.get_entities(), unmeasured.get_entities());
}

TEST(Measurements, CountOnlyTheAgentsThatAreNearestToTheirLevel) {
  CrowdSimulation simulation(R"yaml(
levels:
  - {id: ground, walkable: "POLYGON ((0 0, 30 0, 30 6, 0 6, 0 0))"}
  - {id: upper, elevation: 4, walkable: "POLYGON ((0 0, 10 0, 10 6, 0 6, 0 0))"}
connectors:
  - {id: stairs, kind: stairs, from: {level: upper, edge: [[10, 4], [10, 6]]}, to: {level: ground, edge: [[18, 4], [18, 6]]}}
exits: [{id: east, level: ground, area: "POLYGON ((29 0, 30 0, 30 6, 29 6, 29 0))"}]
groups:
  - {id: above, level: upper, positions: [[1, 1], [2, 2], [3, 3]]}
  - {id: below, level: ground, positions: [[1, 1], [2, 2]]}
measurements:
  - {id: upper-room, level: upper, area: "POLYGON ((0 0, 5 0, 5 6, 0 6, 0 0))"}
  - {id: lower-room, level: ground, area: "POLYGON ((0 0, 5 0, 5 6, 0 6, 0 0))"}
  - {id: upper-steps, level: upper, line: [[12, 0], [12, 6]]}
  - {id: below-steps, level: ground, line: [[12, 6], [12, 0]]}
)yaml");
  simulation.advance_tick();
  EXPECT_EQ(get_keyed_count(simulation.get_total(), TallyKind::kAreaPedestrians, 0), 3);
  EXPECT_EQ(get_keyed_count(simulation.get_total(), TallyKind::kAreaPedestrians, 1), 2);
  simulation.advance_to_end();
  EXPECT_THAT(count_crossings(simulation.get_total(), TallyKind::kLinePedestrians, 2), testing::Pair(3, 0));
  EXPECT_THAT(count_crossings(simulation.get_total(), TallyKind::kLinePedestrians, 3), testing::Pair(0, 2));
}

/// A two-way street of three roads, of which the second is drawn in the opposite direction. The third is
/// within a junction.
constexpr const char* kStreetScenario = R"yaml(
levels: [{id: ground, walkable: "POLYGON ((0 -8, 600 -8, 600 8, 0 8, 0 -8))"}]
roads:
  - {id: first, line: [[0, 0], [200, 0]], speed_limit: 10}
  - {id: reversed, line: [[400, 0], [200, 0]], speed_limit: 10}
  - {id: link, line: [[400, 0], [403, 0]], speed_limit: 10}
  - {id: last, line: [[403, 0], [600, 0]], speed_limit: 10}
  - {id: north, line: [[400, 0], [400, 100]], speed_limit: 10}
  - {id: south, line: [[403, 0], [403, -100]], speed_limit: 10}
exits: [{id: east, area: "POLYGON ((590 -8, 600 -8, 600 8, 590 8, 590 -8))"}]
vehicles:
  - {id: eastward, count: 20, from: [0, 0], end: 100}
  - {id: southward, count: 1, from: [400, 100], to: [403, -100], start: 200}
  - {id: westward, count: 5, from: [300, 0], to: [0, 0], end: 100}
measurements:
  - {id: screenline, line: [[100, -8], [100, 8]]}
  - {id: exit-border, line: [[590, -8], [590, 8]]}
)yaml";

TEST(Measurements, LinesCountVehiclesByDirectionUpToTheBorderOfAnExit) {
  CrowdSimulation simulation(kStreetScenario);
  simulation.advance_to_end();
  EXPECT_THAT(count_crossings(simulation.get_total(), TallyKind::kLineVehicles, 0), testing::Pair(20, 5));
  EXPECT_THAT(count_crossings(simulation.get_total(), TallyKind::kLineVehicleOccupants, 0),
              testing::Pair(20, 5));
  EXPECT_THAT(count_crossings(simulation.get_total(), TallyKind::kLineVehicles, 1), testing::Pair(20, 0));
}

TEST(RoadSamples, AddUpToTheDistanceDrivenInEachDirectionOfEachRoad) {
  CrowdSimulation simulation(kStreetScenario);
  std::vector<RoadSample> samples;
  for (; !simulation.is_finished(); simulation.advance_tick()) {
    uint32_t vehicle_count = 0;
    for (const RoadSample& sample :
         simulation.get_model().sample_roads(simulation.get_tick(), simulation.get_entities()))
      vehicle_count += samples.emplace_back(sample).vehicle_count;
    ASSERT_EQ(vehicle_count, simulation.get_agent_count());
  }
  merge_road_samples(samples);
  // A speed in centimetres per second is the millimetres of a tick.
  std::map<uint32_t, double> distances_m;
  for (const RoadSample& sample : samples) distances_m[sample.directed_road] = sample.speed_sum / 1000.0;
  const auto is_distance = [](uint32_t road, double metres, double tolerance = 0.06) {
    return testing::Pair(road, testing::DoubleNear(metres, tolerance * metres));
  };
  EXPECT_THAT(distances_m, testing::ElementsAre(is_distance(0, 20 * 200), is_distance(1, 5 * 200),
                                                is_distance(2, 5 * 100), is_distance(3, 20 * 200),
                                                is_distance(4, 21 * 3, 0.2), is_distance(6, 20 * 187),
                                                is_distance(9, 100, 0.1), is_distance(10, 100, 0.1)));
}

}  // namespace
}  // namespace throng
