#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/roads/road_overlaps.h"

namespace throng {

/// A part of a way, in both directions, that belongs to a junction.
struct JunctionZone {
  int32_t begin_mm = 0;
  int32_t end_mm = 0;
  uint32_t junction = 0;
  /// It is a whole way that could have been a street, in a junction of several nodes.
  bool is_clustered = false;

  bool operator==(const JunctionZone&) const = default;
};

struct JunctionZones {
  /// By way: ascending and apart. The first starts at 0 and the last ends at the way's length; between two
  /// zones is a street in each direction that has lanes.
  std::vector<std::vector<JunctionZone>> way_zones;
  uint32_t junction_count = 0;

  bool operator==(const JunctionZones&) const = default;
};

/// Puts the nodes and `overlaps` into junctions (docs/roads.md). `lanes` are by arc. The two ends of each of
/// `split_ways`, which are ascending, become one junction only if they are too close for a street.
JunctionZones find_junction_zones(const WayGraph& graph, std::span<const LaneBundle> lanes,
                                  std::span<const WayOverlap> overlaps, std::span<const uint32_t> split_ways);

}  // namespace throng
