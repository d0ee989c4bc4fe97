#pragma once

#include <functional>
#include <vector>

#include "partition/read_boxes.h"

namespace throng {

/// The other nodes in one node's exchange, ascending. A is among B's senders exactly if B is among A's
/// receivers.
struct Peers {
  std::vector<NodeId> receivers;
  std::vector<NodeId> senders;
};

/// Whether an entity that `source` owns at one tick can be owned by `target` at the next, or be needed by it
/// for `scope`.
using ReachTest = std::function<bool(const Region& source, const Region& target, const Reach& reach,
                                     const ReadScope& scope)>;

/// It computes each target's boxes once, so all calls must have one reach and scope, and targets that outlive
/// it.
ReachTest make_reach_test();

/// The ascending indices of the regions of `target_map` that `source` can reach.
std::vector<uint32_t> find_target_regions(const Region& source, const RegionMap& target_map,
                                          const Reach& reach, const ReadScope& scope,
                                          const ReachTest& can_reach = make_reach_test());

/// The ascending indices of the regions of `source_map` that can reach `target`.
std::vector<uint32_t> find_source_regions(const RegionMap& source_map, const TargetBoxes& target,
                                          const Reach& reach);

/// The peers of `node` in the exchange of a tick under `target_map` that follows a tick under `source_map`.
/// A test counts the calls of `can_reach`.
Peers find_peers(const RegionMap& source_map, const RegionMap& target_map, const Reach& reach,
                 const ReadScope& scope, NodeId node, const ReachTest& can_reach = make_reach_test());

}  // namespace throng
