#include "shard/region_set.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace throng {
namespace {

/// Larger batches read fewer ghosts per entity, and smaller ones fit a core's cache
/// (journal/committed-step.md).
constexpr size_t kMaxBatchEntityCount = 12288;
constexpr size_t kMaxBatchRegionCount = 48;
constexpr size_t kMinBatchesPerThread = 4;
/// A halo is not divided further than this, however small the own batches are.
constexpr size_t kMinHaloBatchEntityCount = 1024;

std::vector<size_t> estimate_entity_counts(const RegionSet& set, const EntityCounts& entity_counts) {
  std::vector<size_t> counts;
  for (const Region& region : set.regions) {
    const auto known = entity_counts.find(region.key);
    counts.push_back(known != entity_counts.end() ? known->second : set.map->get_split_rule().threshold / 2);
  }
  return counts;
}

std::vector<RegionBatch> form_batches(std::span<const size_t> counts, size_t thread_count) {
  const size_t min_batch_count = thread_count > 1 ? kMinBatchesPerThread * thread_count : 1;
  const size_t max_entity_count =
      std::min(kMaxBatchEntityCount, std::reduce(counts.begin(), counts.end()) / min_batch_count);
  std::vector<RegionBatch> batches;
  for (uint32_t index = 0; index < counts.size(); ++index) {
    if (batches.empty() || batches.back().entity_count + counts[index] > max_entity_count ||
        index - batches.back().begin == kMaxBatchRegionCount) {
      batches.push_back({index});
    }
    batches.back().end = index + 1;
    batches.back().entity_count += counts[index];
  }
  return batches;
}

size_t count_largest_batch(std::span<const RegionBatch> batches, std::span<const size_t> counts) {
  size_t max_count = 0;
  for (const RegionBatch& batch : batches)
    max_count = std::max(max_count, std::reduce(counts.begin() + batch.begin, counts.begin() + batch.end));
  return max_count;
}

}  // namespace

RegionSet::RegionSet(RegionMapPointer region_map, NodeId node, const RegionSet* previous)
    : map(std::move(region_map)) {
  for (const Region& region : map->get_regions()) {
    if (region.owner != node) continue;
    regions.push_back(region);
    const uint32_t index = previous != nullptr ? previous->find_same_region(region) : kNoIndex;
    states.push_back(index != kNoIndex ? previous->states[index] : std::make_shared<RegionState>());
  }
}

uint32_t RegionSet::find_index(CellKey key) const {
  const auto region = std::ranges::lower_bound(regions, key, {}, &Region::key);
  return region != regions.end() && region->key == key ? region - regions.begin() : kNoIndex;
}

uint32_t RegionSet::find_same_region(const Region& region) const {
  const uint32_t index = find_index(region.key);
  return index != kNoIndex && regions[index].bounds == region.bounds ? index : kNoIndex;
}

void RegionSet::divide_into_batches(const EntityCounts& entity_counts, size_t thread_count) {
  batches = form_batches(estimate_entity_counts(*this, entity_counts), thread_count);
}

bool RegionSet::needs_new_batches(const EntityCounts& entity_counts, size_t thread_count) const {
  const std::vector<size_t> counts = estimate_entity_counts(*this, entity_counts);
  const std::vector<RegionBatch> new_batches = form_batches(counts, thread_count);
  return 2 * count_largest_batch(batches, counts) > 3 * count_largest_batch(new_batches, counts) ||
         3 * batches.size() > 4 * new_batches.size();
}

void RegionSet::add_halo(const Reach& reach) {
  size_t max_entity_count = kMinHaloBatchEntityCount;
  for (const RegionBatch& batch : batches) max_entity_count = std::max(max_entity_count, batch.entity_count);
  halo = Halo(*map, regions, reach, max_entity_count);
}

}  // namespace throng
