#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace throng {

/// The node that stores the second copies of each node's regions, in another failure domain. Keeps the
/// entries of `replicas` (kNoIndex for none) while they are evenly spread. `domains` is sorted, with two
/// values or more. A new replica needs a snapshot of every region, so the entries of nodes without
/// `has_regions` change first.
std::vector<uint32_t> assign_replicas(std::span<const uint32_t> domains, std::vector<uint32_t> replicas,
                                      const std::vector<bool>& has_regions);

}  // namespace throng
