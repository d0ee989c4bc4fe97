#include "routing/mesh_walk.h"

#include <algorithm>
#include <array>

namespace throng {
namespace {

constexpr float kMaxClearanceMm = 24000;
/// The clearance of the end of a closed door that stands in the open.
constexpr float kDoorEndClearanceMm = 2000;
constexpr size_t kMaxSearchedCells = 96;
/// The turn below which a wall counts as straight.
constexpr Angle kFlatAngle = kQuarterTurn / 9;
/// Nearer walls touch the vertex.
constexpr float kTouchingMm = 20;
/// The sine of the angle by which the normal cone of a vertex is widened on each side.
constexpr float kConeSine = 0.35F;

/// The distance from a vertex with `walls` to the wall from `start` to `end`, which are relative to it. Only
/// the normal cone counts: the directions in which the vertex is the nearest point of its own walls.
float measure_wall(const WallCorner& walls, Vector2 start, Vector2 end) {
  const Vector2 incoming = walls.incoming;
  const Vector2 outgoing = walls.outgoing;
  float result = kMaxClearanceMm;
  const Vector2 nearest = find_nearest_point(start, end);
  const float distance = compute_length(nearest);
  if (distance < kTouchingMm) return result;
  if (compute_dot(nearest, outgoing) <= kConeSine * distance &&
      compute_dot(nearest, incoming) >= -kConeSine * distance &&
      compute_dot(nearest, rotate_left(incoming + outgoing) + incoming - outgoing) > 0) {
    return distance;
  }
  for (const Vector2 normal : {rotate_left(incoming), rotate_left(outgoing)}) {
    const float start_side = compute_cross(normal, start);
    const float end_side = compute_cross(normal, end);
    if (start_side > 0 || end_side <= 0) continue;
    const float hit = compute_dot(start + (end - start) * (start_side / (start_side - end_side)), normal);
    if (hit > 0) result = std::min(result, hit);
  }
  return result;
}

float measure_clearance(const Mesh& mesh, uint32_t first_cell, const Point2& vertex,
                        const WallCorner& walls) {
  float clearance = kMaxClearanceMm;
  std::array<uint32_t, kMaxSearchedCells> cells = {first_cell};
  size_t cell_count = 1;
  for (size_t index = 0; index < cell_count; ++index) {
    for (const Edge& edge : mesh.get_edges(cells[index])) {
      const Vector2 start = compute_offset(vertex, edge.start);
      const Vector2 end = compute_offset(vertex, edge.end);
      const auto known = std::span(cells).first(cell_count);
      if (edge.is_wall()) {
        clearance = std::min(clearance, measure_wall(walls, start, end));
      } else if (cell_count < cells.size() && compute_orientation(edge.start, edge.end, vertex) >= 0 &&
                 compute_length(find_nearest_point(start, end)) < clearance &&
                 std::ranges::find(known, edge.neighbor_cell) == known.end()) {
        cells[cell_count++] = edge.neighbor_cell;
      }
    }
  }
  return clearance;
}

}  // namespace

WallCorner measure_wall_corner(const Mesh& mesh, CellEdge outgoing) {
  const auto get_vector = [&](CellEdge side) {
    return compute_offset(mesh.edges[side.edge].start, mesh.edges[side.edge].end);
  };
  Angle angle = 0;
  for (CellEdge side = outgoing;;) {
    const CellEdge incoming = get_previous_edge(mesh, side);
    const Vector2 before = get_vector(incoming);
    const Vector2 after = get_vector(side);
    angle += compute_angle({-compute_dot(before, after), std::abs(compute_cross(before, after))});
    if (mesh.edges[incoming.edge].is_wall())
      return {normalize_vector(before), normalize_vector(get_vector(outgoing)), angle};
    side = get_twin_edge(mesh, incoming);
  }
}

SteeringVertex describe_vertex(const Mesh& mesh, CellEdge side, const Point2& origin) {
  const Point2 position = mesh.edges[side.edge].start;
  SteeringVertex vertex = {.position = compute_offset(origin, position)};
  const CellEdge wall = find_outgoing_wall(mesh, side);
  if (wall.edge == kNoIndex) {
    const CellEdge door = find_outgoing_edge(
        mesh, side, [&](CellEdge other) { return mesh.edges[other.edge].door != kNoIndex; });
    if (door.edge != kNoIndex) vertex.door_closable = mesh.doors[mesh.edges[door.edge].door].closable;
    vertex.clearance_mm = kDoorEndClearanceMm;
    return vertex;
  }
  const WallCorner walls = measure_wall_corner(mesh, wall);
  const Angle bulge = walls.angle - 2 * kQuarterTurn;
  vertex.kind = bulge < -kFlatAngle ? SteeringVertex::Kind::kConcave : SteeringVertex::Kind::kConvex;
  if (vertex.kind != SteeringVertex::Kind::kConcave) {
    vertex.clearance_mm = measure_clearance(mesh, wall.cell, position, walls);
  }
  return vertex;
}

}  // namespace throng
