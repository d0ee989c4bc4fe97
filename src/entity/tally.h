#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/hash.h"
#include "world/entity.h"

namespace throng {

/// Counts by index, sorted by index and without zeros.
class SparseCounts {
 public:
  struct Entry {
    uint32_t index = 0;
    uint32_t count = 0;

    bool operator==(const Entry&) const = default;
  };

  void add_count(uint32_t index, uint32_t count = 1);
  SparseCounts& operator+=(const SparseCounts& other);
  std::span<const Entry> get_entries() const { return entries_; }
  bool operator==(const SparseCounts&) const = default;

 private:
  std::vector<Entry> entries_;
};

/// Sums of x, y and z in millimetres.
using PositionSum = std::array<int64_t, 3>;

inline constexpr Tick kProgressSampleTicks = 20;

/// Whether the tally of `tick` has StepTally::advancing_count and StepTally::position_sum.
constexpr bool is_progress_sampled(Tick tick) {
  return tick % kProgressSampleTicks == 0;
}

/// What happened in the step that produced a tick. The sum over any partition of the entities is the same.
struct StepTally {
  /// Agents only; the agents of tick 0 are its births.
  uint64_t birth_count = 0;
  uint64_t removal_count = 0;
  /// Wrapping sum of hash_entity_id over entities that appeared, minus those that were removed.
  uint64_t id_hash_change = 0;
  /// After the step: agents that are not trapped or still walk to a zone, plus spawn points that can still
  /// produce a birth.
  uint64_t active_count = 0;
  uint64_t trapped_count = 0;
  /// Sum over the pedestrians that are not dormant of those that they see within 3 m; zero unless
  /// is_neighbor_count_due.
  uint64_t neighbor_count = 0;
  SparseCounts exit_counts;
  SparseCounts door_counts;
  SparseCounts cohort_removal_counts;
  /// Vehicles that move, and pedestrians that wait for their start time or have walked unimpeded through a
  /// window of time that ends at this tick.
  uint64_t advancing_count = 0;
  /// Over the agents of `active_count`.
  PositionSum position_sum{};
  /// Spawn points of vehicles that cannot produce a birth until something opens.
  uint64_t trapped_spawn_point_count = 0;

  StepTally& operator+=(const StepTally& other);
  bool operator==(const StepTally&) const = default;
};

/// The last tick with progress, and the range of the position sum since an agent last appeared, left or
/// advanced.
struct ProgressMark {
  Tick tick = 0;
  PositionSum min_position_sum{};
  PositionSum max_position_sum{};

  bool operator==(const ProgressMark&) const = default;
};

/// The mark of `tick`, given that of the tick before and the whole world's tally (docs/studies.md).
ProgressMark advance_progress_mark(const ProgressMark& previous, Tick tick, const StepTally& tally);

/// An order-independent summary of a set of entities; the summaries of disjoint sets add up.
struct StateSummary {
  uint64_t entity_count = 0;
  uint64_t agent_count = 0;
  /// Wrapping sum of hash_entity_id.
  uint64_t id_hash_sum = 0;
  /// Wrapping sum of a hash over all fields of each entity.
  Hash128 digest;

  StateSummary& operator+=(const StateSummary& other);
  bool operator==(const StateSummary&) const = default;
};

constexpr uint64_t hash_entity_id(EntityId id) {
  return mix_bits(uint64_t{id} + 1);
}

StateSummary summarize_entities(std::span<const Entity> entities);

/// The tally of tick 0, whose state is `entities`.
StepTally tally_initial_entities(std::span<const Entity> entities);

}  // namespace throng
