// Vehicles that repeat streets, cross closed roads or do not start (the limits in docs/roads.md,
// docs/vehicles.md and docs/vehicle-routes.md).

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>

#include "scenario_text.h"

namespace throng {
namespace {

// All queues of the grid lead to one road out, and each new table can favour another of them.
TEST(KnownIssueTest, NoVehicleInACongestedGridDrivesAStreetTwice) {
  constexpr int kNodeCount = 4;
  constexpr double kBlockLength = 150;
  constexpr double kSide = (kNodeCount - 1) * kBlockLength;
  ScenarioText text(1);
  text.add_road({{kSide, 0}, {kSide + kBlockLength, 0}}, 1, false);
  for (int line = 0; line < kNodeCount; ++line) {
    const double offset = line * kBlockLength;
    for (int index = 0; index + 1 < kNodeCount; ++index) {
      const double start = index * kBlockLength;
      text.add_road({{start, offset}, {start + kBlockLength, offset}}, 1, false);
      text.add_road({{offset, start}, {offset, start + kBlockLength}}, 1, false);
      text.add_flow({start + kBlockLength / 2, offset}, {kSide + kBlockLength, 0}, 50, 60);
    }
  }
  TrafficRun run(text.format_scenario());
  std::map<EntityId, std::vector<uint32_t>> driven_streets;
  size_t repetition_count = 0;
  run.run_to_end([&](const Entity& vehicle) {
    if (!is_decision_tick(run.get_tick())) return;
    const uint32_t street = run.get_network().lanes[run.decode_vehicle(vehicle).lane].street;
    std::vector<uint32_t>& streets = driven_streets[vehicle.id];
    if (!streets.empty() && streets.back() == street) return;
    if (std::ranges::find(streets, street) != streets.end()) ++repetition_count;
    streets.push_back(street);
  });
  ASSERT_EQ(run.count_unfinished(), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repetition_count, 0), "repetition_count");
}

TEST(KnownIssueTest, AVehicleStartsIntoAMovingQueue) {
  constexpr uint32_t kResidentCohort = 1;
  constexpr double kDueSeconds = 120;
  // The queue before the merge at x = 0 extends over the origin at x = -100 m.
  TrafficRun run(kRemoteLevel + fmt::format(R"yaml(
roads:
  - {{id: main, line: [[-400, 0], [0, 0], [100, 0]], oneway: true}}
  - {{id: side, line: [[-300, -300], [0, 0]], oneway: true}}
vehicles:
  - {{id: through, count: 150, from: [-380, 0], to: [100, 0]}}
  - {{id: resident, count: 1, from: [-100, 0], to: [100, 0], start: {0}, end: {0}}}
  - {{id: merging, count: 150, from: [-280, -280], to: [100, 0]}}
)yaml",
                                            kDueSeconds));
  run.run_to_end();
  ASSERT_EQ(run.count_unfinished(), 0);
  const auto resident = std::ranges::find_if(
      run.get_trips(), [](const auto& entry) { return entry.second.first.cohort == kResidentCohort; });
  ASSERT_NE(resident, run.get_trips().end());
  const double wait_seconds =
      static_cast<double>(resident->second.birth_tick) / kTicksPerSecond - kDueSeconds;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(wait_seconds, 90), "wait_seconds");
}

// The vertices of the grid are 8 m apart, so it is one junction. Its only open path is a serpentine.
TEST(KnownIssueTest, AVehicleKeepsToTheOpenRoadsOfAJunctionWithManyPaths) {
  constexpr int kSize = 5;
  constexpr double kSpacing = 8;
  constexpr double kSide = (kSize - 1) * kSpacing;
  ScenarioText text(1);
  text.add_road({{-100, 0}, {0, 0}}, 1, false);
  text.add_road({{kSide, kSide}, {150, kSide}}, 1, false);
  text.add_flow({-100, 0}, {150, kSide}, 1, 0);
  std::vector<PlanePosition> closed_midpoints;
  for (int column = 0; column < kSize; ++column) {
    for (int row = 0; row < kSize; ++row) {
      const double x = column * kSpacing;
      const double y = row * kSpacing;
      if (row > 0) text.add_road({{x, y - kSpacing}, {x, y}}, 1, false);
      if (column == 0) continue;
      const std::string road = text.add_road({{x - kSpacing, y}, {x, y}}, 1, false);
      if (row == column % 2 * (kSize - 1)) continue;
      text.add_closure(road, 0);
      closed_midpoints.push_back({x - kSpacing / 2, y});
    }
  }
  TrafficRun run(text.format_scenario());
  size_t closed_road_passage_count = 0;
  TrafficRun::Position previous = {-100, 0};
  run.run_to_end([&](const Entity& vehicle) {
    const TrafficRun::Position position = run.locate_entity(vehicle);
    for (const auto& [x, y] : closed_midpoints) {
      if ((previous.x < x) != (position.x < x) && std::abs(position.y - y) < 3) ++closed_road_passage_count;
    }
    previous = position;
  });
  ASSERT_EQ(run.count_unfinished(), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(closed_road_passage_count, 0), "closed_road_passage_count");
}

}  // namespace
}  // namespace throng
