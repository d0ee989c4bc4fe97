#pragma once

#include "importer/osm/osm_map.h"

namespace throng {

/// The joint at a dead end or an area reaches this far beyond it at most.
inline constexpr double kMaxCapLengthM = 2;

struct WalkEdgeEnd {
  uint32_t edge = 0;
  /// 0 for the edge's first point, 1 for its last.
  int end = 0;
};

/// A junction, an end of a way, or a barrier.
struct WalkNode {
  int64_t id = 0;
  Point2 point;
  Floor floor = 0;
  /// Whether it is a vertex of a square, corridor or platform, which then fixes its floor.
  bool is_on_area = false;
  std::vector<WalkEdgeEnd> ends;
  /// A dead end from which a closed way leads to a way or an area so near that they would merge.
  bool is_closed_end = false;
};

/// The part of a walkable way between two nodes.
struct WalkEdge {
  const OsmWay* way = nullptr;
  std::vector<Point2> points;
  uint32_t nodes[2] = {};
  double length_m = 0;
  /// Twice the distance from its line to its further side.
  double width_m = 0;
  /// Where a node's floor differs, a ramp near the node leads to this one. Absent for steps and ramps, which
  /// lead from one node's floor to the other's.
  std::optional<Floor> floor;

  /// The distance from its line to its left or its right side.
  double get_extent(bool is_left) const;

  /// The walkable area along `part` of its line.
  Area make_strip(std::span<const Point2> part) const;
};

/// The graph of the walkable ways. Ways meet only in the nodes that they share.
struct WalkNetwork {
  std::vector<WalkNode> nodes;
  std::vector<WalkEdge> edges;
};

/// `map` must outlive the result. An elevator joins only ways on one floor.
WalkNetwork build_walk_network(const OsmMap& map, ImportSummary& summary);

}  // namespace throng
