// Vehicles that circle, cross closed roads or do not start (F10 in journal/bugs, and the limits in
// docs/roads.md and docs/vehicles.md).

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>

#include "scenario_text.h"

namespace throng {
namespace {

// The fastest legal route has two U-turns on the road `short`.
TEST(KnownIssueTest, TenVehiclesLeaveByARouteWithUTurnsBehindViaRestrictions) {
  const auto count_unfinished = [](uint32_t vehicle_count) {
    TrafficRun run(fmt::format(R"yaml(
seed: 22
duration: 900
driving_side: left
levels: [{{id: ground, walkable: 'POLYGON ((9000 9000, 9010 9000, 9010 9010, 9000 9010, 9000 9000))'}}]
roads:
  - {{id: track, line: [[321, 240], [450, 228]], priority: 10, single_track: true}}
  - {{id: short, line: [[286, 250], [321, 240]], priority: 10}}
  - {{id: west, line: [[102, 282], [286, 250]], lanes: 2}}
  - {{id: west-end, line: [[93, 280], [102, 282]], priority: 10, speed_limit: 19.4, single_track: true}}
  - {{id: inbound, line: [[57, 165], [93, 280]], priority: 10, speed_limit: 19.4, oneway: true}}
  - {{id: outer, line: [[-13, 11], [57, 165]], lanes: 2, speed_limit: 8.3}}
  - {{id: outer-end, line: [[-13, 11], [-158, 49]], lanes: 2, priority: 10, speed_limit: 19.4}}
  - {{id: south, line: [[260, 128], [286, 250]], speed_limit: 8.3}}
  - {{id: south-east, line: [[260, 128], [417, 28]]}}
  - {{id: south-end, line: [[417, 28], [420, -86], [565, -125]], priority: 10, speed_limit: 19.4}}
turn_restrictions:
  - {{id: not-west, from: track, via: [short], to: west}}
  - {{id: only-south-east, from: south, to: south-east, only: true}}
  - {{id: not-south-east, from: short, via: [south], to: south-east}}
exits:
  - {{id: west-exit, area: 'POLYGON ((-161 46, -155 46, -155 52, -161 52, -161 46))'}}
  - {{id: south-exit, area: 'POLYGON ((562 -128, 568 -128, 568 -122, 562 -122, 562 -128))'}}
vehicles: [{{id: cars, count: {}, from: [373, 235]}}]
)yaml",
                               vehicle_count));
    run.run_to_end();
    return run.count_unfinished();
  };
  ASSERT_EQ(count_unfinished(3), 0);
  const size_t unfinished_count = count_unfinished(10);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unfinished_count, 0), "unfinished_count");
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
