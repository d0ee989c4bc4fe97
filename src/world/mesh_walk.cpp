#include "world/mesh_walk.h"

#include <algorithm>
#include <array>

#include "spatial/plane_geometry.h"
#include "world/gait.h"

namespace throng {
namespace {

constexpr float kMaxClearanceMm = 24000;
constexpr size_t kMaxSearchedCells = 96;
/// The turn below which a wall counts as straight.
constexpr Angle kFlatAngle = kQuarterTurn / 9;
/// Nearer walls touch the vertex.
constexpr float kTouchingMm = 20;
/// The sine of the angle by which the normal cone of a vertex is widened on each side.
constexpr float kConeSine = 0.35F;
constexpr float kConeCosine = 0.937F;
/// A space more than this many times as wide as the clearance is no street.
constexpr float kMaxStreetRatio = 2;
constexpr float kUnlimitedMm = kMaxCoordinateMm;

/// The distance from the origin along the unit vector `direction` to the wall from `start` to `end`.
float cast_ray(FloatVector direction, FloatVector start, FloatVector end) {
  const float start_side = compute_cross(direction, start);
  const float end_side = compute_cross(direction, end);
  if (start_side > 0 || end_side <= 0) return kUnlimitedMm;
  const float distance =
      compute_dot(start + (end - start) * (start_side / (start_side - end_side)), direction);
  return distance > kTouchingMm ? distance : kUnlimitedMm;
}

/// The free distances from a wall vertex.
struct VertexSpace {
  WallCorner walls;
  /// Within the normal cone: the directions in which the vertex is the nearest point of its own walls.
  float clearance_mm = kMaxClearanceMm;
  /// By Side: across the street that leads up to the vertex.
  std::array<float, 2> street_mm = {kUnlimitedMm, kUnlimitedMm};

  /// `start` and `end` are relative to the vertex.
  void add_wall(FloatVector start, FloatVector end) {
    const FloatVector nearest = find_nearest_point(start, end);
    const float distance = compute_length(nearest);
    if (distance < kTouchingMm) return;
    if (compute_dot(nearest, walls.outgoing) <= kConeSine * distance &&
        compute_dot(nearest, walls.incoming) >= -kConeSine * distance &&
        compute_dot(nearest, rotate_left(walls.incoming + walls.outgoing) + walls.incoming - walls.outgoing) >
            0) {
      clearance_mm = std::min(clearance_mm, distance);
    }
    for (const Side side : {kLeft, kRight}) {
      const FloatVector normal = get_normal(side);
      const FloatVector back = side == kLeft ? walls.outgoing : walls.incoming * -1;
      clearance_mm = std::min(clearance_mm, cast_ray(normal, start, end));
      // Tilted back, so that it does not miss the opposite corner of a junction.
      street_mm[side] = std::min(street_mm[side],
                                 kConeCosine * cast_ray(normal * kConeCosine + back * kConeSine, start, end));
    }
  }

  FloatVector get_normal(Side side) const {
    return rotate_left(side == kLeft ? walls.outgoing : walls.incoming);
  }
};

/// Calls `visit(start, end)`, relative to `point`, for the walls of `first_cell` and of the cells behind
/// portals that are nearer than `get_range_mm()`. `is_outward_only` skips portals that face away from
/// `point`, which is valid only if it is not rounded.
void visit_near_walls(const Mesh& mesh, uint32_t first_cell, const Point2& point, bool is_outward_only,
                      auto&& get_range_mm, auto&& visit) {
  std::array<uint32_t, kMaxSearchedCells> cells = {first_cell};
  size_t cell_count = 1;
  for (size_t index = 0; index < cell_count; ++index) {
    for (const Edge& edge : mesh.get_edges(cells[index])) {
      const FloatVector start = compute_offset(point, edge.start);
      const FloatVector end = compute_offset(point, edge.end);
      const auto known = std::span(cells).first(cell_count);
      if (edge.is_wall()) {
        visit(start, end);
      } else if (cell_count < cells.size() &&
                 (index == 0 || !is_outward_only || compute_orientation(edge.start, edge.end, point) >= 0) &&
                 compute_length(find_nearest_point(start, end)) < get_range_mm() &&
                 std::ranges::find(known, edge.neighbor_cell) == known.end()) {
        cells[cell_count++] = edge.neighbor_cell;
      }
    }
  }
}

}  // namespace

CellEdge find_connector_corner(const Mesh& mesh, CellEdge side) {
  const auto changes_surface = [&](CellEdge other) {
    return mesh.cells[other.cell].surface != mesh.cells[mesh.edges[other.edge].neighbor_cell].surface;
  };
  // An end has no edge twice, unless the world is malformed.
  for (size_t edge_count = 0; edge_count < mesh.edges.size(); ++edge_count) {
    if (find_outgoing_wall(mesh, side).edge != kNoIndex) break;
    const CellEdge next = get_next_edge(mesh, get_twin_edge(mesh, side));
    side = get_twin_edge(mesh, find_outgoing_edge(mesh, next, changes_surface));
  }
  return side;
}

WallCorner measure_wall_corner(const Mesh& mesh, CellEdge outgoing) {
  const auto get_vector = [&](CellEdge side) {
    return compute_offset(mesh.edges[side.edge].start, mesh.edges[side.edge].end);
  };
  Angle angle = 0;
  for (CellEdge side = outgoing;;) {
    const CellEdge incoming = get_previous_edge(mesh, side);
    const FloatVector before = get_vector(incoming);
    const FloatVector after = get_vector(side);
    angle += compute_angle({-compute_dot(before, after), std::abs(compute_cross(before, after))});
    if (mesh.edges[incoming.edge].is_wall())
      return {normalize_vector(before), normalize_vector(get_vector(outgoing)), angle};
    side = get_twin_edge(mesh, incoming);
  }
}

float measure_wall_distance(const Mesh& mesh, uint32_t cell, const Point2& point, float limit_mm) {
  float distance_mm = limit_mm;
  visit_near_walls(
      mesh, cell, point, false, [&] { return distance_mm; },
      [&](FloatVector start, FloatVector end) {
        distance_mm = std::min(distance_mm, compute_length(find_nearest_point(start, end)));
      });
  return distance_mm;
}

uint32_t measure_portal_gap(const Mesh& mesh, CellEdge side, uint32_t limit_mm) {
  constexpr float kStepMm = 2;
  const Edge& edge = mesh.edges[side.edge];
  const float length_mm = compute_length(compute_offset(edge.start, edge.end));
  if (length_mm >= static_cast<float>(limit_mm) ||
      (find_outgoing_wall(mesh, side).edge != kNoIndex &&
       find_outgoing_wall(mesh, get_twin_edge(mesh, side)).edge != kNoIndex)) {
    return static_cast<uint32_t>(length_mm);
  }
  if (mesh.cells[side.cell].area_set != mesh.cells[edge.neighbor_cell].area_set) return limit_mm;
  // The border of an exit or a zone divides a gap into several portals. Both twins sample the same points.
  const auto [start, end] = std::minmax(edge.start, edge.end);
  const uint32_t cell = std::min(side.cell, edge.neighbor_cell);
  const float max_clearance_mm = static_cast<float>(limit_mm) / 2;
  const auto measure_clearance = [&](const Point2& point) {
    return measure_wall_distance(mesh, cell, point, max_clearance_mm);
  };
  float best_mm = measure_clearance(end);
  for (float along_mm = 0; along_mm < length_mm && best_mm < max_clearance_mm;) {
    const float clearance_mm = measure_clearance(interpolate_point(start, end, along_mm / length_mm));
    best_mm = std::max(best_mm, clearance_mm);
    along_mm += best_mm - clearance_mm + kStepMm;
  }
  return static_cast<uint32_t>(2 * best_mm);
}

bool is_enterable(const Mesh& mesh, const ClosureState& state, const Edge& edge) {
  const Surface& source = mesh.surfaces[mesh.cells[mesh.edges[edge.twin_edge].neighbor_cell].surface];
  const Surface& target = mesh.surfaces[mesh.cells[edge.neighbor_cell].surface];
  return &source == &target ||
         (!state.is_closed(target.closable) && !opposes_escalator(source, target, edge));
}

float measure_perimeter(const Mesh& mesh, CellEdge first_wall, float limit_mm) {
  float length_mm = 0;
  CellEdge wall = first_wall;
  do {
    length_mm += compute_length(compute_offset(mesh.edges[wall.edge].start, mesh.edges[wall.edge].end));
    wall = find_outgoing_wall(mesh, get_next_edge(mesh, wall));
  } while (length_mm < limit_mm && wall.edge != first_wall.edge);
  return length_mm;
}

SteeringVertex describe_vertex(const Mesh& mesh, CellEdge side, const Point2& origin) {
  const Point2 position = mesh.edges[side.edge].start;
  SteeringVertex vertex = {.position = compute_offset(origin, position)};
  const CellEdge wall = find_outgoing_wall(mesh, side);
  if (wall.edge == kNoIndex) return vertex;
  const WallCorner walls = measure_wall_corner(mesh, wall);
  if (walls.angle < 2 * kQuarterTurn - kFlatAngle) {
    vertex.kind = SteeringVertex::Kind::kConcave;
    return vertex;
  }
  vertex.kind = walls.is_sharp() ? SteeringVertex::Kind::kSharp : SteeringVertex::Kind::kBlunt;
  VertexSpace space = {walls};
  visit_near_walls(
      mesh, wall.cell, position, true, [&] { return kMaxStreetRatio * space.clearance_mm; },
      [&](FloatVector start, FloatVector end) { space.add_wall(start, end); });
  vertex.clearance_mm = space.clearance_mm;
  for (const Side side : {kLeft, kRight}) {
    if (space.street_mm[side] > kMaxStreetRatio * space.clearance_mm) continue;
    vertex.street_gradients[side] = space.get_normal(side) * (1 / space.street_mm[side]);
  }
  return vertex;
}

}  // namespace throng
