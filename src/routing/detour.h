#pragma once

#include <cstdint>

#include "routing/steering.h"

// A pedestrian in a queue may leave it for another bottleneck of the same room. It sees only 3 m, so it
// judges the queue by its own distance from the bottleneck, and cannot know whether the other one is free.

namespace throng {

/// The cost to `destination` from beyond `bottleneck`, or kInfiniteCost when that route leads back.
uint32_t compute_onward_cost(RouteView& view, const Destination& destination, uint32_t bottleneck);

/// The bottleneck that the queueing `walker` goes to from now on, or kNoIndex for the cheapest route.
/// `detour` is its present choice. `tolerance` in [0, 1] is its willingness to walk further.
uint32_t choose_detour(RouteView& view, const Destination& destination, const Walker& walker, uint32_t detour,
                       float tolerance, uint64_t random_bits);

constexpr Destination make_detour_destination(const Destination& destination, uint32_t bottleneck) {
  return {bottleneck, destination.min_gap_mm, Destination::Kind::kBottleneck};
}

}  // namespace throng
