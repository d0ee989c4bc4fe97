#include <fmt/format.h>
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

TEST(SealedPassages, PedestriansGetPastATrappedVehicleInTheMouth) {
  for (const auto& [x, walker_count, vertices] : {std::tuple(8.0, 12, ""),
                                                  {8, 1, ""},
                                                  {9.5, 12, ""},
                                                  {10.5, 1, ""},
                                                  {29.5, 12, ""},
                                                  {32, 1, ""},
                                                  {31.25, 12, "[10, 0], [30, 0], "},
                                                  {32.25, 12, "[10, 0], [30, 0], "}}) {
    TrafficRun run(fmt::format(
        "duration: 600\nlevels: [{{id: ground, walkable: 'POLYGON ((0 -9, 10 -9, 10 -1, 30 -1, "
        "30 -9, 40 -9, 40 9, "
        "30 9, 30 1, 10 1, 10 9, 0 9, 0 -9))'}}]\n"
        "exits: [{{id: out, area: {0}}}]\n"
        "roads: [{{id: near, line: [[-40, 0], {4}[{1}, 0]], oneway: true, speed_limit: 5}},"
        " {{id: far, line: [[{1}, 0], [100, 0]], oneway: true}}]\n"
        "vehicles: [{{id: car, count: 1, from: [-40, 0], to: [100, 0]}}]\n"
        "groups: [{{id: walkers, area: {2}, count: {3}, start_delay: 40}}]\n"
        "events: [{{time: 0, close: far}}]\n",
        format_rectangle(35, 7, 37, 9), x + 3.75, format_rectangle(0, -9, 10, -4), walker_count, vertices));
    run.enable_isolation_check(23);
    run.run_to_end();
    EXPECT_EQ(run.get_total_tally().removal_count, walker_count) << "vehicle at " << x;
  }
}

TEST(SealedPassages, PedestriansGetPastATrappedVehicleJustOutsideTheMouth) {
  // The vehicle's centre. Its front is 0 to 0.25 m before the alley, or its rear 0.1 to 0.25 m beyond it.
  for (const double x : {7.25, 7.5, 32.6, 32.75}) {
    for (const double start_x : {0, 30}) {
      TrafficRun run(fmt::format(
          "duration: 600\nlevels: [{{id: ground, walkable: 'POLYGON ((0 -9, 10 -9, 10 -1, 30 -1, 30 -9, "
          "40 -9, 40 9, 30 9, 30 1, 10 1, 10 9, 0 9, 0 -9))'}}]\n"
          "exits: [{{id: out, area: {0}}}]\n"
          "roads: [{{id: near, line: [[-40, 0], [{1}, 0]], oneway: true, speed_limit: 5}},"
          " {{id: far, line: [[{1}, 0], [100, 0]], oneway: true}}]\n"
          "vehicles: [{{id: car, count: 1, from: [-40, 0], to: [100, 0]}}]\n"
          "groups: [{{id: walkers, area: {2}, count: 5, start_delay: {{uniform: [40, 200]}}}}]\n"
          "events: [{{time: 0, close: far}}]\n",
          format_rectangle(35 - start_x, 7, 37 - start_x, 9), x + 3.75,
          format_rectangle(start_x, -9, start_x + 10, -4)));
      run.enable_isolation_check(23);
      run.run_to_end();
      EXPECT_EQ(run.get_total_tally().removal_count, 5) << "vehicle at " << x << ", start_x " << start_x;
    }
  }
}

TEST(SealedPassages, QueueNeedsNoFurtherLastResortAfterItsRoadOpens) {
  TrafficRun run(fmt::format(
      "duration: 500\nlevels: [{{id: ground, walkable: 'POLYGON ((0 -9, 10 -9, 10 -1, 70 -1, 70 -9, "
      "80 -9, 80 9, 70 9, 70 1, 10 1, 10 9, 0 9, 0 -9))'}}]\n"
      "exits: [{{id: out, area: {}}}]\n"
      "roads: [{{id: near, line: [[-40, 0], [77, 0]], oneway: true, speed_limit: 5}},"
      " {{id: far, line: [[77, 0], [140, 0]], oneway: true}}]\n"
      "vehicles: [{{id: cars, count: 6, from: [-40, 0], to: [140, 0]}}]\n"
      "groups: [{{id: walkers, area: {}, count: 40, start_delay: {{uniform: [0, 300]}}}}]\n"
      "events: [{{time: 7, close: far}}, {{time: 220, open: far}}]\n",
      format_rectangle(3, 7, 5, 9), format_rectangle(70, -9, 80, -4)));
  run.enable_isolation_check(23);
  run.run_to_end();
  EXPECT_EQ(run.get_total_tally().removal_count, 46);
}

bool has_overlap(double width) {
  TrafficRun run(make_passage(width, 1));
  run.run_to_end();
  return run.has_passed_through_vehicle();
}

TEST(SealedPassages, PedestriansWalkRoundATrappedVehicleWhereTheyFit) {
  EXPECT_FALSE(has_overlap(3.2));
}

TEST(SealedPassages, NoPedestrianWalksThroughATrappedVehicle) {
  EXPECT_FALSE(has_overlap(2.2));
}

}  // namespace
}  // namespace throng
