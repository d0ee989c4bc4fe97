#pragma once

#include <cstdint>
#include <vector>

#include "routing/steering.h"

// Routes that take lifts. A lift is no part of the route graph: such a route is a walk to its landing, which
// is a zone, and then the best route from where its passengers alight.

namespace throng {

struct LiftRoute {
  /// The first lift, or kNoIndex for a route that takes none.
  uint32_t lift = kNoIndex;
  uint32_t cost = kInfiniteCost;
};

/// The landing of `lift`, for the bodies of `destination`.
RouteTarget make_landing_target(const Carriers& carriers, uint32_t lift, RouteTarget destination);

/// The cost of the walk to `destination`, 0 within it, or kInfiniteCost.
uint32_t compute_walking_cost(RouteView& view, const RouteTarget& destination, const Walker& walker);

/// By lift: the cost from its landing to `destination` by that lift, or kInfiniteCost.
std::vector<uint32_t> compute_lift_costs(RouteView& view, const RouteTarget& destination);

/// The cheapest route to `destination`, with or without lifts. `preference_bits` are constant for the
/// pedestrian, and divide pedestrians among adjacent lifts.
LiftRoute choose_lift_route(RouteView& view, const RouteTarget& destination, const Walker& walker,
                            uint64_t preference_bits);

}  // namespace throng
