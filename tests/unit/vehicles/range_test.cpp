// No rule reads beyond the ghost range, or depends on the order of the entities.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "model/vehicle/crossing_rules.h"
#include "partition/domain.h"
#include "support/compiled_world.h"
#include "traffic_run.h"

namespace throng {
namespace {

/// A crowd of `count` that waits for a slow exit, on a one-way road from x = `road_start` to 15.
std::string make_blocked_road(int count, int road_start) {
  return fmt::format(
      "levels: [{{id: ground, walkable: {0}}}]\nexits: [{{id: gate, area: {1}, flow_limit: 0.05}}]\n"
      "groups: [{{id: crowd, area: {2}, count: {3}}}]\n"
      "roads: [{{id: driveway, line: [[{4}, 3], [15, 3]], oneway: true}}]\n"
      "vehicles: [{{id: cars, count: 1, from: [{4}, 3], to: [15, 3], start: 10}}]\n",
      format_rectangle(10, 0, 17, 30), format_rectangle(13, 0, 15, 0.5), format_rectangle(10, 1, 17, 29),
      count, road_start);
}

TEST(VehicleRanges, ARetreatIsWithinRangeInAWorldWithAShortRoad) {
  TrafficRun run(make_blocked_road(500, 12));
  const auto is_retreat_requested = [&] {
    return std::ranges::any_of(run.get_entities(), [&](const Entity& entity) {
      return entity.get_kind() == EntityKind::kVehicleSpawnPoint &&
             is_requesting_retreat({.stall = entity.stall}, run.get_tick());
    });
  };
  while (!is_retreat_requested() && run.get_tick() < 3000) run.advance_tick();
  ASSERT_TRUE(is_retreat_requested());
  EXPECT_GT(run.get_model().get_reach().wide_pedestrian_range_mm, 2 * kLaneRetreatRangeMm);
  run.enable_isolation_check(5);
  EXPECT_NO_THROW(run.advance_to(run.get_tick() + 20));
}

TEST(VehicleRanges, LeadersOnOtherLevelsAreWithinRange) {
  for (const int middle_length : {16, 20, 25}) {
    TrafficRun run(fmt::format(
        "levels: [{{id: low, walkable: {0}}}, {{id: middle, elevation: 150, walkable: {0}}},"
        " {{id: high, elevation: 300, walkable: {0}}}]\nexits: [{{id: exit, level: low, area: {0}}}]\n"
        "roads: [{{id: first, level: low, line: [[-100, 0], [0, 0]], oneway: true}},"
        " {{id: second, level: middle, line: [[0, 0], [{1}, 0]], oneway: true}},"
        " {{id: third, level: high, line: [[{1}, 0], [100, 0]], oneway: true, speed_limit: 2}}]\n"
        "vehicles: [{{id: cars, count: 10, from: [-100, 0], to: [100, 0], end: 45}}]\n",
        format_rectangle(0, 50, 10, 60), middle_length));
    run.enable_isolation_check(1);
    EXPECT_NO_THROW(run.run_to_end()) << "middle_length " << middle_length;
  }
}

// Once the crowd retreats, the stall count advances only beside at most 64 pedestrians.
TEST(VehicleRanges, AVehicleCountsAllPedestriansOnceTheCrowdRetreats) {
  TrafficRun run(make_blocked_road(600, -100));
  const auto is_retreat_due = [&] {
    const std::vector<Entity> vehicles = run.list_vehicles();
    return !vehicles.empty() && vehicles[0].stall == kRetreatStallSeconds && is_decision_tick(run.get_tick());
  };
  while (!is_retreat_due() && run.get_tick() < 3000) run.advance_tick();
  ASSERT_TRUE(is_retreat_due());
  const Entity vehicle = run.list_vehicles()[0];
  Entity pedestrian = *std::ranges::find_if(run.get_entities(), [](const Entity& entity) {
    return entity.get_kind() == EntityKind::kPedestrian && entity.is_wide();
  });
  for (const auto& [pedestrian_count, expected_increase] : {std::pair(64, 1), {65, 0}}) {
    std::vector<Entity> halo;
    for (int index = 0; index < pedestrian_count; ++index) {
      pedestrian.id = index;
      pedestrian.position = {vehicle.position.x + 6000 + 10 * index, vehicle.position.y, vehicle.position.z};
      halo.push_back(pedestrian);
    }
    StepWorkspace workspace;
    StepOutput output;
    run.get_model().step_entities(run.get_tick(), run.load_table(), {&vehicle, 1}, halo, workspace, output);
    EXPECT_EQ(output.next[0].stall, kRetreatStallSeconds + expected_increase)
        << pedestrian_count << " pedestrians";
  }
}

TEST(VehicleRanges, ANarrowSectionWidensOnlyTheRangesOfTheRegionsNearIt) {
  const TrafficRun run(
      fmt::format("levels: [{{id: ground, walkable: {}}}]\nexits: [{{id: exit, area: {}}}]\n"
                  "groups: [{{id: walker, positions: [[10, 0]]}}]\n"
                  "roads: [{{id: road, line: [[-2000, 0], [400, 0]], oneway: true}}]\n"
                  "vehicles: [{{id: cars, count: 1, from: [-2000, 0], to: [400, 0]}}]\n",
                  format_rectangle(0, -1, 300, 1), format_rectangle(299, -1, 300, 1)));
  const auto measure_read_width_mm = [&](EntityKind kind) {
    const Point3 position = std::ranges::find(run.get_entities(), kind, &Entity::get_kind)->position;
    const Box3 box =
        make_domain(run.get_model())->compute_ranges(kRootKey, make_point_box(position)).pedestrian_read_box;
    return box.max.x - box.min.x;
  };
  EXPECT_GT(measure_read_width_mm(EntityKind::kPedestrian), 300'000);
  EXPECT_LT(measure_read_width_mm(EntityKind::kVehicleSpawnPoint), 170'000);
}

}  // namespace
}  // namespace throng
