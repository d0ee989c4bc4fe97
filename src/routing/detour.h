#pragma once

#include <cstdint>

#include "routing/steering.h"

// A pedestrian in a queue may leave it for another bottleneck of the same room. It sees only 3 m, so it
// judges the queue by its own distance from the bottleneck, and cannot know whether the other one is free.

namespace throng {

/// The cost to `destination` from beyond `bottleneck`, or kInfiniteCost when that route leads back.
uint32_t compute_onward_cost(RouteView& view, const RouteTarget& destination, uint32_t bottleneck);

struct DetourAttitude {
  /// The willingness to walk further, in [0, 1].
  float tolerance = 0;
  /// Inside a queue, a pedestrian can only change to a bottleneck in about the same direction.
  bool is_enclosed = false;
};

/// The bottleneck that the queueing `walker` goes to from now on, or kNoIndex for the cheapest route.
/// `detour` is its present choice.
uint32_t choose_detour(RouteView& view, const RouteTarget& destination, const Walker& walker, uint32_t detour,
                       DetourAttitude attitude, uint64_t random_bits);

/// The bottleneck nearest to `walker` whose index is `remainder` modulo `modulus`.
uint32_t find_congruent_bottleneck(const RouteGraph& graph, const Walker& walker, uint32_t remainder,
                                   uint32_t modulus);

/// Whether `walker`, at the edge of a crowd, would leave that crowd by following `destination`.
bool leads_out_of_queue(RouteView& view, const RouteTarget& destination, const Walker& walker);

constexpr RouteTarget make_detour_destination(const RouteTarget& destination, uint32_t bottleneck) {
  return {bottleneck, destination.min_gap_mm, RouteTarget::Kind::kBottleneck, 0, destination.is_squeezing};
}

}  // namespace throng
