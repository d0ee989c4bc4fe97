#pragma once

#include <span>
#include <vector>

#include "base/types.h"

namespace throng {

/// For each destination, the one of `solvers` that `requester` asks for its costs. Destination i is solved by
/// `replica_counts[i]` nodes, each for an equal share of the requesters. No solver gets more than its
/// rounded-up share of those searches, and a change of `solvers` moves few of them. `solvers` is not empty.
std::vector<NodeId> assign_solvers(std::span<const NodeId> solvers, std::span<const uint32_t> replica_counts,
                                   NodeId requester);

}  // namespace throng
