#pragma once

#include <array>
#include <cstdint>

#include "spatial/plane.h"
#include "world/closures.h"
#include "world/mesh.h"

namespace throng {

/// An edge, with the cell that it belongs to.
struct CellEdge {
  uint32_t cell = kNoIndex;
  uint32_t edge = kNoIndex;
};

inline CellEdge get_next_edge(const Mesh& mesh, CellEdge side) {
  const Cell& cell = mesh.cells[side.cell];
  return {side.cell, side.edge + 1 == cell.first_edge + cell.edge_count ? cell.first_edge : side.edge + 1};
}

inline CellEdge get_previous_edge(const Mesh& mesh, CellEdge side) {
  const Cell& cell = mesh.cells[side.cell];
  return {side.cell, (side.edge == cell.first_edge ? cell.first_edge + cell.edge_count : side.edge) - 1};
}

/// `side` must be a portal.
inline CellEdge get_twin_edge(const Mesh& mesh, CellEdge side) {
  return {mesh.edges[side.edge].neighbor_cell, mesh.edges[side.edge].twin_edge};
}

/// Turns clockwise around the start of `side`, from `side` on, and returns the first edge from that vertex
/// for which `is_last(CellEdge)` holds or that is a wall. After a whole turn it returns an edge of kNoIndex.
template <typename Predicate>
CellEdge find_outgoing_edge(const Mesh& mesh, CellEdge side, Predicate&& is_last) {
  CellEdge current = side;
  while (!is_last(current) && !mesh.edges[current.edge].is_wall()) {
    current = get_next_edge(mesh, get_twin_edge(mesh, current));
    if (current.edge == side.edge) return {};
  }
  return current;
}

/// The wall that starts where `side` starts; its edge is kNoIndex when no wall touches that vertex.
inline CellEdge find_outgoing_wall(const Mesh& mesh, CellEdge side) {
  return find_outgoing_edge(mesh, side, [](CellEdge) { return false; });
}

/// For the portal `side` on an end of a connector: an edge that starts at the corner of that end which lies
/// at or beyond the start of `side`.
CellEdge find_connector_corner(const Mesh& mesh, CellEdge side);

/// The two walls at a vertex.
struct WallCorner {
  /// Unit vectors along the wall that ends at the vertex, and along the wall that starts there.
  FloatVector incoming;
  FloatVector outgoing;
  /// The walkable angle between them. It can exceed a whole turn where a connector passes over a level.
  Angle angle = 0;

  /// Whether the walls turn away from the walkable side by more than 45 degrees.
  bool is_sharp() const { return angle > 5 * kQuarterTurn / 2; }
};

/// The corner at the start of the wall `outgoing`.
WallCorner measure_wall_corner(const Mesh& mesh, CellEdge outgoing);

/// The length of the ring of walls that contains `first_wall`, or at least `limit_mm` if it is longer.
float measure_perimeter(const Mesh& mesh, CellEdge first_wall, float limit_mm);

/// A mesh vertex, as an obstacle to steer around.
struct SteeringVertex {
  enum class Kind : uint8_t {
    /// No wall touches it.
    kOpen,
    /// Its walls enclose the walkable side, so no path bends around it.
    kConcave,
    kBlunt,
    kSharp,
  };

  /// Relative to the origin of a patch.
  FloatVector position;
  /// The width of the passage between the vertex and the opposite walls.
  float clearance_mm = 0;
  /// By the side on which it is passed: the normal of the wall that leads up to it, divided by the width of
  /// the street along that wall. Zero where the wall faces an open space, as beside a door.
  std::array<FloatVector, 2> street_gradients = {};
  Kind kind = Kind::kOpen;
};

/// Describes the start of `side`, with its position relative to `origin`.
SteeringVertex describe_vertex(const Mesh& mesh, CellEdge side, const Point2& origin);

/// The distance from `point`, which is in or on `cell`, to the nearest wall; at most `limit_mm`.
float measure_wall_distance(const Mesh& mesh, uint32_t cell, const Point2& point, float limit_mm);

/// The width of the gap between walls that a body must fit to cross the portal `side`. Any result from
/// `limit_mm` on means that the gap is at least that wide.
uint32_t measure_portal_gap(const Mesh& mesh, CellEdge side, uint32_t limit_mm);

/// False if the portal `edge` leads into a closed connector, or against the direction of an escalator.
bool is_enterable(const Mesh& mesh, const ClosureState& state, const Edge& edge);

/// `area` is as in Mesh::area_set_members.
inline bool is_in_area(const Mesh& mesh, uint32_t cell, uint32_t area) {
  const std::span<const uint32_t> areas = mesh.get_areas(cell);
  return std::ranges::find(areas, area) != areas.end();
}

/// Whether the portal `edge` leads into an exit or a zone.
inline bool enters_area(const Mesh& mesh, const Edge& edge) {
  return !std::ranges::includes(mesh.get_areas(mesh.edges[edge.twin_edge].neighbor_cell),
                                mesh.get_areas(edge.neighbor_cell));
}

/// Whether the segment from `from`, which is in `cell`, to `to` crosses only portals for which
/// `is_passable(Edge)` holds.
template <typename Predicate>
bool is_segment_free(const Mesh& mesh, uint32_t cell, const Point2& from, const Point2& to,
                     Predicate&& is_passable) {
  // A segment enters no cell twice, unless a malformed world has overlapping cells.
  for (size_t cell_count = 0; cell_count < mesh.cells.size(); ++cell_count) {
    const auto edges = mesh.get_edges(cell);
    bool is_inside = true;
    const auto crossed = std::ranges::find_if(edges, [&](const Edge& edge) {
      if (compute_orientation(edge.start, edge.end, to) >= 0) return false;
      is_inside = false;
      return compute_orientation(from, to, edge.start) <= 0 && compute_orientation(from, to, edge.end) > 0;
    });
    if (crossed == edges.end()) return is_inside;
    if (crossed->is_wall() || !is_passable(*crossed)) return false;
    cell = crossed->neighbor_cell;
  }
  return false;
}

}  // namespace throng
