#include "shard/batch.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace throng {
namespace {

/// Larger batches read fewer ghosts per entity, and smaller ones fit a core's cache
/// (journal/committed-step.md).
constexpr size_t kMaxBatchEntityCount = 20480;
constexpr size_t kMaxBatchRegionCount = 48;
constexpr size_t kMinBatchesPerThread = 4;
/// Some batches are smaller, so that threads finish the last ones of a tick together.
constexpr size_t kSmallBatchInterval = 3;
constexpr size_t kSmallBatchDivisor = 4;
/// Bounds the memory that the results of early steps take.
constexpr size_t kEarlyStepsPerWorker = 2;
/// A smaller node's interior is too brief to hide a message's latency.
constexpr size_t kMinMaskedEntityCount = 16384;
/// Batches are masked until this share of the node's cost can be stepped after its messages are sent.
constexpr double kInteriorShare = 0.5;
/// Or until each thread has this cost, about 6 ms: more hides no further latency.
constexpr double kMaxInteriorCostPerThread = 6e6;
/// Above this share of a batch's entities, a separate step of its border costs more than it hides.
constexpr double kMaxBorderShare = 0.6;

/// The entity count of each region that `node` owns under `map`: that in `states`, or else an estimate.
std::vector<size_t> estimate_entity_counts(const RegionMap& map, NodeId node,
                                           std::span<const RegionState> states) {
  std::vector<size_t> counts;
  for (const Region& region : map.get_regions()) {
    if (region.owner != node) continue;
    const auto state = std::ranges::lower_bound(states, region.key, {},
                                                [](const RegionState& known) { return known.region.key; });
    const bool is_known = state != states.end() && state->region.key == region.key;
    counts.push_back(is_known ? state->entities.size() : map.get_split_rule().threshold / 2);
  }
  return counts;
}

}  // namespace

void EarlyStep::compute_output(const std::function<void(StepOutput&)>& step) {
  const std::lock_guard lock(mutex_);
  if (is_claimed_.exchange(true)) return;
  StepOutput output;
  step(output);
  output_ = std::move(output);
}

std::optional<StepOutput> EarlyStep::take_output() {
  const std::lock_guard lock(mutex_);
  is_claimed_ = true;
  return std::exchange(output_, std::nullopt);
}

bool Batch::needs_snapshot(std::span<const RegionState> states) const {
  return std::ranges::any_of(select_regions(states), [](const RegionState& state) { return !state.delta; });
}

bool Batch::has_receivers(const EntityExchange& exchange) const {
  for (uint32_t source = range.begin; source < range.end; ++source) {
    if (exchange.has_receivers(source)) return true;
  }
  return false;
}

std::vector<BatchRange> divide_into_batches(const RegionMap& map, NodeId node,
                                            std::span<const RegionState> states, size_t thread_count) {
  const std::vector<size_t> entity_counts = estimate_entity_counts(map, node, states);
  const size_t min_batch_count = thread_count > 1 ? kMinBatchesPerThread * thread_count : 1;
  const size_t max_entity_count = std::min(
      kMaxBatchEntityCount, std::reduce(entity_counts.begin(), entity_counts.end()) / min_batch_count);
  std::vector<BatchRange> batches;
  size_t entity_count = 0;
  for (uint32_t index = 0; index < entity_counts.size(); ++index) {
    entity_count += entity_counts[index];
    const bool is_small = thread_count > 1 && batches.size() % kSmallBatchInterval == 0;
    if (batches.empty() || entity_count > max_entity_count / (is_small ? kSmallBatchDivisor : 1) ||
        index - batches.back().begin == kMaxBatchRegionCount) {
      batches.push_back({index});
      entity_count = entity_counts[index];
    }
    batches.back().end = index + 1;
  }
  return batches;
}

std::vector<uint32_t> choose_early_batches(std::span<Batch> batches, std::span<const RegionState> states,
                                           std::vector<uint32_t>& indices, size_t thread_count) {
  const size_t max_count = std::min(indices.size() / 2, kEarlyStepsPerWorker * (thread_count - 1));
  std::vector<uint32_t> early_indices;
  std::erase_if(indices, [&](uint32_t index) {
    // A snapshot would delay the start of all early steps.
    if (early_indices.size() == max_count || batches[index].needs_snapshot(states)) return false;
    batches[index].mask.reset();
    batches[index].early_step = std::make_unique<EarlyStep>();
    early_indices.push_back(index);
    return true;
  });
  return early_indices;
}

void choose_masks(std::span<Batch> batches, std::span<const RegionState> states,
                  const EntityExchange& exchange, const RegionMap& target_map, const Reach& reach,
                  ThreadPool& pool) {
  size_t entity_count = 0;
  for (const RegionState& state : states) entity_count += state.entities.size();
  struct Candidate {
    Batch* batch = nullptr;
    double border_share = 1;
  };
  std::vector<Candidate> candidates;
  double border_cost = 0;
  double interior_cost = 0;
  for (Batch& batch : batches) {
    batch.mask.reset();
    const bool has_receivers = batch.has_receivers(exchange);
    (has_receivers ? border_cost : interior_cost) += static_cast<double>(batch.cost);
    if (has_receivers && !batch.early_step && entity_count >= kMinMaskedEntityCount)
      candidates.push_back({&batch});
  }
  double missing_cost = std::min(kInteriorShare * (border_cost + interior_cost),
                                 kMaxInteriorCostPerThread * static_cast<double>(pool.get_thread_count())) -
                        interior_cost;
  pool.run_loop(missing_cost > 0 ? candidates.size() : 0, [&](size_t index, size_t) {
    auto& [batch, border_share] = candidates[index];
    const std::span<const RegionState> sources = batch->select_regions(states);
    border_share = batch->mask.emplace(sources, target_map, reach).estimate_border_share(sources);
  });
  std::ranges::stable_sort(candidates, {}, &Candidate::border_share);
  for (const auto& [batch, border_share] : candidates) {
    if (missing_cost <= 0 || border_share > kMaxBorderShare) batch->mask.reset();
    missing_cost -= (1 - border_share) * static_cast<double>(batch->cost);
  }
  for (Batch& batch : batches) {
    if (!batch.mask) batch.border_output = {};
  }
}

}  // namespace throng
