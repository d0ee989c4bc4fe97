#include "model/pedestrian/rays.h"

#include "world/mesh_walk.h"

namespace throng {
namespace {

struct LineEnd {
  uint32_t cell = kNoIndex;
  int opening_count = 0;
  bool is_free = false;
  /// The fraction of the line before the first closed door.
  float door_fraction = 1;
};

LineEnd follow_line(const Terrain& terrain, const MeshPoint& start, const Point2& target) {
  const Mesh& mesh = terrain.get_mesh();
  LineEnd end = {start.cell};
  end.is_free = is_segment_free(mesh, start.cell, start.position, target, [&](const Edge& edge) {
    const uint32_t surface = mesh.cells[end.cell].surface;
    if (terrain.classify_edge(surface, edge) >= Passability::kBlocked) return false;
    end.cell = edge.neighbor_cell;
    end.opening_count += mesh.cells[end.cell].surface != surface ? 1 : 0;
    return true;
  });
  for (const uint32_t cell : {start.cell, end.cell}) {
    terrain.visit_closed_doors(
        mesh.cells[cell].surface, start.position, target, [&](const DoorSegment& door) {
          const int64_t start_side = compute_orientation(door.start, door.end, start.position);
          const int64_t change = start_side - compute_orientation(door.start, door.end, target);
          end.door_fraction =
              std::min(end.door_fraction, static_cast<float>(start_side) / static_cast<float>(change));
          end.is_free = false;
        });
  }
  return end;
}

}  // namespace

RayEnd cast_ray(const Terrain& terrain, const MeshPoint& start, const FloatVector& direction,
                float limit_mm) {
  const Point2 target = {start.position.x + static_cast<int32_t>(direction.x * limit_mm),
                         start.position.y + static_cast<int32_t>(direction.y * limit_mm)};
  const LineEnd end = follow_line(terrain, start, target);
  if (end.is_free) return {limit_mm, false, {target, end.cell}};
  // The last cell is convex, so the ray ends at the first line of an edge that it leaves.
  float fraction = end.door_fraction;
  for (const Edge& edge : terrain.get_mesh().get_edges(end.cell)) {
    const int64_t start_side = compute_orientation(edge.start, edge.end, start.position);
    const int64_t target_side = compute_orientation(edge.start, edge.end, target);
    if (start_side >= 0 && target_side < 0)
      fraction =
          std::min(fraction, static_cast<float>(start_side) / static_cast<float>(start_side - target_side));
  }
  return {limit_mm * fraction, true, {}};
}

bool is_in_sight(const Terrain& terrain, const MeshPoint& start, const Point2& target, uint32_t surface) {
  const LineEnd end = follow_line(terrain, start, target);
  return end.is_free && end.opening_count <= 1 && terrain.get_mesh().cells[end.cell].surface == surface;
}

}  // namespace throng
