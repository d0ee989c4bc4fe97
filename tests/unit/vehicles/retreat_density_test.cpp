#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/compiled_world.h"
#include "traffic_run.h"

namespace throng {
namespace {

/// The highest density, in persons/m2, on 2 m of the strip of 1.5 m between a lane and a wall, while a crowd
/// of 2.5 persons/m2 queues for an exit on the lane's other side.
double measure_strip_density(bool has_vehicle) {
  TrafficRun run(fmt::format(
      "seed: 1\nlevels: [{{id: ground, walkable: {}}}]\n"
      "exits: [{{id: exit, area: {}, flow_limit: 0.1}}]\n"
      "groups: [{{id: crowd, area: {}, count: 416}}]\n"
      "roads: [{{id: road, line: [[-50, 0], [200, 0]], oneway: true}}]\n{}",
      format_rectangle(0, -3.25, 20, 6), format_rectangle(0, 4, 1, 6), format_rectangle(2, -3.25, 20, 6),
      has_vehicle ? "vehicles: [{id: car, count: 1, from: [-30, 0], to: [200, 0]}]\n" : ""));
  int max_count = 0;
  for (Tick tick = 0; tick <= 230 * kTicksPerSecond; tick += kTicksPerSecond) {
    run.advance_to(tick);
    std::map<int, int> counts;
    for (const Entity& entity : run.get_entities()) {
      if (entity.get_kind() != EntityKind::kPedestrian) continue;
      if (const auto [x, y] = run.locate_entity(entity); y < -1.75)
        max_count = std::max(max_count, ++counts[static_cast<int>(x / 2)]);
    }
  }
  return max_count / (2 * 1.5);
}

// yielding-packs-against-wall. Repulsion keeps other moving crowds under about 7 persons/m2.
TEST(KnownIssueTest, PedestriansWhoRetreatFromAVehicleAreNotPackedAgainstAWall) {
  constexpr double kMaxDensity = 8;
  ASSERT_LT(measure_strip_density(false), kMaxDensity);
  const double strip_density = measure_strip_density(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(strip_density, kMaxDensity), "strip_density");
}

}  // namespace
}  // namespace throng
