#pragma once

#include <span>
#include <vector>

#include "compiler/roads/road_arrays.h"

// The short cycles of one-way streets, on which a queue could reach its own tail.

namespace throng {

/// Sets Turn::feeder. `movements` are by street.
void mark_feeders(std::span<const std::vector<MovementPlan>> movements, ThreadPool& pool, RoadArrays& arrays);

/// Adds the small rings, and sets Street::ring and Junction::ring.
void add_small_rings(const RoadLayout& layout, RoadArrays& arrays);

}  // namespace throng
