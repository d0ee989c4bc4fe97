#include "entity/tally.h"

#include <algorithm>
#include <cmath>

namespace throng {
namespace {

/// Bounds how far jitter moves the position sum of `agent_count` agents in a jam. A small jam sways as a
/// whole, and the parts of a large one add up like a random walk (journal/stall-detection.md).
double compute_max_jitter_mm(uint64_t agent_count) {
  constexpr double kSwayMm = 4000;
  constexpr double kRandomWalkMm = 30'000;
  const auto count = static_cast<double>(agent_count);
  return std::min(kSwayMm * count, kRandomWalkMm * std::sqrt(count));
}

}  // namespace

void SparseCounts::add_count(uint32_t index, uint32_t count) {
  if (count == 0) return;
  if (entries_.empty() || entries_.back().index < index) return entries_.push_back({index, count});
  const auto entry = std::ranges::lower_bound(entries_, index, {}, &Entry::index);
  if (entry->index == index) {
    entry->count += count;
  } else {
    entries_.insert(entry, {index, count});
  }
}

SparseCounts& SparseCounts::operator+=(const SparseCounts& other) {
  for (const Entry& entry : other.entries_) add_count(entry.index, entry.count);
  return *this;
}

StepTally& StepTally::operator+=(const StepTally& other) {
  birth_count += other.birth_count;
  removal_count += other.removal_count;
  id_hash_change += other.id_hash_change;
  active_count += other.active_count;
  trapped_count += other.trapped_count;
  trapped_spawn_point_count += other.trapped_spawn_point_count;
  neighbor_count += other.neighbor_count;
  exit_counts += other.exit_counts;
  door_counts += other.door_counts;
  cohort_removal_counts += other.cohort_removal_counts;
  advancing_count += other.advancing_count;
  std::ranges::transform(position_sum, other.position_sum, position_sum.begin(), std::plus());
  return *this;
}

ProgressMark advance_progress_mark(const ProgressMark& previous, Tick tick, const StepTally& tally) {
  ProgressMark mark = previous;
  if (tally.birth_count + tally.removal_count + tally.advancing_count > 0) mark.tick = tick;
  if (!is_progress_sampled(tick)) return mark;
  // Any progress since the previous sample, which may have changed the set of agents, restarts the range.
  if (mark.tick + kProgressSampleTicks > tick || tick == kProgressSampleTicks)
    return {mark.tick, tally.position_sum, tally.position_sum};
  const double jitter_mm = compute_max_jitter_mm(tally.active_count);
  for (size_t axis = 0; axis < tally.position_sum.size(); ++axis) {
    const int64_t sum = tally.position_sum[axis];
    const int64_t nearest = std::min(std::max(sum, mark.min_position_sum[axis]), mark.max_position_sum[axis]);
    if (std::abs(static_cast<double>(sum) - static_cast<double>(nearest)) <= jitter_mm) continue;
    (sum < nearest ? mark.min_position_sum : mark.max_position_sum)[axis] = sum;
    mark.tick = tick;
  }
  return mark;
}

StateSummary& StateSummary::operator+=(const StateSummary& other) {
  entity_count += other.entity_count;
  agent_count += other.agent_count;
  id_hash_sum += other.id_hash_sum;
  digest += other.digest;
  return *this;
}

StepTally tally_initial_entities(std::span<const Entity> entities) {
  const StateSummary summary = summarize_entities(entities);
  return {.birth_count = summary.agent_count,
          .id_hash_change = summary.id_hash_sum,
          .active_count = summary.entity_count};
}

}  // namespace throng
