#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/vehicle/traffic.h"
#include "model/vehicle/traffic_signals.h"

// Grants (docs/vehicles.md#junctions). Every reader of a junction evaluates the same function of the
// committed state, so all agree on who may enter.

namespace throng {

/// Whether the lane after `turn` has room for `vehicle`, and `spare_count` more cars. `ring_claim_mm` is the
/// room that this decision has already granted on the small ring that the turn enters.
bool has_turn_room(const Traffic& traffic, const Vehicle& vehicle, const Turn& turn, int32_t spare_count = 0,
                   int32_t ring_claim_mm = 0);

/// Another vehicle than `vehicle` that holds a grant for a turn in conflict with `turn`, and has not cleared
/// it; or null.
const LaneEntry* find_conflict_holder(const Traffic& traffic, const Vehicle& vehicle, const Turn& turn);

struct SignalEntity {
  uint32_t junction = 0;
  SignalState state;
  /// Its index among the owned entities, or kNoIndex.
  uint32_t owned_index = kNoIndex;
};

/// Reusable between decisions.
class JunctionControls {
 public:
  /// Evaluates each junction that has an owned signal or an owned request. Advances the owned elements of
  /// `signals`, and adds the new grants to `limits`, which are indexed like Traffic::vehicles.
  void decide_grants(const Traffic& traffic, std::span<SignalEntity> signals,
                     std::span<DrivingLimits> limits);

 private:
  /// A head past its yield timeout, one that has waited for a platoon, one that continues a platoon, and any
  /// other.
  enum class Sequence : uint8_t { kOverdue, kWaited, kPlatoon, kOther };

  /// The first vehicle of an approach that needs a grant, if it is near and has room beyond the junction.
  struct Head {
    const LaneEntry* entry = nullptr;
    uint32_t turn = 0;
    /// From the front to the stop line.
    int32_t distance_mm = 0;
    bool is_requesting = false;
    /// A vehicle on a conflicting turn is in its way.
    bool is_obstructed = false;
    /// The last entry of the next lane has stood for the obstacle timeout, and is behind this head or behind
    /// one that it yields to. Such a head gets no grant.
    bool has_standing_leader = false;
    int32_t priority = 0;
    /// These two order equal priorities; the lowest is first.
    Sequence sequence = Sequence::kOther;
    int32_t order = 0;
  };

  /// The element of `ring_claims_mm_` for the lane after `turn`.
  int32_t& find_ring_claim_mm(const RoadNetwork& network, const Turn& turn);
  void list_junctions(const Traffic& traffic, std::span<const SignalEntity> signals);
  void collect_heads(const Traffic& traffic, const Junction& junction);
  /// The state for this decision. Empty if the signal is beyond the halo.
  std::optional<SignalState> update_signal(const Traffic& traffic, uint32_t junction_index,
                                           std::span<SignalEntity> signals);
  void sort_heads(const Traffic& traffic, const Junction& junction, const SignalState& signal);
  /// `other` precedes `head` in `heads_`.
  static bool must_yield(const RoadNetwork& network, const Head& head, const Head& other);
  void grant_turn(const Traffic& traffic, const Head& head, DrivingLimits& limits);

  /// Pairs of a small ring, or kNoIndex, and a junction; ascending.
  std::vector<std::pair<uint32_t, uint32_t>> junctions_;
  std::vector<Head> heads_;
  std::vector<uint32_t> demands_;
  /// The room that this decision has granted on the small ring of the current junction, by lane from the
  /// kerb.
  std::array<int32_t, kMaxStreetLaneCount> ring_claims_mm_ = {};
};

}  // namespace throng
