#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "routing/carriageway.h"
#include "world/mesh.h"

// The lines beside the carriageways along which a body is clear of walls, and the crossings between them.
// They are no part of the mesh or of the route graph (journal/sidewalks.md).

namespace throng {

/// No link along a sidewalk is longer.
inline constexpr float kMaxSidewalkLinkMm = 12000;

struct SidewalkNode {
  Point2 position;
  uint32_t cell = 0;
  /// Its range of SidewalkGraph::links.
  uint32_t first_link = 0;
  uint32_t link_count = 0;
  /// From `position`, away from the carriageway: the width over which walkers spread.
  std::array<int16_t, 2> spread_mm = {};

  Box2 get_box() const { return {position, position}; }
};

/// A straight walk to another node of the same level. Each has a link in the opposite direction.
struct SidewalkLink {
  uint32_t node = 0;
  /// What it costs beyond its length; positive only for a crossing.
  uint32_t crossing_cost = 0;
};

/// Whether a walk along sidewalks may leave a cell through `edge`. Connectors, and limited and one-way doors,
/// are left to the routes.
inline bool is_open_to_sidewalks(const Mesh& mesh, const Edge& edge) {
  if (edge.is_wall()) return false;
  const Cell& source = mesh.cells[mesh.edges[edge.twin_edge].neighbor_cell];
  const Cell& target = mesh.cells[edge.neighbor_cell];
  return source.surface == target.surface && edge.opposes_door == 0 &&
         (edge.flow_limit_milli == 0 || source.area_set != target.area_set);
}

struct SidewalkGraph {
  static constexpr const char* kNodeSection = "routing.sidewalk_nodes";
  static constexpr const char* kLinkSection = "routing.sidewalk_links";

  explicit SidewalkGraph(const WorldFile& file)
      : carriageways(file), nodes(file, kNodeSection), links(file.get_section<SidewalkLink>(kLinkSection)) {}

  /// Whether every index fits its section, and every size is in range.
  bool has_valid_indices(const Mesh& mesh) const;

  const SidewalkNode& get_node(const SidewalkLink& link) const { return nodes.get_items()[link.node]; }

  std::span<const SidewalkLink> get_links(const SidewalkNode& node) const {
    return links.subspan(node.first_link, node.link_count);
  }

  Carriageways carriageways;
  LevelIndex<SidewalkNode> nodes;
  std::span<const SidewalkLink> links;
};

}  // namespace throng
