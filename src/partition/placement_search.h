#pragma once

#include "partition/placement.h"

namespace throng {

/// With the problem's owners.
Placement get_current_placement(const PlacementProblem& problem);

/// The best placement that the search finds, counting the regions that move. It keeps the bound on ghosts,
/// has at most PlacementProblem::max_owner_count owners, and gives each zone one part of the curve. Nodes
/// that would not make it faster get no regions. It starts from the current owners, and also from new cuts of
/// the curve if those are much worse, or with `tries_new_cuts`.
Placement search_placement(const PlacementProblem& problem, bool tries_new_cuts);

/// Whether `placement` has the properties that search_placement guarantees.
bool is_valid_placement(const PlacementProblem& problem, const Placement& placement);

/// The sum of the speeds with which the ranges would reach the bound on ghosts; may be infinite.
double estimate_usable_speed(const PlacementProblem& problem, const Placement& placement);

}  // namespace throng
