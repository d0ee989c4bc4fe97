#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/compiled_world.h"
#include "traffic_run.h"

namespace throng {
namespace {

constexpr uint64_t kWalkerCount = 12;

/// Vehicles are trapped at a closed exit in a passage of `width`, which pedestrians then have to use.
std::string make_passage(double width, int vehicle_count) {
  return fmt::format(
      "duration: 1200\nlevels: [{{id: ground, walkable: {}}}]\n"
      "exits: [{{id: road-exit, area: {}}}, {{id: foot-exit, area: {}}}]\n"
      "roads: [{{id: road, line: [[-100, 0], [60, 0]], oneway: true}}]\n"
      "vehicles: [{{id: cars, count: {}, from: [-50, 0]}}]\n"
      "sources: [{{id: walkers, area: {}, count: {}, exits: [foot-exit], start: 60, end: 300}}]\n"
      "events: [{{time: 0, close: road-exit}}]\n",
      format_rectangle(0, -width / 2, 100, width / 2), format_rectangle(58, -2, 62, 2),
      format_rectangle(99, -3, 100, 3), vehicle_count, format_rectangle(1, -3, 10, 3), kWalkerCount);
}

TEST(SealedPassages, PedestriansGetPastTrappedVehicles) {
  for (const double width : {1.2, 2.2, 2.6, 3.0}) {
    for (const int vehicle_count : {1, 4}) {
      TrafficRun run(make_passage(width, vehicle_count));
      run.enable_isolation_check(23);
      run.run_to_end();
      EXPECT_EQ(run.get_total_tally().removal_count, kWalkerCount)
          << width << " m, " << vehicle_count << " vehicles";
    }
  }
}

bool has_overlap(double width) {
  TrafficRun run(make_passage(width, 1));
  run.run_to_end();
  return run.has_passed_through_vehicle();
}

TEST(SealedPassages, PedestriansWalkRoundATrappedVehicleWhereTheyFit) {
  EXPECT_FALSE(has_overlap(3.2));
}

TEST(KnownIssueTest, NoPedestrianWalksThroughAVehicle) {
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_overlap(2.2)), "has_overlap");
}

}  // namespace
}  // namespace throng
