#include "routing/usual_destinations.h"

#include <algorithm>
#include <map>

#include "routing/route_graph.h"
#include "world/placement_run.h"
#include "world/sections.h"

namespace throng {
namespace {

/// The margin of an area covers detours and the distance at which a pedestrian reads costs.
constexpr int32_t kMinAreaMarginMm = 400'000;
constexpr int32_t kAreaExtentPerMargin = 5;

Box2 get_world_footprint(const World& world) {
  const Box3 bounds = world.get_bounds();
  return {{bounds.min.x, bounds.min.y}, {bounds.max.x, bounds.max.y}};
}

/// By cohort: the box in which its pedestrians are placed or born.
std::vector<Box2> list_origin_boxes(const World& world) {
  std::vector<Box2> boxes(world.get_population().cohorts.size());
  for (const PlacementRun& run : world.get_file().get_section<PlacementRun>(kPlacementRunsSection)) {
    boxes[run.cohort].add_point(run.start);
    boxes[run.cohort].add_point(run.end);
  }
  for (const SpawnPoint& point : world.get_population().spawn_points)
    boxes[point.cohort].add_point({point.position.x, point.position.y});
  return boxes;
}

/// The box of each exit, then that of each zone.
std::vector<Box2> list_area_boxes(const World& world) {
  const Mesh& mesh = world.get_mesh();
  std::vector<Box2> boxes(world.get_closables().exit_count + world.get_header().zone_count);
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    for (const uint32_t area : mesh.get_areas(cell)) boxes[area].add_box(mesh.cell_tree.get_item_box(cell));
  }
  return boxes;
}

}  // namespace

std::vector<UsualDestination> list_usual_destinations(const World& world) {
  const Population& population = world.get_population();
  const std::vector<Box2> origin_boxes = list_origin_boxes(world);
  const std::vector<Box2> area_boxes = list_area_boxes(world);
  std::vector<Box2> exit_set_boxes(population.exit_set_offsets.size() - 1);
  for (uint32_t exit_set = 0; exit_set < exit_set_boxes.size(); ++exit_set) {
    for (const uint32_t exit : population.get_exits(exit_set))
      exit_set_boxes[exit_set].add_box(area_boxes[exit]);
  }
  std::map<uint64_t, UsualDestination> by_key;
  for (size_t index = 0; index < population.cohorts.size(); ++index) {
    const Cohort& cohort = population.cohorts[index];
    if (cohort.kind == Cohort::Kind::kVehicleFlow || cohort.count == 0) continue;
    const auto add_destination = [&](RouteTarget::Kind kind, uint32_t target_index, const Box2& box) {
      const RouteTarget target = {target_index,
                                  static_cast<uint16_t>(compute_min_gap_mm(cohort.max_radius_mm)), kind};
      by_key.try_emplace(target.get_key(), UsualDestination{target}).first->second.area.add_box(box);
    };
    // A pedestrian can skip any zone, so it may set out from each earlier point of its way.
    Box2 box = origin_boxes[index];
    for (const Via& via : population.get_vias(cohort)) {
      box.add_box(area_boxes[world.get_closables().exit_count + via.zone]);
      add_destination(RouteTarget::Kind::kZone, via.zone, box);
    }
    box.add_box(exit_set_boxes[cohort.exit_set]);
    add_destination(RouteTarget::Kind::kExitSet, cohort.exit_set, box);
    add_destination(RouteTarget::Kind::kExitSet, 0, get_world_footprint(world));
  }
  std::vector<UsualDestination> destinations;
  for (const auto& [key, destination] : by_key) {
    const Box2& box = destination.area;
    const int32_t extent_mm = std::max(box.max.x - box.min.x, box.max.y - box.min.y);
    destinations.push_back(
        {destination.target, box.get_grown(std::max(kMinAreaMarginMm, extent_mm / kAreaExtentPerMargin))});
  }
  return destinations;
}

uint64_t estimate_area_count(const World& world, const Box2& area, uint64_t item_count) {
  constexpr size_t kMaxSampleCount = 1024;
  const Mesh& mesh = world.get_mesh();
  const size_t sample_count = std::min(mesh.cells.size(), kMaxSampleCount);
  uint64_t inner_count = 0;
  for (size_t sample = 0; sample < sample_count; ++sample)
    inner_count +=
        count_intersection(area, mesh.cell_tree.get_item_box(sample * mesh.cells.size() / sample_count));
  return sample_count == 0 ? 0 : (inner_count * item_count + sample_count - 1) / sample_count;
}

uint64_t sum_area_counts(const World& world, std::span<const UsualDestination> destinations,
                         uint64_t item_count) {
  uint64_t sum = 0;
  for (const UsualDestination& destination : destinations)
    sum += estimate_area_count(world, destination.area, item_count);
  return sum;
}

}  // namespace throng
