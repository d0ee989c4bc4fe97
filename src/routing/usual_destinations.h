#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "routing/route_target.h"
#include "world/world.h"

namespace throng {

/// An exit set or a zone that pedestrians can head for without squeezing through gaps.
struct UsualDestination {
  RouteTarget target;
  /// Contains the destination and where its pedestrians set out for it, with a margin for detours. Costs are
  /// expected to be read only there, which never affects results.
  Box2 area;
};

/// Ordered by key. Exit set 0, which everybody falls back to, has the whole world as its area.
std::vector<UsualDestination> list_usual_destinations(const World& world);

/// How many of `item_count` items that are spread like the cells of `world` are in `area`, rounded up.
uint64_t estimate_area_count(const World& world, const Box2& area, uint64_t item_count);

/// The sum of estimate_area_count over `destinations`.
uint64_t sum_area_counts(const World& world, std::span<const UsualDestination> destinations,
                         uint64_t item_count);

}  // namespace throng
