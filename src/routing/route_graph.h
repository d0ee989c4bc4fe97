#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "spatial/box_tree.h"
#include "world/mesh.h"
#include "world/world_file.h"

// The mesh is partitioned into patches: small connected sets of cells with one surface and one area set. A
// gate is a portal that is between two patches, on a door, or narrow. Ports are sample points on each side of
// a gate. The route graph joins the ports of a patch by exact shortest paths, and holds nothing per
// destination. A cost is a travel time, expressed as millimetres of level walking.

namespace throng {

inline constexpr uint32_t kInfiniteCost = 0x7FFFFFFF;
/// The cost of passing a gate. It exceeds the rounding of Port::position, so the search heuristic is
/// consistent.
inline constexpr uint32_t kGateCost = 4;
/// Variant 0 of the routes is the fastest. Each other variant penalises its own arbitrary set of gates, which
/// gives pedestrians that give up on a queue several ways round it.
inline constexpr uint32_t kRouteVariantCount = 8;
inline constexpr uint32_t kPenaltyCost = 200000;
/// Ports divide their edge in multiples of 1 / kPortFractionScale.
inline constexpr int32_t kPortFractionScale = 64;

/// The narrowest gap between walls that routes lead a body of `radius_mm` through.
constexpr uint32_t compute_min_gap_mm(uint32_t radius_mm) {
  return 2 * radius_mm + 90;
}

struct Port {
  static constexpr uint16_t kUnlimitedGap = 0xFFFF;

  /// Rounded, and equal for both twins.
  Point2 position;
  uint32_t patch = 0;
  uint32_t cell = 0;
  /// The gate, as an edge of `cell`.
  uint32_t edge = 0;
  /// The port at the same position on the other side of the gate.
  uint32_t twin = 0;
  /// The closables that forbid leaving the patch through this port, or kNoIndex.
  uint32_t door_closable = kNoIndex;
  uint32_t connector_closable = kNoIndex;
  /// Index into RouteGraph::bottlenecks when the gate leads to another room, or kNoIndex.
  uint32_t bottleneck = kNoIndex;
  /// The distance between the walls at the ends of the gate; 0 against the direction of an escalator. Into an
  /// exit or a zone it is less where walls keep a body's centre from crossing.
  uint16_t gap_mm = kUnlimitedGap;
  /// The position along `edge`.
  uint8_t fraction = 0;
  /// Bit i is set when passing the gate costs kPenaltyCost more in variant i.
  uint8_t penalty_variants = 0;
  /// The fractions of `edge` between which pedestrians aim to arrive; walls are too near beyond them.
  std::array<uint8_t, 2> usable_fractions = {0, kPortFractionScale};
  /// Replaces `gap_mm` for a body that uses every gap that it fits.
  uint16_t squeeze_gap_mm = kUnlimitedGap;
  /// The cost of a millimetre of the patch, on the way to this port.
  float cost_factor = 1;
};

struct Patch {
  /// Contains the cells.
  Box2 bounds;
  uint32_t first_cell = 0;
  uint32_t cell_count = 0;
  /// The ports are ordered by edge, then by fraction.
  uint32_t first_port = 0;
  uint32_t port_count = 0;
  /// RouteGraph::costs[first_cost + to * port_count + from] is the cost from one port to another.
  uint32_t first_cost = 0;
  /// The largest finite such cost.
  uint32_t max_cost = 0;
  /// Rooms are the parts of the mesh between doors, doorways, connectors and exits.
  uint32_t room = 0;
};

/// A gate out of a room, in front of which a queue can form.
struct Bottleneck {
  /// The first of its ports, on the room's side.
  uint32_t first_port = 0;
  uint32_t port_count = 0;
  uint32_t alternative_count = 0;
  /// The nearest other bottlenecks of the room.
  std::array<uint32_t, 13> alternatives = {};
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
  std::span<const uint32_t> costs;
  std::span<const Bottleneck> bottlenecks;
  /// Indexed like the members of Mesh::area_set_members.
  std::span<const uint32_t> area_patch_offsets;
  std::span<const uint32_t> area_patches;
  std::span<const uint32_t> zone_triangle_offsets;
  std::span<const ZoneTriangle> zone_triangles;
  /// The least Port::cost_factor.
  float min_cost_factor = 1;

  const Patch& get_cell_patch(uint32_t cell) const { return patches[cell_slots[cell].patch]; }

  std::span<const uint32_t> get_cells(const Patch& patch) const {
    return patch_cells.subspan(patch.first_cell, patch.cell_count);
  }

  /// `owner` is a Patch or a Bottleneck.
  std::span<const Port> get_ports(const auto& owner) const {
    return ports.subspan(owner.first_port, owner.port_count);
  }

  std::span<const uint32_t> get_area_patches(uint32_t area) const {
    return area_patches.first(area_patch_offsets[area + 1]).subspan(area_patch_offsets[area]);
  }

  std::span<const ZoneTriangle> get_zone_triangles(uint32_t zone) const {
    return zone_triangles.first(zone_triangle_offsets[zone + 1]).subspan(zone_triangle_offsets[zone]);
  }
};

void write_route_graph(const RouteGraph& graph, WorldFileWriter& writer);

RouteGraph read_route_graph(const WorldFile& file);

}  // namespace throng
