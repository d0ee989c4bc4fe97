#pragma once

#include <span>
#include <vector>

#include "compiler/roads/road_movements.h"
#include "world/road_network.h"

// A turn cuts across the roads within its junction, so two turns can use one lane although their curves do
// not touch (docs/roads.md#junctions).

namespace throng {

/// Adds to `conflicts`, which are by turn of `junction`, the pairs of turns that use one lane of a road
/// within it, or both directions of a Way::is_passing_place. `movements` are by street.
void add_bottleneck_conflicts(const RoadMap& map, std::span<const std::vector<MovementPlan>> movements,
                              const RoadNetwork& network, const Junction& junction,
                              std::span<std::vector<TurnConflict>> conflicts);

}  // namespace throng
