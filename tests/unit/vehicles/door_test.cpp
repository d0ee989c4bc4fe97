// Doors across roads.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "support/compiled_world.h"
#include "support/crowd_scenarios.h"
#include "traffic_run.h"

namespace throng {
namespace {

/// Ten cars drive along y = 0 to `to_x`. `gate` crosses their road at `door_x`, and `detour` leads from x =
/// 100 to 300.
std::string make_gated_road(double door_x, std::string_view events, double to_x = 400) {
  return fmt::format(R"yaml(
duration: 600
levels: [{{id: ground, walkable: {0}}}]
exits: [{{id: exit, area: {1}}}]
doors: [{{id: gate, line: [[{2}, -10], [{2}, 10]]}}]
roads:
  - {{id: west, line: [[0, 0], [100, 0], [200, 0]]}}
  - {{id: east, line: [[200, 0], [300, 0], [400, 0]]}}
  - {{id: detour, line: [[100, 0], [100, 100], [300, 100], [300, 0]]}}
vehicles: [{{id: cars, count: 10, from: [0, 0], to: [{3}, 0]}}]
events: [{4}]
)yaml",
                     format_rectangle(90, -10, 310, 10), format_rectangle(90, 8, 92, 10), door_x, to_x,
                     events);
}

TEST(RoadDoors, AClosedDoorTrapsVehiclesUntilItOpens) {
  for (const double door_x : {103.0, 150.0, 199.8, 200.0, 290.0}) {
    TrafficRun run(
        make_gated_road(door_x, "{time: 0, close: detour}, {time: 0, close: gate}, {time: 80, open: gate}"));
    run.enable_isolation_check(37);
    run.advance_to(790);
    EXPECT_EQ(run.get_tally().trapped_count, 10) << door_x;
    for (const Entity& vehicle : run.list_vehicles()) EXPECT_LT(run.locate_entity(vehicle).x, door_x - 2.5);
    run.run_to_end();
    EXPECT_EQ(run.count_unfinished(), 0) << door_x;
  }
}

TEST(RoadDoors, VehiclesTurnRoundBeforeADoorThatCloses) {
  TrafficRun run(make_gated_road(270, "{time: 17, close: gate}"));
  run.run_to_end([&](const Entity& vehicle) {
    const auto [x, y] = run.locate_entity(vehicle);
    EXPECT_FALSE(std::abs(x - 270) < 2.5 && y < 10) << x;
  });
  EXPECT_EQ(run.count_unfinished(), 0);
}

TEST(RoadDoors, ADestinationBeforeAClosedDoorIsReachable) {
  TrafficRun run(make_gated_road(180, "{time: 0, close: detour}, {time: 0, close: gate}", 177));
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
}

}  // namespace
}  // namespace throng
