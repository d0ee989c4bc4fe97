#pragma once

#include <vector>

#include "model/model.h"
#include "partition/region_map.h"

namespace throng {

/// The other nodes in one node's exchange, ascending. A is among B's senders exactly if B is among A's
/// receivers.
struct Peers {
  std::vector<NodeId> receivers;
  std::vector<NodeId> senders;
};

/// Whether an entity that `source` owns at one tick can be owned or read by `target` at the next.
bool can_reach_region(const Region& source, const Region& target, const Reach& reach);

/// The ascending indices of the regions of `target_map` that `source` can reach.
std::vector<uint32_t> find_target_regions(const Region& source, const RegionMap& target_map,
                                          const Reach& reach);

/// The peers of `node` in the exchange of a tick under `target_map` that follows a tick under `source_map`.
Peers find_peers(const RegionMap& source_map, const RegionMap& target_map, const Reach& reach, NodeId node);

}  // namespace throng
