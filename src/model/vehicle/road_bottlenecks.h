#pragma once

#include <cstdint>
#include <vector>

#include "world/road_network.h"

namespace throng {

/// A point at which the lanes or the speed limits lower the capacity, and the streets that lead only there.
struct RoadBottleneck {
  /// Of those streets. The first `lane_count` end at the bottleneck.
  std::vector<uint32_t> links;
  uint32_t lane_count = 0;
  uint64_t capacity_per_hour = 0;
  /// The free-flow time along the streets.
  uint64_t travel_ms = 0;
};

struct RoadBottlenecks {
  explicit RoadBottlenecks(const RoadNetwork& network);

  std::vector<RoadBottleneck> items;
  /// By link: the index of the item that lists it, or kNoIndex.
  std::vector<uint32_t> link_items;
};

}  // namespace throng
