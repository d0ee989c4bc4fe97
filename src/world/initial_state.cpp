#include "world/initial_state.h"

#include <array>

#include "world/placement_run.h"
#include "world/sections.h"

namespace throng {
namespace {

void place_spawn_points(const World& world, const PlacementBlock& block, const Box3& box,
                        std::vector<Entity>& entities) {
  const Population& population = world.get_population();
  for (uint32_t index = block.first_item; index < block.first_item + block.item_count; ++index) {
    const SpawnPoint& point = population.spawn_points[index];
    if (!box.contains(point.position)) continue;
    entities.push_back({.id = population.get_spawn_point_id(index),
                        .position = point.position,
                        .location = point.cell,
                        .cohort = static_cast<uint16_t>(point.cohort),
                        .flags = static_cast<uint8_t>(EntityKind::kPedestrianSpawnPoint)});
  }
}

/// Whether `point` is inside `cell` and on none of its edges, so that no other cell contains it.
bool is_interior_point(const Mesh& mesh, uint32_t cell, const Point2& point) {
  return std::ranges::all_of(mesh.get_edges(cell), [&](const Edge& edge) {
    return compute_orientation(edge.start, edge.end, point) > 0;
  });
}

void place_run(const World& world, const PlacementRun& run, uint64_t seed, const Box3& box,
               std::vector<Entity>& entities) {
  const Mesh& mesh = world.get_mesh();
  const uint32_t level = world.get_population().cohorts[run.cohort].level;
  const int32_t elevation_mm = mesh.surfaces[level].from_elevation_mm;
  if (!run.get_box(elevation_mm).intersects(box)) return;
  std::array<Point2, kMaxRunAgentCount> positions;
  expand_run(run, seed, level, positions);
  uint32_t cell = kNoIndex;
  for (uint32_t index = 0; index < run.count; ++index) {
    const Point2& point = positions[index];
    if (!box.contains({point.x, point.y, elevation_mm})) continue;
    if (cell == kNoIndex || !is_interior_point(mesh, cell, point)) cell = mesh.find_cell(level, point);
    THRONG_CHECK(cell != kNoIndex);
    entities.push_back({.id = run.first_id + index,
                        .position = {point.x, point.y, elevation_mm},
                        .location = cell,
                        .cohort = run.cohort});
  }
}

}  // namespace

std::vector<Entity> place_initial_entities(const World& world, uint64_t seed, const Box3& box) {
  const auto runs = world.get_file().get_section<PlacementRun>(kPlacementRunsSection);
  std::vector<PlacementBlock> blocks;
  size_t max_count = 0;
  for (const PlacementBlock& block : world.get_file().get_section<PlacementBlock>(kPlacementBlocksSection)) {
    if (block.box.intersects(box)) max_count += blocks.emplace_back(block).entity_count;
  }
  std::vector<Entity> entities;
  entities.reserve(max_count);
  for (const PlacementBlock& block : blocks) {
    if (block.has_spawn_points != 0) {
      place_spawn_points(world, block, box, entities);
      continue;
    }
    for (const PlacementRun& run : runs.subspan(block.first_item, block.item_count)) {
      place_run(world, run, seed, box, entities);
    }
  }
  return entities;
}

}  // namespace throng
