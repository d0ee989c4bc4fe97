#pragma once

#include <span>
#include <vector>

#include "model/pedestrian/pedestrian_subsystem.h"
#include "world/token_counters.h"

// The one rule that rations passage (docs/model.md#admission). Its users decide who applies to a counter and
// what a grant allows.

namespace throng {

/// A pedestrian that asks a counter for tokens.
struct Applicant {
  /// The lowest is served first, and then the lowest `id`.
  int32_t rank = 0;
  EntityId id = 0;
  /// In the NeighborGrid.
  uint32_t slot = 0;
  uint32_t cost = 1;

  auto operator<=>(const Applicant&) const = default;
};

/// The fields of a counter's entity. Each token of a bucket is in `kept_count` or `sent_count` of one
/// counter, or granted to one pedestrian.
struct CounterState {
  uint32_t kept_count = 0;
  /// On their way to the element `receiver` of TokenCounters::get_neighbors.
  uint16_t sent_count = 0;
  uint8_t receiver = 0;
  /// The applicants of the last step, up to 255.
  uint8_t applicant_count = 0;
  /// For a leaf of a row: the result of count_leaf_crowd in the last step, up to 255.
  uint8_t crowd_count = 0;
  /// The latest tick, as far as this counter knows, at which some counter of its bucket lacked tokens. It
  /// spreads by one counter per tick, so it rises towards the nearest that lacks them now.
  Tick shortage_tick = 0;

  bool has_recent_shortage(Tick tick, Tick age_ticks) const {
    return shortage_tick != 0 && shortage_tick + age_ticks > tick;
  }
};

CounterState get_counter_state(const Entity& counter);

struct CounterResult {
  /// The first so many applicants get their tokens.
  size_t granted_count = 0;
  /// The tokens that the counter keeps or sends on; 0 for a counter of the halo.
  uint32_t remaining_count = 0;
};

/// Steps the counters of one EntityClass.
///
/// A counter and its applicants are all in range of each other, and a grant depends on nothing else, so every
/// partition finds the same grants. A counter of the halo may see too few applicants, but then none is owned.
class AdmissionRule {
 public:
  /// `entity_class` is that of exit counters or of flow counters.
  AdmissionRule(const World& world, EntityClass entity_class);

  const TokenCounters& get_tables() const { return tables_; }
  std::span<const TokenCounter> get_counters() const { return counters_; }
  const TokenCounter& get_counter(const Entity& entity) const {
    return tables_.counters[entity.id - first_id_];
  }
  const TokenBucket& get_bucket(const TokenCounter& counter) const { return tables_.buckets[counter.bucket]; }

  /// Bounds the time from an application to its grant, without rivals.
  uint64_t get_max_wait_ticks() const;

  /// Appends the counters of tick 0 whose position is in `box`.
  void create_counters(const Box3& box, std::vector<Entity>& entities) const;

  /// Fills `entities` with the counters that the owned entities may read, ordered by ID.
  void list_counters(const PedestrianCall& call, std::vector<const Entity*>& entities) const;

  /// Sorts `applicants`, and serves them in that order from the tokens of `entity`, which is one of
  /// `entities`, and from `refund_count` tokens that were granted earlier and not used. Writes the next state
  /// of an owned counter, with `crowd_count`.
  CounterResult step_counter(const StepCall& call, std::span<const Entity* const> entities,
                             const Entity& entity, std::span<Applicant> applicants, uint32_t refund_count = 0,
                             uint32_t crowd_count = 0) const;

 private:
  /// Adds to `state` the tokens that the neighbours of `entity` have sent to it and their latest shortage,
  /// whose source becomes its receiver.
  void receive_from_neighbors(std::span<const Entity* const> entities, const Entity& entity,
                              CounterState& state) const;

  TokenCounters tables_;
  EntityClass entity_class_;
  /// The ID of a counter is this plus its index in `tables_.counters`.
  EntityId first_id_;
  std::span<const TokenCounter> counters_;
};

}  // namespace throng
