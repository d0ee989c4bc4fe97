#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "routing/patch_visibility.h"
#include "routing/prefetch_task.h"

namespace throng {

/// The visibility of a patch in the compact form that routes to all destinations share. Positions are
/// millimetres from `origin`.
struct PatchLayout {
  /// Indices into `vertices`, seen in the walking direction.
  struct VertexPair {
    uint16_t left = 0;
    uint16_t right = 0;
  };

  /// PatchVisibility::Window.
  struct Window {
    uint32_t parent = kNoIndex;
    uint32_t node = 0;
    /// Towards `parent`. Without a parent: the gate of a port, or twice the vertex of a corner.
    VertexPair portal;
    /// With a parent: on the two rays from the node that bound the window.
    VertexPair rays;
  };

  /// A port, with what lies beyond it, or a corner.
  struct Node {
    FloatVector position;
    /// Unit length, and out of the patch; zero for a corner.
    FloatVector normal;
    /// PatchVisibility::Node::position.
    Point2 scaled_position;
    uint32_t twin_patch = 0;
    uint16_t twin_node = 0;
    /// Port::usable_fractions, from the right end to the left.
    std::array<uint8_t, 2> usable_fractions = {};
    /// For a port: the ends of its gate, or the corners of the connector's end that the gate is part of.
    VertexPair outer_ends;
  };

  PatchLayout(const Mesh& mesh, const RouteGraph& graph, uint32_t patch, DoorScreen doors = {});

  /// The position of a vertex in the coordinates of Node::scaled_position.
  Point2 get_scaled_vertex(uint32_t vertex) const {
    const FloatVector position = vertices[vertex].position;
    return {static_cast<int32_t>(position.x) * kPortFractionScale,
            static_cast<int32_t>(position.y) * kPortFractionScale};
  }

  /// The ascending indices of the windows of the cell with CellSlot::index `cell_index`.
  std::span<const uint32_t> get_cell_windows(uint32_t cell_index) const {
    return std::span(cell_windows).first(window_offsets[cell_index + 1]).subspan(window_offsets[cell_index]);
  }

  /// The sharp corners of that cell.
  std::span<const SteeringVertex> get_cell_corners(uint32_t cell_index) const {
    return std::span(corners).first(corner_offsets[cell_index + 1]).subspan(corner_offsets[cell_index]);
  }

  /// Prefetches the members that steering reads.
  [[gnu::always_inline]] void prefetch_header() const { prefetch_objects(origin, nodes); }

  Point2 origin;
  uint32_t first_port = 0;
  uint32_t port_count = 0;
  std::vector<Window> windows;
  std::vector<SteeringVertex> vertices;
  std::vector<Node> nodes;
  PatchLegs legs;
  std::vector<uint32_t> window_offsets;
  std::vector<uint32_t> cell_windows;
  std::vector<uint32_t> corner_offsets;
  std::vector<SteeringVertex> corners;
  /// The windows reach through these, but no route may.
  std::vector<DoorSegment> closed_doors;
};

}  // namespace throng
