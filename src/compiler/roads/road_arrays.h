#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/roads/road_conditions.h"
#include "compiler/roads/road_movements.h"
#include "world/road_network.h"

namespace throng {

/// Adds the streets, lanes, movements, turns, conflicts and junctions. The streets have the indices that they
/// have in `layout`, and their movements the order of `movements`. A junction without turns is left out.
void add_street_network(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements,
                        ConditionBuilder& conditions, ThreadPool& pool, RoadArrays& arrays);

}  // namespace throng
