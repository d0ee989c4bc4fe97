#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "shard/border_mask.h"
#include "shard/entity_exchange.h"

namespace throng {

/// Consecutive regions of a node that one thread steps together.
struct Batch {
  BatchRange range;
  std::vector<Entity> ghosts;
  uint64_t cost = 0;
  /// Present if the batch's border is stepped before the messages are sent, and its interior afterwards.
  std::optional<BorderMask> mask;
  StepOutput border_output;

  template <typename State>
  std::span<State> select_regions(std::span<State> states) const {
    return states.subspan(range.begin, range.end - range.begin);
  }
  bool has_receivers(const EntityExchange& exchange) const;
};

/// Covers the regions that `node` owns under `map`. `states` has the entities of those that it owned before.
std::vector<BatchRange> divide_into_batches(const RegionMap& map, NodeId node,
                                            std::span<const RegionState> states, size_t thread_count);

/// Sets or resets the mask of each batch of `states`, which `exchange` leads into `target_map`.
void choose_masks(std::span<Batch> batches, std::span<const RegionState> states,
                  const EntityExchange& exchange, const RegionMap& target_map, const Reach& reach,
                  ThreadPool& pool);

}  // namespace throng
