#pragma once

#include "partition/load_report.h"
#include "partition/placement.h"

// A node's ghosts per owned entity fall with the square root of its range's size, so each location has a
// least range that owns more than it receives. Placement keeps ranges above it (journal/placement.md).

namespace throng {

/// PlacementProblem::min_range_costs for the regions of `report`; zero until all of them have been stepped.
double estimate_min_range_cost(const LoadReport& report);

/// place_regions, but ranges are enlarged where PlacementProblem::min_range_costs requires it. Nodes that the
/// other ranges do not need get no regions, nor do those beyond PlacementProblem::max_owner_count.
std::vector<uint32_t> place_sized_ranges(const PlacementProblem& all_nodes_problem);

/// compute_imbalance of the current owners, without the part that enlarged ranges have on purpose.
double compute_unplanned_imbalance(const PlacementProblem& all_nodes_problem);

}  // namespace throng
