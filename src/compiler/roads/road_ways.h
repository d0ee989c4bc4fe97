#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/types.h"
#include "scenario/scenario.h"
#include "world/road_geometry.h"

// The centre lines of the roads as a graph. An edge is the part of a road between two shared vertices. A way
// is a chain of edges with equal lanes and without a fork, so it does not depend on how the roads are cut. An
// arc is one direction of a way or an edge: 2 * index along its line, and 2 * index + 1 against it.

namespace throng {

/// An edge within a way.
struct WayPart {
  uint32_t road = 0;
  /// The arc of the edge that runs along the way.
  uint32_t edge_arc = 0;
  /// Its start, in Way::points and along Way::center.
  uint32_t first_point = 0;
  int32_t begin_mm = 0;
};

struct Way {
  /// As drawn.
  std::vector<Point2> points;
  /// Through the corners of `points`.
  std::vector<LaneSegment> center;
  std::vector<WayPart> parts;
  std::array<uint32_t, 2> nodes = {};
  /// Along the line, and against it.
  std::array<uint32_t, 2> lane_counts = {};
  bool is_single_track = false;
  bool is_roundabout = false;

  bool is_oneway() const { return lane_counts[1] == 0; }
  int32_t get_length_mm() const { return center.back().get_end_offset_mm(); }
  /// Whether it is a single track that is too short for a shared part between two passing places. Its two
  /// directions exclude each other at its nodes instead.
  bool is_passing_place() const { return is_single_track && get_length_mm() < 56000; }
  int32_t get_half_width_mm() const {
    return static_cast<int32_t>(lane_counts[0] + lane_counts[1]) * kLaneWidthMm / 2;
  }
};

struct WayPosition {
  uint32_t way = 0;
  int32_t offset_mm = 0;
  Point3 point;
  /// The exit that it is in, or kNoIndex.
  uint32_t exit = kNoIndex;
};

/// A part of an arc. Its offsets are measured from the start of the arc.
struct ArcSpan {
  uint32_t arc = 0;
  int32_t begin_mm = 0;
  int32_t end_mm = 0;

  auto operator<=>(const ArcSpan&) const = default;
};

struct WayGraph {
  std::vector<Way> ways;
  /// By node: the arcs that start at it, also those without lanes.
  std::vector<std::vector<uint32_t>> node_arcs;

  const Way& get_way(uint32_t arc) const { return ways[arc / 2]; }
  uint32_t get_lane_count(uint32_t arc) const { return get_way(arc).lane_counts[arc % 2]; }
  uint32_t get_start_node(uint32_t arc) const { return get_way(arc).nodes[arc % 2]; }
  uint32_t get_end_node(uint32_t arc) const { return get_start_node(arc ^ 1); }
  bool is_dead_end(uint32_t node) const { return node_arcs[node].size() == 1; }

  uint32_t get_first_edge_arc(uint32_t arc) const {
    return arc % 2 == 0 ? get_way(arc).parts.front().edge_arc : get_way(arc).parts.back().edge_arc ^ 1;
  }

  /// Converts an offset along the way of `arc` to one along `arc`, or back.
  int32_t convert_offset_mm(uint32_t arc, int32_t offset_mm) const {
    return arc % 2 == 0 ? offset_mm : get_way(arc).get_length_mm() - offset_mm;
  }

  /// A segment that starts at the start of `arc`, in its direction.
  LaneSegment make_start_segment(uint32_t arc) const;

  Point3 get_node_point(uint32_t node) const { return make_start_segment(node_arcs[node].front()).start; }

  /// The parts in the order of `arc`, with `edge_arc` and `begin_mm` along it.
  std::vector<WayPart> list_parts(uint32_t arc) const;

  /// Appends the arcs of the edges of `arc`, in its order.
  void append_edge_arcs(uint32_t arc, std::vector<uint32_t>& edge_arcs) const {
    for (const WayPart& part : list_parts(arc)) edge_arcs.push_back(part.edge_arc);
  }

  std::vector<LanePath> list_centers() const;
};

/// The speed limit of `road`, per tick.
int32_t convert_speed_limit(const RoadSpec& road);

/// A graph whose ways are the edges. It also has a node at each vertex where a line doubles back.
WayGraph make_edge_graph(const Scenario& scenario);

/// Joins the ways at each node that has no fork and no change of lanes, unless a path of `edge_paths` takes
/// its last step there. Sorts and orients the ways by their geometry alone.
void join_ways(const Scenario& scenario, std::span<const std::vector<uint32_t>> edge_paths, WayGraph& graph);

/// Removes the ways that no path between two of `endpoints` uses without passing a node twice.
void remove_unused_ways(std::span<const WayPosition> endpoints, WayGraph& graph);

/// Sets Way::is_roundabout on each small and nearly circular cycle of one-way ways.
void mark_roundabouts(WayGraph& graph);

}  // namespace throng
