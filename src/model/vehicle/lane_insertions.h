#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "model/vehicle/traffic.h"

// Births and re-entries: vehicles that appear on a lane (docs/vehicles.md#births-and-arrivals).

namespace throng {

/// Whether a vehicle at `step_mm` may appear on `lane` with its rear at `offset_mm`, ahead of `follower`,
/// which may be null. The follower does not see it for the rest of the second, and must not brake hard then.
/// `lag_mm` is how far the vehicle would have driven in this second before it appears.
bool is_safe_ahead_of(const Traffic& traffic, const LaneEntry* follower, int32_t offset_mm, int32_t step_mm,
                      int32_t lag_mm = 0);

/// Whether `lane` has room for `vehicle` at its offset, and for a car that a junction admits in the same
/// decision. So an insertion never fills a cycle.
bool has_insertion_room(const Traffic& traffic, const Vehicle& vehicle, uint32_t lane);

/// A birth or a re-entry that traffic has room for in this second.
struct Insertion {
  /// The lowest goes first: its get_insertion_rank, its due tick, the share of its flow that
  /// is born, and its entity's ID.
  using Order = std::tuple<uint8_t, Tick, uint32_t, EntityId>;

  uint32_t lane = 0;
  int32_t offset_mm = 0;
  int32_t step_mm = 0;
  /// The vehicle exists this many ticks after the decision tick; from 1 to kTicksPerDecision.
  int32_t delay_ticks = 1;
  Order order;

  EntityId get_id() const { return std::get<3>(order); }
};

/// The earliest insertion of `vehicle` at its lane and offset, with at least `min_delay_ticks`, at which it
/// is no slower than its leader. It does not depend on the vehicle's route, and has no order.
std::optional<Insertion> plan_insertion(const Traffic& traffic, const Vehicle& vehicle,
                                        int32_t min_delay_ticks);

/// The possible insertions of one decision, those of the halo included.
class InsertionSet {
 public:
  void clear() { insertions_.clear(); }
  void add_insertion(const Insertion& insertion) { insertions_.push_back(insertion); }
  /// Call it after the last add_insertion.
  void sort_insertions();

  /// Those on `lane` that are within the insertion range of `offset_mm`.
  std::span<const Insertion> find_rivals(const RoadNetwork& network, uint32_t lane, int32_t offset_mm) const;

  /// The insertion of entity `id` at `lane` and `offset_mm`, if it precedes its rivals; otherwise null.
  const Insertion* find_winner(const RoadNetwork& network, EntityId id, uint32_t lane,
                               int32_t offset_mm) const;

 private:
  /// Ascending by lane, offset and order. Only the first at each offset of a lane remains.
  std::vector<Insertion> insertions_;
};

}  // namespace throng
