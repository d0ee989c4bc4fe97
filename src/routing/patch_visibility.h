#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "routing/door_screen.h"
#include "routing/route_graph.h"
#include "world/mesh_walk.h"

namespace throng {

/// The straight legs between the nodes of a patch that see each other.
struct PatchLegs {
  static constexpr int kWindowBits = 23;
  static constexpr int kNodeBits = 14;

  /// A leg to the node of `window`.
  struct Leg {
    uint64_t window : kWindowBits;
    uint64_t from_node : kNodeBits;
    /// Rounded up, and at least 1.
    uint64_t length_mm : 25;
    /// From a corner: 1 if its obstacle is left of the leg, -1 if right, 0 if no shortest path takes the leg.
    int64_t obstacle_side : 2;
  };

  /// The legs to node i are items[offsets[i]] up to the next offset.
  std::vector<uint32_t> offsets;
  std::vector<Leg> items;
};

/// Paths bend round a closed door at the corners of a rectangle that is this much larger on all sides.
inline constexpr int32_t kDoorCornerOffsetMm = 30;
/// A port that a closed door covers moves along its gate until it is this far from closed doors, or
/// two thirds as far in a narrow gap.
inline constexpr int32_t kPortDoorClearanceMm = 200;

/// The position on `gate` of the port at `fraction`: where `doors` cover that, the nearest open one, since
/// the open part of the gate may have no port of its own. It is the same point for the twin.
int32_t find_open_fraction(const Edge& gate, int32_t fraction, DoorScreen doors);

/// Who sees what inside one patch; it does not depend on destinations.
///
/// The nodes are the patch's ports, followed by its corners: the reflex vertices of its boundary, and points
/// round its closed doors. A shortest path from any point to a port is a chain of straight legs between
/// nodes. No leg crosses a closed door, but windows ignore doors.
struct PatchVisibility {
  struct Node {
    /// Relative to Patch::bounds.min, in units of 1 / kPortFractionScale millimetres, so that it is exact.
    Point2 position;
    /// A port's gate, or an edge that starts at the corner; no edge for the corner of a door.
    CellEdge side;
  };

  /// The part of one cell that sees one node.
  struct Window {
    uint32_t node = 0;
    /// The window that the line of sight enters next, or kNoIndex when the node is on this cell.
    uint32_t parent = kNoIndex;
    /// The cell, and its edge towards `parent`.
    CellEdge side;
    /// With a parent: points on the two rays from the node that bound the window, as seen from the node.
    Point2 right;
    Point2 left;
  };

  std::vector<Node> nodes;
  std::vector<Window> windows;
  PatchLegs legs;
};

/// `point` in the coordinates of PatchVisibility::Node.
inline Point2 scale_patch_point(const Patch& patch, const Point2& point) {
  return {(point.x - patch.bounds.min.x) * kPortFractionScale,
          (point.y - patch.bounds.min.y) * kPortFractionScale};
}

/// The inverse of scale_patch_point for the patch whose bounds start at `origin`, rounded down.
inline Point2 unscale_patch_point(const Point2& origin, const Point2& point) {
  return {origin.x + point.x / kPortFractionScale, origin.y + point.y / kPortFractionScale};
}

/// Reads neither the costs nor the areas of `graph`.
PatchVisibility compute_patch_visibility(const Mesh& mesh, const RouteGraph& graph, const Patch& patch,
                                         DoorScreen doors = {});

/// The cheapest path from a node that starts with a leg inside the patch.
struct NodePath {
  uint32_t cost = kInfiniteCost;
  /// Index of the first leg.
  uint32_t leg = kNoIndex;
  /// Port::cost_factor of the port at which it leaves the patch.
  float cost_factor = 1;
};

/// The path of each node, when leaving through `ports[i]` costs `exit_costs[i]`.
std::vector<NodePath> find_node_paths(const PatchLegs& legs, std::span<const Port> ports,
                                      std::span<const uint32_t> exit_costs);

/// The parts of the arrays of RouteGraph that belong to one patch, and Patch::max_cost.
struct PatchCosts {
  std::vector<uint32_t> anchor_costs;
  std::vector<uint32_t> port_costs;
  uint32_t max_cost = 0;
};

PatchCosts compute_patch_costs(const PatchLegs& legs, const RouteGraph& graph, const Patch& patch);

}  // namespace throng
