#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "shard/border_mask.h"
#include "shard/entity_exchange.h"

namespace throng {

/// A batch's step from the last finished tick, by a thread that has nothing else to do. Thread-safe.
class EarlyStep {
 public:
  /// Calls `step`, unless take_output came first.
  void compute_output(const std::function<void(StepOutput&)>& step);
  bool has_started() const { return is_claimed_; }
  /// Waits for a running step. Absent if none has succeeded, and none starts afterwards.
  std::optional<StepOutput> take_output();

 private:
  std::mutex mutex_;
  std::atomic<bool> is_claimed_ = false;
  std::optional<StepOutput> output_;
};

/// Consecutive regions of a node that one thread steps together.
struct Batch {
  BatchRange range;
  std::vector<Entity> ghosts;
  uint64_t cost = 0;
  /// Present if the batch's border is stepped before the messages are sent, and its interior afterwards.
  std::optional<BorderMask> mask;
  StepOutput border_output;
  /// Present if the batch may be stepped before its tick begins; it then has no mask.
  std::unique_ptr<EarlyStep> early_step;

  template <typename State>
  std::span<State> select_regions(std::span<State> states) const {
    return states.subspan(range.begin, range.end - range.begin);
  }
  bool has_receivers(const EntityExchange& exchange) const;
  /// Whether one of its regions ends the open tick without a delta.
  bool needs_snapshot(std::span<const RegionState> states) const;
};

/// Covers the regions that `node` owns under `map`. `states` has the entities of those that it owned before.
std::vector<BatchRange> divide_into_batches(const RegionMap& map, NodeId node,
                                            std::span<const RegionState> states, size_t thread_count);

/// Gives early steps to some of the batches in `indices`, which have no senders, and moves those to the
/// result. At least half remain, to be stepped while the next messages travel.
std::vector<uint32_t> choose_early_batches(std::span<Batch> batches, std::span<const RegionState> states,
                                           std::vector<uint32_t>& indices, size_t thread_count);

/// Sets or resets the mask of each batch of `states`, which `exchange` leads into `target_map`.
void choose_masks(std::span<Batch> batches, std::span<const RegionState> states,
                  const EntityExchange& exchange, const RegionMap& target_map, const Reach& reach,
                  ThreadPool& pool);

}  // namespace throng
