#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/compiled_world.h"
#include "traffic_run.h"

namespace throng {
namespace {

TEST(KnownIssueTest, AQueueOfVehiclesKeepsACrosswalkClear) {
  // The vehicles queue behind a crowd at x = 20 m. The empty crosswalk, from x = 0 to 10 m, is longer than
  // their spacing.
  TrafficRun run(fmt::format(
      "levels: [{{id: empty, walkable: {}}}, {{id: crowded, walkable: {}}}]\n"
      "exits: [{{id: first, level: empty, area: {}}}, {{id: second, level: crowded, area: {}}}]\n"
      "groups: [{{id: crowd, level: crowded, area: {}, count: 40, start_delay: 300}}]\n"
      "roads: [{{id: road, level: empty, line: 'LINESTRING (-100 0, 100 0)'}}]\n"
      "vehicles: [{{id: cars, count: 12, from: [-100, 0], to: [100, 0], start: 0, end: 0}}]\n",
      format_rectangle(0, -10, 10, 10), format_rectangle(20, -10, 30, 10), format_rectangle(0, 9, 10, 10),
      format_rectangle(20, 9, 30, 10), format_rectangle(20, -4, 30, 4)));
  size_t standing_count = 0;
  size_t crosswalk_standing_count = 0;
  for (; run.get_tick() < 60 * kTicksPerSecond; run.advance_tick()) {
    for (const Entity& vehicle : run.list_vehicles()) {
      if (vehicle.vx != 0) continue;
      const double x = run.locate_entity(vehicle).x;
      if (x > 10) ++standing_count;
      if (x >= 0 && x <= 10) ++crosswalk_standing_count;
    }
  }
  ASSERT_GT(standing_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(crosswalk_standing_count, 0), "crosswalk_standing_count");
}

}  // namespace
}  // namespace throng
