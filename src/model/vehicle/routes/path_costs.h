#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "world/road_routes.h"

namespace throng {

/// A sum of edge costs. The sum of two does not overflow.
using PathCost = int64_t;
inline constexpr PathCost kNoPathCost = (PathCost{1} << 62) - 1;

/// A node at which a path may end, at a further `cost`.
struct PathEnd {
  uint32_t node = 0;
  PathCost cost = 0;
};

/// By node: the cost of the cheapest path to one of `ends`, or kNoPathCost. `edge_costs` are indexed like the
/// edges of `graph`, and are at most kNoPathCost. It is fastest if most of them exceed 2^`bucket_shift`.
std::vector<PathCost> search_path_costs(const RoadRouteGraph& graph, std::span<const PathCost> edge_costs,
                                        std::span<const PathEnd> ends, int bucket_shift);

}  // namespace throng
