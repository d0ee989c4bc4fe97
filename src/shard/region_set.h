#pragma once

#include <map>
#include <memory>
#include <vector>

#include "shard/halo.h"
#include "shard/region_state.h"

namespace throng {

/// Consecutive regions of one node that one thread steps together. They need no ghosts of each other.
struct RegionBatch {
  uint32_t begin = 0;
  uint32_t end = 0;
  /// An estimate, which only orders the steps.
  size_t entity_count = 0;
};

/// The entity count of some regions at a recent tick.
using EntityCounts = std::map<CellKey, size_t>;

/// The regions that one node owns under one map, in key order, their division into batches, and their halo.
/// Only the states change.
struct RegionSet {
  /// Without batches and halo. The regions that `previous` has too share its states.
  RegionSet(RegionMapPointer region_map, NodeId node, const RegionSet* previous = nullptr);

  /// The index of the region with `key`, or kNoIndex.
  uint32_t find_index(CellKey key) const;
  /// The index of the region that has the key and the bounds of `region`, or kNoIndex.
  uint32_t find_same_region(const Region& region) const;

  void divide_into_batches(const EntityCounts& entity_counts, size_t thread_count);
  /// Whether dividing it by `entity_counts` would give much smaller or much fewer batches.
  bool needs_new_batches(const EntityCounts& entity_counts, size_t thread_count) const;
  /// Requires the batches.
  void add_halo(const Reach& reach);

  RegionMapPointer map;
  std::vector<Region> regions;
  std::vector<std::shared_ptr<RegionState>> states;
  /// They cover the regions in order.
  std::vector<RegionBatch> batches;
  Halo halo;
};

}  // namespace throng
