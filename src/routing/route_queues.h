#pragma once

#include <cstdint>
#include <span>

#include "routing/route_search.h"

// The queues along the route of a RouteField. Each `anchor` is a crossing of a passage. Far from the
// pedestrian, they read only what the links of a CostSlice hold.

namespace throng {

/// Where a route crosses the passage that causes its queue.
struct Bottleneck {
  uint32_t anchor = kNoIndex;
  /// The tolls of the route after its first passage, up to and including this one.
  float toll_sum = 0;
};

/// The passage with the longest queue for its capacity, among the first few of the route through `anchor`, at
/// which the wait costs `wait`. `tolls` may be empty.
Bottleneck find_bottleneck(const RouteField& field, std::span<const uint32_t> tolls, uint32_t anchor,
                           float wait);

/// Whether the route through `anchor` crosses the passage of the anchor `bottleneck`, or another side of the
/// same opening, among its first kMaxFollowedCrossingCount. The onward cost of `bottleneck` in `field` is at
/// least `min_bottleneck_cost`; a slice need not hold it.
bool leads_to_bottleneck(const RouteField& field, uint32_t anchor, uint32_t bottleneck,
                         float min_bottleneck_cost);

/// The sum of the `tolls` of the first few passages beyond `anchor`. With `is_room_only`, it ends where the
/// route leaves the room.
float sum_onward_tolls(const RouteField& field, std::span<const uint32_t> tolls, uint32_t anchor,
                       bool is_room_only);

}  // namespace throng
