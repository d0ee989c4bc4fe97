#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "compiler/roads/road_doors.h"
#include "compiler/roads/road_endpoints.h"

// The first stage of the road compiler: all paths that vehicles drive on, before they are cut into links
// and junctions.

namespace throng {

inline constexpr uint32_t kUTurnPenaltyMs = 15000;

/// A lane of a street, which ends short of each node, or a connection within a node.
struct Track {
  std::vector<LaneSegment> path;
  /// A lane shares its vertices only with connections, and a connection only with lanes.
  uint32_t from_vertex = 0;
  uint32_t to_vertex = 0;
  /// A road, or a key of RoadLayout::joined_roads.
  uint32_t road = 0;
  int32_t max_step_mm = 0;
  /// For a lane: twice the street's index, plus one when it runs against the road's line.
  uint32_t carriageway = kNoIndex;
  /// kNoIndex for a lane.
  uint32_t node = kNoIndex;
  /// Added to the travel time in route costs.
  uint32_t penalty_ms = 0;
  /// A connection into a narrower street, from a lane that is meant for another street.
  bool is_from_wrong_lane = false;

  bool is_lane() const { return node == kNoIndex; }
};

struct TrackPosition {
  uint32_t track = 0;
  int32_t offset_mm = 0;
};

/// An origin or a target: a point of a centre line, and its counterpart on each lane or connection.
struct RoadEndpoint {
  Point3 point;
  std::vector<TrackPosition> positions;
  /// The road that it is on, if it is in a node but clear of the other roads. No track there has that road.
  uint32_t road = kNoIndex;
};

struct RoadLayout {
  std::vector<Track> tracks;
  uint32_t vertex_count = 0;
  uint32_t node_count = 0;
  /// The values of RoadNetwork::entered_roads for each street with several roads or a door, by a key that is
  /// the index of no road.
  std::map<uint32_t, std::vector<uint32_t>> joined_roads;
  StreetEndpoints endpoints;
  /// In the order of `endpoints`.
  std::vector<RoadEndpoint> origins;
  std::vector<RoadEndpoint> targets;
  /// Sorted by street.
  std::vector<DoorCrossing> door_crossings;
};

/// `scenario` has at least one road. `dividing_crossings` are the indices in RoadLayout::door_crossings,
/// which do not depend on it, for add_door_streets.
RoadLayout make_road_layout(const Scenario& scenario, const std::set<uint32_t>& dividing_crossings);

}  // namespace throng
