#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "spatial/box_tree.h"
#include "world/mesh.h"
#include "world/world_file.h"

// The mesh is partitioned into patches: small connected sets of cells with one surface and one area set. A
// gate is a portal that is between two patches or is a barrier: a flow limit, a doorway, the cross-section of
// a street or the end of a connector. Ports are sample points on each side of a gate. Anchors are the ports
// that searches visit: all of them, or in a large world the middle one of each gate. The route graph joins
// the ports of a patch to its anchors by exact shortest paths, and holds nothing per destination. A cost is a
// travel time, expressed as millimetres of level walking.

namespace throng {

class World;

inline constexpr uint32_t kInfiniteCost = 0x7FFFFFFF;
/// The cost of passing a gate, so that the cost falls strictly along a route.
inline constexpr uint32_t kGateCost = 4;
/// The cost of passing a one-way door against its direction. It is finite, so that the door traps nobody.
inline constexpr uint32_t kOpposedDoorCost = 5'000'000;
/// The free speed that converts a time to a cost.
inline constexpr uint16_t kTypicalSpeedMmPerS = 1340;
/// Ports divide their edge in multiples of 1 / kPortFractionScale.
inline constexpr int32_t kPortFractionScale = 64;

/// The narrowest gap between walls that routes lead a body of `radius_mm` through.
constexpr uint32_t compute_min_gap_mm(uint32_t radius_mm) {
  return 2 * radius_mm + 90;
}

/// A centre must be able to enter an exit or a zone by this much.
inline constexpr uint32_t kArrivalMarginMm = 10;

/// The gap that stands for the border of an exit or a zone on which no point is more than `clearance_mm` from
/// a wall.
constexpr uint32_t compute_arrival_gap_mm(float clearance_mm) {
  return compute_min_gap_mm(static_cast<uint32_t>(std::max(clearance_mm - kArrivalMarginMm, 0.0F)));
}

struct Port {
  uint32_t patch = 0;
  uint32_t cell = 0;
  /// The gate, as an edge of `cell`.
  uint32_t edge = 0;
  /// The port at the same position on the other side of the gate.
  uint32_t twin = 0;
  /// Its own anchor if `is_anchor`, otherwise that of its gate.
  uint32_t anchor = 0;
  uint8_t is_anchor = 0;
  /// The position along `edge`.
  uint8_t fraction = 0;
  /// The fractions of `edge` between which pedestrians aim to arrive; walls are too near beyond them.
  std::array<uint8_t, 2> usable_fractions = {0, kPortFractionScale};
  /// The cost of a millimetre of the patch, on the way to this port.
  float cost_factor = 1;
};

struct Anchor {
  static constexpr uint16_t kUnlimitedGap = 0xFFFF;

  /// Rounded, and equal for both twins.
  Point2 position;
  uint32_t patch = 0;
  uint32_t edge = 0;
  /// The anchor at the same position on the other side of the gate.
  uint32_t twin = 0;
  /// The closable that forbids leaving the patch here, or kNoIndex. ClosedDoors handles doors.
  uint32_t connector_closable = kNoIndex;
  /// The passage that the gate is part of, or kNoIndex.
  uint32_t passage = kNoIndex;
  /// Added to the cost of a route that leaves the patch here and continues.
  uint32_t penalty_cost = 0;
  /// The distance between the walls at the ends of the gate; 0 against the direction of an escalator. Into an
  /// exit or a zone it is less where walls keep a body's centre from crossing.
  uint16_t gap_mm = kUnlimitedGap;
  /// Replaces `gap_mm` for a body that uses every gap that it fits.
  uint16_t squeeze_gap_mm = kUnlimitedGap;

  /// For a gate into an exit or a zone, on which no point is more than `clearance_mm` from a wall.
  void restrict_gaps(float clearance_mm) {
    gap_mm = std::min<uint32_t>(gap_mm, compute_arrival_gap_mm(clearance_mm));
    squeeze_gap_mm =
        std::min(squeeze_gap_mm, static_cast<uint16_t>(std::max(2 * clearance_mm - kArrivalMarginMm, 0.0F)));
  }
};

struct Patch {
  /// Contains the cells.
  Box2 bounds;
  uint32_t first_cell = 0;
  uint32_t cell_count = 0;
  /// Ports and anchors are ordered by edge, then by fraction.
  uint32_t first_port = 0;
  uint32_t port_count = 0;
  uint32_t first_anchor = 0;
  uint32_t anchor_count = 0;
  /// RouteGraph::anchor_costs[first_anchor_cost + to * anchor_count + from] is the cost between two anchors.
  uint32_t first_anchor_cost = 0;
  /// RouteGraph::port_costs[first_port_cost + from * anchor_count + to] is the cost from a port to an anchor.
  /// That array is empty when every port of the world is an anchor.
  uint32_t first_port_cost = 0;
  /// The largest finite such cost.
  uint32_t max_cost = 0;
  /// Rooms are the parts of the mesh between barriers.
  uint32_t room = 0;
};

/// Adjoining gates, in one direction, in front of which a queue can form: a barrier, or the border of an exit
/// or a zone. A border counts only for the routes that end there.
struct Passage {
  Box2 bounds;
  uint32_t source_room = 0;
  uint32_t target_room = 0;
  /// Its range of RouteGraph::passage_anchors, which omits fragments that are too short to aim at.
  uint32_t first_anchor = 0;
  uint32_t anchor_count = 0;
  /// The passage in the opposite direction, or kNoIndex.
  uint32_t reverse = kNoIndex;
  /// In persons per second, whatever lies beyond it.
  float capacity = 0;
  /// 1 for the cross-section of a street that has one room on both sides.
  uint32_t is_inner_cross_section = 0;
};

/// The patch of a cell, and the cell's index among the cells of the patch.
struct CellSlot {
  uint32_t patch = 0;
  uint32_t index = 0;
};

/// A triangle of a zone, and an entry of the zone's alias table: a uniform choice among the entries, and then
/// of `alias` or the entry itself, draws a triangle by area.
struct ZoneTriangle {
  std::array<Point2, 3> vertices;
  /// The probability of the entry itself, out of 2^16.
  uint32_t own_share = 1 << 16;
  /// Among the triangles of the zone.
  uint32_t alias = 0;
};

/// Views of the routing sections of a world file.
struct RouteGraph {
  std::span<const CellSlot> cell_slots;
  std::span<const Patch> patches;
  std::span<const uint32_t> patch_cells;
  std::span<const Port> ports;
  std::span<const Anchor> anchors;
  std::span<const uint32_t> anchor_costs;
  std::span<const uint32_t> port_costs;
  /// The barriers in the order of their source rooms, then the borders.
  std::span<const Passage> passages;
  std::span<const uint32_t> passage_anchors;
  /// The barriers out of room i are the passages from room_offsets[i] up to the next offset.
  std::span<const uint32_t> room_offsets;
  /// Indexed like the members of Mesh::area_set_members.
  std::span<const uint32_t> area_patch_offsets;
  std::span<const uint32_t> area_patches;
  std::span<const uint32_t> zone_triangle_offsets;
  std::span<const ZoneTriangle> zone_triangles;

  const Patch& get_cell_patch(uint32_t cell) const { return patches[cell_slots[cell].patch]; }

  std::span<const uint32_t> get_cells(const Patch& patch) const {
    return patch_cells.subspan(patch.first_cell, patch.cell_count);
  }

  std::span<const Port> get_ports(const Patch& patch) const {
    return ports.subspan(patch.first_port, patch.port_count);
  }

  std::span<const Anchor> get_anchors(const Patch& patch) const {
    return anchors.subspan(patch.first_anchor, patch.anchor_count);
  }

  std::span<const uint32_t> get_passage_anchors(uint32_t passage) const {
    return passage_anchors.subspan(passages[passage].first_anchor, passages[passage].anchor_count);
  }

  /// `passage` may be kNoIndex.
  bool is_barrier(uint32_t passage) const { return passage < room_offsets.back(); }

  std::span<const uint32_t> get_area_patches(uint32_t area) const {
    return area_patches.first(area_patch_offsets[area + 1]).subspan(area_patch_offsets[area]);
  }

  std::span<const ZoneTriangle> get_zone_triangles(uint32_t zone) const {
    return zone_triangles.first(zone_triangle_offsets[zone + 1]).subspan(zone_triangle_offsets[zone]);
  }
};

/// The point at `fraction` / kPortFractionScale of `edge`; the same point for its twin.
Point2 interpolate_edge(const Edge& edge, int64_t fraction);

/// The straight distance between two boxes.
float measure_box_distance(const Box2& first, const Box2& second);

using EdgeClearances = std::array<float, kPortFractionScale + 1>;

/// By fraction of the portal `edge`: the distance to the nearest wall, up to `limit_mm`.
EdgeClearances measure_edge_clearances(const Mesh& mesh, const Edge& edge, float limit_mm);

/// The exit sets and zones.
size_t count_destinations(const World& world);

void write_route_graph(const RouteGraph& graph, WorldFileWriter& writer);

RouteGraph read_route_graph(const WorldFile& file);

}  // namespace throng
