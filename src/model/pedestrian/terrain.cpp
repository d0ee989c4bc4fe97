#include "model/pedestrian/terrain.h"

#include <algorithm>
#include <cmath>

#include "model/model.h"
#include "model/pedestrian/parameters.h"
#include "model/pedestrian/pedestrian.h"
#include "world/mesh_walk.h"

namespace throng {
namespace {

/// Bounds the cells that one step crosses, which are many only next to a vertex.
constexpr int kMaxWalkCellCount = 1024;

bool is_body_on_door(const Entity& body, int32_t radius_mm, const DoorSegment& door) {
  return compute_squared_segment_distance(get_plane_position(body), door.start, door.end) <
         static_cast<double>((radius_mm - 1) * (radius_mm - 1));
}

}  // namespace

double compute_squared_segment_distance(const Point2& point, const Point2& start, const Point2& end) {
  const double edge_x = end.x - start.x;
  const double edge_y = end.y - start.y;
  const double offset_x = point.x - start.x;
  const double offset_y = point.y - start.y;
  const double squared_length = std::max(edge_x * edge_x + edge_y * edge_y, 1.0);
  const double fraction = std::clamp((offset_x * edge_x + offset_y * edge_y) / squared_length, 0.0, 1.0);
  const double x = offset_x - fraction * edge_x;
  const double y = offset_y - fraction * edge_y;
  return x * x + y * y;
}

Terrain::Terrain(const World& world, const BarrierIndex& barriers, const Doors& doors,
                 const ClosureState& closures)
    : mesh_(world.get_mesh()),
      exit_count_(world.get_closables().exit_count),
      barriers_(barriers),
      doors_(doors),
      closures_(closures),
      has_closed_doors_(std::ranges::any_of(closures.list_closed(), [&](uint32_t closable) {
        return closable - world.get_closables().get_door_closable(0) < world.get_closables().door_count;
      })) {}

Passability Terrain::classify_edge(uint32_t surface, const Edge& edge) const {
  if (edge.is_wall()) return Passability::kWall;
  const bool is_open =
      mesh_.cells[edge.neighbor_cell].surface == surface || is_enterable(mesh_, closures_, edge);
  return is_open ? Passability::kOpen : Passability::kBlocked;
}

MeshWalk Terrain::walk_mesh(const Entity& pedestrian, const Point2& target) const {
  const Point2 origin = get_plane_position(pedestrian);
  MeshWalk walk;
  uint32_t cell = pedestrian.location;
  for (int cell_count = 0; cell_count < kMaxWalkCellCount; ++cell_count) {
    bool is_inside = true;
    const Edge* portal = nullptr;
    for (const Edge& edge : mesh_.get_edges(cell)) {
      if (compute_orientation(edge.start, edge.end, target) >= 0) continue;
      is_inside = false;
      if (compute_orientation(origin, target, edge.start) > 0 ||
          compute_orientation(origin, target, edge.end) < 0) {
        continue;
      }
      if (classify_edge(mesh_.cells[cell].surface, edge) == Passability::kOpen) portal = &edge;
    }
    if (is_inside) {
      walk.cell = cell;
      return walk;
    }
    if (portal == nullptr) break;
    if (mesh_.cells[portal->neighbor_cell].area_set != mesh_.cells[cell].area_set &&
        is_in_exit(portal->neighbor_cell) && walk.exit_cell_count < walk.exit_cells.size()) {
      walk.exit_entries[walk.exit_cell_count] = find_nearest_point(portal->start, portal->end, target);
      walk.exit_cells[walk.exit_cell_count++] = portal->neighbor_cell;
    }
    cell = portal->neighbor_cell;
  }
  return {};
}

bool Terrain::is_door_between(const Entity& first, int32_t first_radius_mm, const Entity& second,
                              int32_t second_radius_mm) const {
  // In an order that does not depend on that of the arguments.
  const auto [from, to] = std::minmax({get_plane_position(first), get_plane_position(second)});
  const auto is_near_line = [&](const Point2& point) {
    return compute_squared_segment_distance(point, from, to) < kMaxStepMm * kMaxStepMm;
  };
  bool is_between = false;
  for (const Entity* body : {&first, &second}) {
    visit_closed_doors(mesh_.cells[body->location].surface, from, to, [&](const DoorSegment& door) {
      // Bodies can meet round a free end, and a door that closed on a body does not separate it from others.
      is_between |= (door.is_between_walls || (!is_near_line(door.start) && !is_near_line(door.end))) &&
                    !is_body_on_door(first, first_radius_mm, door) &&
                    !is_body_on_door(second, second_radius_mm, door);
    });
  }
  return is_between;
}

bool Terrain::can_bodies_touch(const Entity& first, int32_t first_radius_mm, const Entity& second,
                               int32_t second_radius_mm) const {
  if (std::abs(first.position.z - second.position.z) > kInteractionRangeMm) return false;
  if (has_closed_doors_ && is_door_between(first, first_radius_mm, second, second_radius_mm)) return false;
  if (first.location == second.location) return true;
  const Point2 middle = {(first.position.x + second.position.x) >> 1,
                         (first.position.y + second.position.y) >> 1};
  const double offset_x = second.position.x - first.position.x;
  const double offset_y = second.position.y - first.position.y;
  const double range = std::sqrt(offset_x * offset_x + offset_y * offset_y) / 2 + kDetourMm;

  thread_local std::vector<uint32_t> cells;
  cells.assign(1, first.location);
  for (size_t index = 0; index < cells.size(); ++index) {
    const uint32_t cell = cells[index];
    for (const Edge& edge : mesh_.get_edges(cell)) {
      if (edge.is_wall()) continue;
      // Both twins of a portal give the same distance only if their ends are in the same order.
      const auto [start, end] = std::minmax(edge.start, edge.end);
      if (compute_squared_segment_distance(middle, start, end) > range * range) continue;
      if (edge.neighbor_cell == second.location) return true;
      if (std::ranges::find(cells, edge.neighbor_cell) == cells.end()) cells.push_back(edge.neighbor_cell);
    }
  }
  return false;
}

void Terrain::add_connected_surfaces(const Box2& box, size_t first, std::vector<uint32_t>& surfaces) const {
  for (size_t index = first; index < surfaces.size(); ++index) {
    barriers_.visit_barriers(surfaces[index], box, [&](const Barrier& barrier) {
      if (barrier.portal_edge == kNoIndex) return;
      const uint32_t surface = mesh_.cells[mesh_.edges[barrier.portal_edge].neighbor_cell].surface;
      if (std::ranges::find(surfaces, surface) == surfaces.end()) surfaces.push_back(surface);
    });
  }
}

}  // namespace throng
