// Whoever has an open route leaves, and a closure that ends before anybody moves changes no destination.

#include <gtest/gtest.h>

#include "support/crowd_simulation.h"
#include "support/hall_scenarios.h"
#include "support/seed_range.h"
#include "world/catalog.h"

namespace throng {
namespace {

constexpr Tick kMaxEvacuationTicks = 8000;

void expect_only_enclosed_pedestrians_to_remain(const PartitionedHall& hall) {
  CrowdSimulation simulation(hall.text);
  while (!simulation.is_finished() && simulation.get_tick() < kMaxEvacuationTicks) simulation.advance_tick();
  const CoordinateFrame frame = parse_catalog(simulation.get_model().get_world().get_catalog_bytes()).frame;
  const auto is_misjudged = [&](const Entity& entity) {
    if (!entity.is_agent()) return false;
    return !entity.is_trapped() ||
           hall.has_open_route(
               static_cast<double>(frame.origin_x_mm + entity.position.x) / kMillimetresPerMetre,
               static_cast<double>(frame.origin_y_mm + entity.position.y) / kMillimetresPerMetre);
  };
  EXPECT_EQ(std::ranges::count_if(simulation.get_entities(), is_misjudged), 0) << hall.text;
}

TEST(Rerouting, OnlyPedestriansWithoutAnOpenRouteRemain) {
  for (const uint32_t seed : list_test_seeds(30)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    expect_only_enclosed_pedestrians_to_remain(PartitionedHall(seed, 1 + static_cast<int>(seed % 7), 20));
  }
}

TEST(Rerouting, ACrowdThatADoorCutsOffLeavesByTheExitsThatItIsDivertedTo) {
  const auto box = ScenarioSketch::make_box;
  ScenarioSketch sketch;
  sketch.add_level("hall", 0, {box(0, 0, 40, 20)});
  sketch.add_door("door", "hall", {{35, 0}, {35, 20}});
  sketch.add_area("exits", "east", "hall", box(39, 8, 40, 12));
  sketch.add_area("exits", "first", "hall", box(8, 11, 9, 13));
  sketch.add_area("exits", "second", "hall", box(0, 15, 2, 17));
  sketch.add_area("groups", "visitors", "hall", box(12, 1, 24, 19), "count: 300, exits: [east]");
  sketch.add_item("events", "time: 0, close: door");
  CrowdSimulation simulation(sketch.format_scenario(200));
  simulation.advance_to_end();
  EXPECT_EQ(simulation.get_total().removal_count, 300);
}

TEST(Rerouting, TrappedRidersReachTheEndOfTheirEscalatorAndLeaveWhenTheExitReopens) {
  const auto box = ScenarioSketch::make_box;
  for (const double half_angle_tangent : {0.0, 0.3}) {
    ScenarioSketch sketch(half_angle_tangent);
    sketch.add_level("upper", 4, {box(0, 0, 10, 10)});
    sketch.add_level("lower", 0, {box(20, 0, 40, 10)});
    sketch.add_connector("belt", "escalator", "upper", 10, "lower", 20, 4, 5.2);
    sketch.add_area("exits", "exit", "lower", box(39, 4, 40, 6));
    sketch.add_area("groups", "riders", "upper", box(5, 2, 9, 8), "count: 8");
    sketch.add_item("events", "time: 15, close: exit");
    sketch.add_item("events", "time: 100, open: exit");
    CrowdSimulation simulation(sketch.format_scenario(300));
    const auto count_riders = [&] {
      const Mesh& mesh = simulation.get_model().get_world().get_mesh();
      return std::ranges::count_if(simulation.get_entities(), [&](const Entity& entity) {
        return mesh.surfaces[mesh.cells[entity.location].surface].kind == Surface::Kind::kEscalator;
      });
    };
    simulation.advance_to_tick(150);
    ASSERT_EQ(count_riders(), 8);
    simulation.advance_to_tick(1000);
    EXPECT_EQ(count_riders(), 0);
    EXPECT_EQ(simulation.get_output().tally.trapped_count, 8);
    simulation.advance_to_end();
    EXPECT_EQ(simulation.get_total().removal_count, 8);
  }
}

/// A group of 20 waits in the zone at the east end of a hall until 60 s. The door `west` is between the group
/// and the exit, and the door `east` between the exit and the zone.
CrowdSimulation make_assembly_simulation(double start_delay, const std::vector<std::string>& events) {
  const auto box = ScenarioSketch::make_box;
  ScenarioSketch sketch(0.2);
  sketch.add_level("hall", 0, {box(0, 0, 30, 10)});
  sketch.add_door("west", "hall", {{10, 0}, {10, 10}});
  sketch.add_door("east", "hall", {{20, 0}, {20, 10}});
  sketch.add_area("zones", "assembly", "hall", box(22, 0, 30, 10));
  sketch.add_area("exits", "exit", "hall", box(14, 9, 16, 10));
  sketch.add_area(
      "groups", "visitors", "hall", box(0, 0, 9, 10),
      fmt::format("count: 20, start_delay: {}, via: [{{zone: assembly, until: 60}}]", start_delay));
  for (const std::string& event : events) sketch.add_item("events", event);
  return CrowdSimulation(sketch.format_scenario(200));
}

void expect_removal_counts(CrowdSimulation&& simulation, uint64_t expected_early_count) {
  simulation.advance_to_tick(600);
  EXPECT_EQ(simulation.get_total().removal_count, expected_early_count);
  simulation.advance_to_end();
  EXPECT_EQ(simulation.get_total().removal_count, 20);
}

TEST(Rerouting, AClosureThatEndsBeforeAGroupStartsKeepsItsZones) {
  for (const std::string_view door : {"west", "east"}) {
    for (const double open_time : {0.1, 10.0}) {
      SCOPED_TRACE(fmt::format("{} opens at {} s", door, open_time));
      expect_removal_counts(
          make_assembly_simulation(10, {fmt::format("time: 0, close: {}", door),
                                        fmt::format("time: {}, open: {}", open_time, door)}),
          0);
    }
  }
}

TEST(Rerouting, ATrappedGroupKeepsItsZones) {
  expect_removal_counts(make_assembly_simulation(0, {"time: 0, close: west", "time: 10, open: west"}), 0);
}

TEST(Rerouting, AGroupSkipsAZoneThatIsCutOffWhenItCanMove) {
  expect_removal_counts(make_assembly_simulation(10, {"time: 0, close: east"}), 20);
  expect_removal_counts(
      make_assembly_simulation(0, {"time: 0, close: west", "time: 0, close: east", "time: 10, open: west"}),
      20);
}

}  // namespace
}  // namespace throng
