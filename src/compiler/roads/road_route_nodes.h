#pragma once

#include <span>
#include <vector>

#include "compiler/roads/road_arrays.h"

namespace throng {

/// Adds the route nodes that enforce the turn restrictions which span several junctions, and sets
/// Movement::to_node. `movements` are by street. Throws InputError if a street needs more than
/// kMaxRestrictedNodeCount.
void add_restricted_nodes(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements,
                          RoadArrays& arrays);

}  // namespace throng
