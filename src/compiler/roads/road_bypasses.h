#pragma once

#include <span>
#include <vector>

#include "compiler/roads/road_movements.h"

// Where the roads within one junction form a cycle, a street has a movement for each path to another street
// (docs/roads.md#closures-within-a-junction).

namespace throng {

/// `movements` are the shortest ones from one street. Appends the longer ones, up to kMaxMovementCount in
/// all. Each has the angle and the lanes of the shortest one to its street.
void append_bypasses(const RoadLayout& layout, std::vector<MovementPlan>& movements);

/// Adds a warning for each junction with a movement that has MovementPlan::has_omitted_paths. `movements` are
/// by street.
void check_bypasses(const RoadLayout& layout, std::span<const std::vector<MovementPlan>> movements,
                    CompileErrors& errors);

}  // namespace throng
