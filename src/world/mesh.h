#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/types.h"
#include "spatial/box_tree.h"
#include "spatial/geometry.h"
#include "world/world_file.h"

namespace throng {

/// A level or a connector. Surfaces 0 to level count - 1 are the levels; connectors follow, in file order.
struct Surface {
  enum class Kind : uint32_t { kLevel, kStairs, kRamp, kEscalator };
  Kind kind = Kind::kLevel;
  /// Indices of the joined levels; for a level, both are its own index.
  uint32_t from_level = 0;
  uint32_t to_level = 0;
  int32_t from_elevation_mm = 0;
  int32_t to_elevation_mm = 0;
  /// Connectors only.
  Point2 from_edge[2];
  Point2 to_edge[2];
  /// 1 if pedestrians climb from `from_edge` to `to_edge`, -1 if they descend, otherwise 0. Stairs can have
  /// one between equal elevations.
  int32_t incline = 0;
  /// Escalators only; along the slope.
  uint32_t belt_speed_mm_per_s = 0;
  /// The connector's index among the closables, or kNoIndex for a level.
  uint32_t closable = kNoIndex;
  /// The surface's cells are consecutive.
  uint32_t first_cell = 0;
  uint32_t cell_count = 0;
};

/// A convex counter-clockwise polygon of positive area on one surface; wholly inside or outside each exit and
/// zone. Consecutive edges may be collinear.
struct Cell {
  uint32_t first_edge = 0;
  uint32_t edge_count = 0;
  uint32_t surface = 0;
  /// Index of the set of exits and zones that contain the cell; set 0 is empty.
  uint32_t area_set = 0;
};

/// A side of a cell, with the cell on its left. A portal is one whole edge of each of its two cells.
struct Edge {
  Point2 start;
  Point2 end;
  /// The cell across the edge and its matching edge, or kNoIndex for a wall.
  uint32_t neighbor_cell = kNoIndex;
  uint32_t twin_edge = kNoIndex;
  /// The least flow limit of a door, connector or exit on this portal, in persons per metre of the portal and
  /// 1,000 seconds; 0 when there is none.
  uint32_t flow_limit_milli = 0;
  /// 1 if leaving the cell through this portal is against the direction of a one-way door.
  uint32_t opposes_door = 0;

  bool is_wall() const { return neighbor_cell == kNoIndex; }
};

/// The walkable space. Cells are ordered by surface, then along a Hilbert curve.
struct Mesh {
  std::span<const Surface> surfaces;
  std::span<const Cell> cells;
  std::span<const Edge> edges;
  /// Bounding boxes of the cells.
  BoxTree cell_tree;
  /// Area set i is area_set_members[area_set_offsets[i]] up to the next offset. A member below the exit count
  /// is an exit index; any other is the exit count plus a zone index.
  std::span<const uint32_t> area_set_offsets;
  std::span<const uint32_t> area_set_members;

  std::span<const Edge> get_edges(uint32_t cell) const {
    return edges.subspan(cells[cell].first_edge, cells[cell].edge_count);
  }

  std::span<const uint32_t> get_areas(uint32_t cell) const {
    const uint32_t area_set = cells[cell].area_set;
    return area_set_members.subspan(area_set_offsets[area_set],
                                    area_set_offsets[area_set + 1] - area_set_offsets[area_set]);
  }

  bool is_in_exit(uint32_t cell, uint32_t exit_count) const {
    return cells[cell].area_set != 0 && std::ranges::min(get_areas(cell)) < exit_count;
  }

  /// Whether `point` is inside `cell` or on its boundary.
  bool contains_point(uint32_t cell, const Point2& point) const {
    return std::ranges::all_of(get_edges(cell), [&](const Edge& edge) {
      return compute_orientation(edge.start, edge.end, point) >= 0;
    });
  }

  /// Calls `visit(cell)`, in ascending order, for each cell of `surface` whose bounding box meets `box`.
  template <typename Visitor>
  void visit_cells(uint32_t surface, const Box2& box, Visitor&& visit) const {
    const uint32_t first_cell = surfaces[surface].first_cell;
    cell_tree.visit_items(box, first_cell, first_cell + surfaces[surface].cell_count, visit);
  }

  /// The first cell of `surface` that contains `point`, or kNoIndex.
  uint32_t find_cell(uint32_t surface, const Point2& point) const;

  /// Contains every position in `cell`.
  Box3 get_cell_box(uint32_t cell) const;

  /// Calls `visit(cell, get_cell_box(cell))` for each cell, of any surface, whose box meets `box`.
  template <typename Visitor>
  void visit_cell_boxes(const Box3& box, Visitor&& visit) const {
    const Box2 footprint{{box.min.x, box.min.y}, {box.max.x - 1, box.max.y - 1}};
    cell_tree.visit_items(footprint, 0, cells.size(), [&](uint32_t cell) {
      if (const Box3 cell_box = get_cell_box(cell); cell_box.intersects(box)) visit(cell, cell_box);
    });
  }
};

Mesh view_mesh(const WorldFile& file);

/// How far `point` is along the connector `surface`: 0 on its `from` edge and 1 on its `to` edge.
double compute_connector_fraction(const Surface& surface, const Point2& point);

/// The elevation of `surface` at `point`, the same on every processor; between the elevations of its two
/// ends.
int32_t compute_elevation(const Surface& surface, const Point2& point);

}  // namespace throng
