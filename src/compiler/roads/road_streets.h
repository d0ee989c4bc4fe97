#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/types.h"
#include "scenario/scenario.h"
#include "world/road_geometry.h"

// The centre lines of the roads as a graph. A street is the part of a road between two nodes, which are its
// ends, its shared vertices and the points at which vehicles change lanes.

namespace throng {

struct Street {
  std::vector<LaneSegment> center;
  uint32_t road = 0;
  std::array<uint32_t, 2> nodes = {};
  /// The other roads that join_short_streets made a part of it; ascending. They have the lanes of `road`.
  std::vector<uint32_t> joined_roads;
  /// Those that cross it (add_door_streets).
  std::vector<uint32_t> doors;
  /// By end: the doors that separate it from the node there.
  std::array<std::vector<uint32_t>, 2> end_doors;
};

struct StreetPosition {
  uint32_t street = 0;
  int32_t offset_mm = 0;
  Point3 point;
  /// The exit that it is in, or kNoIndex.
  uint32_t exit = kNoIndex;
};

struct StreetGraph {
  /// The streets of one line are consecutive.
  std::vector<Street> streets;
  uint32_t node_count = 0;
  /// The nodes from this one on only let vehicles change lanes.
  uint32_t first_lane_change_node = kNoIndex;

  std::vector<LanePath> list_centers() const;

  /// By node: the number of ends of streets.
  std::vector<uint32_t> count_degrees() const;
};

/// `direction` is 0 along the line of `road`, and 1 against it.
uint32_t count_lanes(const RoadSpec& road, uint32_t direction);

int32_t get_half_width_mm(const RoadSpec& road);

/// The distance from the widest street of a node to the ends of the lanes.
inline constexpr int32_t kNodeMarginMm = 2000;

/// The lowest of its roads, in m/s.
double get_speed_limit(const Scenario& scenario, const Street& street);

StreetGraph make_street_graph(const Scenario& scenario);

/// Removes the streets that no path between two of `endpoints` uses without passing a node twice, and the
/// nodes at which only they met another road.
void remove_unused_streets(std::span<const StreetPosition> endpoints, StreetGraph& graph);

/// Moves apart one-way streets that run in opposite directions, where their lanes overlap. Maps draw the two
/// carriageways of a road closer together than lanes of kLaneWidthMm allow, which would make them one
/// junction.
void separate_opposing_streets(const Scenario& scenario, StreetGraph& graph);

/// Divides the long streets that have several lanes in a direction, except near `endpoints`.
void add_lane_change_nodes(const Scenario& scenario, std::span<const StreetPosition> endpoints,
                           StreetGraph& graph);

}  // namespace throng
