#pragma once

#include <span>
#include <vector>

#include "compiler/roads/road_conditions.h"
#include "compiler/roads/road_movements.h"

namespace throng {

/// Adds the pieces of the streets and the movements of `arrays`, which were built from `movements`.
void add_road_pieces(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements,
                     RoadArrays& arrays);

}  // namespace throng
