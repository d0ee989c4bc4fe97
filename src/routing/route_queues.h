#pragma once

#include <cstdint>
#include <span>

#include "routing/route_search.h"

// The queues along the route of a RouteField. Each `anchor` is a crossing of a passage. These functions are
// the only ones that read costs beyond a pedestrian's room.

namespace throng {

/// Where the route through `anchor`, at which the wait costs `wait`, crosses the passage that causes its
/// queue: that with the longest queue for its capacity among the first few. `tolls` may be empty.
uint32_t find_bottleneck(const RouteField& field, std::span<const uint32_t> tolls, uint32_t anchor,
                         float wait);

/// Whether the route through `anchor` crosses the passage of the anchor `bottleneck`, or another side of the
/// same opening.
bool leads_to_bottleneck(const RouteField& field, uint32_t anchor, uint32_t bottleneck);

/// The sum of the `tolls` of the first few passages beyond `anchor`. With `is_room_only`, it ends where the
/// route leaves the room.
float sum_onward_tolls(const RouteField& field, std::span<const uint32_t> tolls, uint32_t anchor,
                       bool is_room_only);

}  // namespace throng
