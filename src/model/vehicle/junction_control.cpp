#include "model/vehicle/junction_control.h"

#include <algorithm>
#include <tuple>

#include "model/vehicle/car_following.h"

namespace throng {
namespace {

/// A head that has stood for this long in one phase precedes all others.
constexpr int32_t kYieldTimeoutSeconds = 30;
/// The same at a fixed-time signal, where it can also turn after its green.
constexpr int32_t kFixedYieldTimeoutSeconds = 90;
/// The same before a roundabout. Otherwise the platoons from two opposite arms starve the other two.
constexpr int32_t kRoundaboutYieldTimeoutSeconds = 12;
/// A head waits this long for a platoon of equal priority that merges into the same lane.
constexpr int32_t kPlatoonTimeoutSeconds = 12;
/// No crossing head yields to one that waits for a leader which has stood for this long.
constexpr int32_t kObstacleTimeoutSeconds = 10;
/// Nobody yields to a head whose conflict holder has stood for this long. It exceeds a usual red, during
/// which other heads would become the next holders.
constexpr int32_t kHolderTimeoutSeconds = 90;
constexpr int32_t kOverduePriority = kMaxTurnPriority + 1;

/// Whether the head before `turn` is near the stop line, and plans to take it.
bool is_turn_awaited(const Traffic& traffic, uint32_t turn) {
  const uint32_t lane = traffic.network.turns[turn].from_lane;
  const LaneEntry* head = traffic.lanes.find_head(lane);
  return head != nullptr && head->vehicle->planned_turn == turn &&
         traffic.network.lanes[lane].length_mm - head->front_mm < kVehicleSpacingMm;
}

/// Whether `turn` enters the two-way `via` road of a restriction, and the head of an opposite lane plans a
/// U-turn into the same lane. Only such a road can be on one route twice.
bool is_u_turn_planned(const Traffic& traffic, const Turn& turn) {
  const RoadNetwork& network = traffic.network;
  const Street& street = network.get_street(turn.to_lane);
  if (street.restricted_nodes.count == 0 || street.opposite == kNoIndex ||
      street.opposite == network.lanes[turn.from_lane].street)
    return false;
  const Street& opposite = network.streets[street.opposite];
  return std::ranges::any_of(opposite.lanes.list_indices(), [&](uint32_t lane) {
    const LaneEntry* head = traffic.lanes.find_head(lane);
    return head != nullptr && head->vehicle->planned_turn != kNoIndex &&
           network.turns[head->vehicle->planned_turn].to_lane == turn.to_lane &&
           traffic.is_in_junction_range(*head);
  });
}

/// The room of a small ring on the lanes that are as far from the kerb as `lane`.
int32_t measure_ring_room_mm(const Traffic& traffic, uint32_t lane) {
  const RoadNetwork& network = traffic.network;
  const Street& street = network.get_street(lane);
  int32_t room_mm = 0;
  for (const uint32_t index : network.rings[street.ring].streets.select_from(network.ring_streets)) {
    const RoadSlice& lanes = network.streets[index].lanes;
    room_mm +=
        traffic.lanes.measure_room_mm(lanes.first + std::min(lane - street.lanes.first, lanes.count - 1));
  }
  return room_mm;
}

bool is_ring_entry(const RoadNetwork& network, const Turn& turn) {
  const uint32_t ring = network.get_street(turn.to_lane).ring;
  return ring != kNoIndex && network.get_street(turn.from_lane).ring != ring;
}

/// Whether a vehicle that stands on `turn` keeps one on a small ring from getting a grant.
bool obstructs_ring(const RoadNetwork& network, const Turn& turn) {
  return std::ranges::any_of(network.get_conflicts(turn), [&](const TurnConflict& conflict) {
    return network.get_street(network.turns[conflict.turn].from_lane).ring != kNoIndex;
  });
}

/// Whether a head has waited for a gap until the end of its green at a fixed-time signal. Its driver would be
/// in the junction by then, and turns before the next stream starts.
bool is_clearing_junction(const Traffic& traffic, const Junction& junction, const SignalState& signal,
                          const Turn& turn, int32_t standing_seconds) {
  constexpr uint32_t kMaxClearingSeconds = 8;
  if (junction.control != JunctionControl::kFixedSignal ||
      traffic.network.get_priority(turn, signal.phase) != kRedPriority) {
    return false;
  }
  const uint32_t second = traffic.get_second();
  const uint32_t max_seconds =
      std::min({kMaxClearingSeconds, static_cast<uint32_t>(standing_seconds), second});
  for (uint32_t seconds = 1; seconds <= max_seconds; ++seconds) {
    const uint32_t phase = traffic.network.find_fixed_phase(junction, second - seconds).phase;
    if (const uint8_t priority = traffic.network.get_priority(turn, phase); priority != kRedPriority)
      return priority == kYieldingPriority;
  }
  return false;
}

/// Whether `head` closely follows a vehicle with a grant for its own `turn`. Standing queues that took turns
/// car by car would need 3 to 4 s per car, since each would start from rest.
bool is_in_platoon(const Traffic& traffic, const LaneEntry& head, uint32_t turn) {
  const LaneEntry* leader = traffic.lanes.find_gap(head.lane, head.offset_mm).leader;
  return leader != nullptr && leader->turn == turn &&
         leader->offset_mm - head.front_mm < kVehicleSpacingMm + kMinHeadwayTicks * head.step_mm;
}

int32_t get_yield_timeout_seconds(const Junction& junction, const Turn& turn) {
  if (junction.control == JunctionControl::kFixedSignal) return kFixedYieldTimeoutSeconds;
  return turn.enters_roundabout != 0 ? kRoundaboutYieldTimeoutSeconds : kYieldTimeoutSeconds;
}

bool do_turns_cross(const RoadNetwork& network, uint32_t first, uint32_t second) {
  return std::ranges::binary_search(network.get_conflicts(network.turns[first]), second, {},
                                    &TurnConflict::turn);
}

/// Whether the front of `head` is too far ahead to follow `leader`, the last entry of the lane after `turn`.
bool is_ahead_of_leader(const RoadNetwork& network, const LaneEntry& head, const Turn& turn,
                        const LaneEntry& leader) {
  const int32_t gap_mm =
      leader.offset_mm + turn.length_mm + network.lanes[head.lane].length_mm - head.front_mm;
  return gap_mm < (turn.is_zipper != 0 ? 1 - head.vehicle->length_mm : 0);
}

bool is_standing_obstacle(const Traffic& traffic, const LaneEntry& entry, int32_t timeout_seconds) {
  return entry.vehicle->count_standing_seconds(traffic.get_second()) >= timeout_seconds;
}

/// Whether the last entry of the lane after `turn` is behind `head`, and has stood for
/// kObstacleTimeoutSeconds.
bool is_ahead_of_standing_leader(const Traffic& traffic, const LaneEntry& head, const Turn& turn) {
  const std::span<const LaneEntry> entries = traffic.lanes.find_entries(turn.to_lane);
  return !entries.empty() && is_ahead_of_leader(traffic.network, head, turn, entries.back()) &&
         is_standing_obstacle(traffic, entries.back(), kObstacleTimeoutSeconds);
}

}  // namespace

bool has_turn_room(const Traffic& traffic, const Vehicle& vehicle, const Turn& turn, int32_t spare_count,
                   int32_t ring_claim_mm) {
  if (traffic.network.get_street(turn.to_lane).ring != kNoIndex) {
    // The lanes of a small ring pool their room, and a vehicle that enters leaves room for a car.
    return (!obstructs_ring(traffic.network, turn) ||
            traffic.lanes.has_room(turn.to_lane, vehicle.length_mm, 0)) &&
           (!is_ring_entry(traffic.network, turn) ||
            measure_ring_room_mm(traffic, turn.to_lane) - ring_claim_mm >=
                compute_claim_mm(vehicle.length_mm) + kCarClaimMm);
  }
  // A vehicle that enters a cycle leaves room for one that is on it.
  const bool is_overdue = vehicle.count_standing_seconds(traffic.get_second()) >= kYieldTimeoutSeconds;
  if (turn.feeder != kNoIndex && (!is_overdue || is_turn_awaited(traffic, turn.feeder)))
    spare_count = std::max(spare_count, 1);
  if (is_u_turn_planned(traffic, turn)) {
    // U-turns make the road a cycle. Until the timeout, a lane for one car stays free for the U-turn too.
    if (!is_overdue &&
        traffic.lanes.measure_room_mm(turn.to_lane) < compute_claim_mm(vehicle.length_mm) + kCarClaimMm)
      return false;
    spare_count = std::max(spare_count, 1);
  }
  return (turn.is_room_exempt != 0 && spare_count == 0) ||
         traffic.lanes.has_room(turn.to_lane, vehicle.length_mm, spare_count);
}

const LaneEntry* find_conflict_holder(const Traffic& traffic, const Vehicle& vehicle, const Turn& turn) {
  const RoadNetwork& network = traffic.network;
  for (const TurnConflict& conflict : network.get_conflicts(turn)) {
    const uint32_t lane = network.turns[conflict.turn].from_lane;
    for (const LaneEntry& entry : traffic.lanes.find_entries(lane)) {
      if (entry.needs_grant()) break;
      if (entry.turn == conflict.turn && entry.vehicle != &vehicle &&
          entry.offset_mm < network.lanes[lane].length_mm + conflict.clear_offset_mm) {
        return &entry;
      }
    }
  }
  return nullptr;
}

void JunctionControls::decide_grants(const Traffic& traffic, std::span<SignalEntity> signals,
                                     std::span<DrivingLimits> limits) {
  std::ranges::sort(signals, {}, &SignalEntity::junction);
  list_junctions(traffic, signals);
  uint32_t previous_ring = kNoIndex;
  for (const auto& [ring, junction] : junctions_) {
    if (ring != previous_ring || ring == kNoIndex) ring_claims_mm_ = {};
    previous_ring = ring;
    collect_heads(traffic, traffic.network.junctions[junction]);
    if (heads_.empty()) continue;
    const std::optional<SignalState> signal = update_signal(traffic, junction, signals);
    if (!signal) continue;
    sort_heads(traffic, traffic.network.junctions[junction], *signal);
    for (Head& head : heads_) {
      if (!head.is_requesting) continue;
      bool is_yielding = false;
      for (const Head& other : std::span(heads_.data(), &head)) {
        if (!must_yield(traffic.network, head, other)) continue;
        is_yielding = true;
        head.has_standing_leader |= other.has_standing_leader;
      }
      if (!is_yielding && !head.is_obstructed)
        grant_turn(traffic, head, limits[traffic.get_index(*head.entry->vehicle)]);
    }
  }
}

int32_t& JunctionControls::find_ring_claim_mm(const RoadNetwork& network, const Turn& turn) {
  const Street& street = network.get_street(turn.to_lane);
  if (street.ring == kNoIndex) return ring_claims_mm_[0];
  // Lanes that merge anywhere on the ring share their room.
  uint32_t index = turn.to_lane - street.lanes.first;
  for (const uint32_t other : network.rings[street.ring].streets.select_from(network.ring_streets))
    index = std::min(index, network.streets[other].lanes.count - 1);
  return ring_claims_mm_[index];
}

void JunctionControls::list_junctions(const Traffic& traffic, std::span<const SignalEntity> signals) {
  const RoadNetwork& network = traffic.network;
  junctions_.clear();
  const auto add_junction = [&](uint32_t junction) {
    const uint32_t ring = network.junctions[junction].ring;
    junctions_.emplace_back(ring, junction);
    if (ring == kNoIndex) return;
    for (const uint32_t street : network.rings[ring].streets.select_from(network.ring_streets))
      junctions_.emplace_back(ring, network.streets[street].end_junction);
  };
  // A signal without a head in its range keeps its state.
  const auto has_owned_signal = [&](const LaneEntry& head, const Street& street) {
    if (street.length_mm - head.front_mm > compute_detection_distance_mm(JunctionControl::kActuatedSignal,
                                                                         street.max_step_mm, head.step_mm) &&
        !traffic.is_requesting_early(head))
      return false;
    const auto signal = std::ranges::lower_bound(signals, street.end_junction, {}, &SignalEntity::junction);
    return signal != signals.end() && signal->junction == street.end_junction &&
           signal->owned_index != kNoIndex;
  };
  uint32_t head_lane = kNoIndex;
  for (const LaneEntry& entry : traffic.lanes.get_entries()) {
    if (entry.lane == head_lane || !entry.needs_grant()) continue;
    head_lane = entry.lane;
    const Street& street = network.get_street(entry.lane);
    if ((entry.vehicle->owned_index != kNoIndex && traffic.is_requesting(entry)) ||
        has_owned_signal(entry, street))
      add_junction(street.end_junction);
  }
  std::ranges::sort(junctions_);
  junctions_.erase(std::ranges::unique(junctions_).begin(), junctions_.end());
}

void JunctionControls::collect_heads(const Traffic& traffic, const Junction& junction) {
  const RoadNetwork& network = traffic.network;
  heads_.clear();
  for (const uint32_t lane : junction.lanes.list_indices()) {
    const LaneEntry* entry = traffic.lanes.find_head(lane);
    if (entry == nullptr) continue;
    const Vehicle& vehicle = *entry->vehicle;
    const Street& street = network.get_street(lane);
    const int32_t distance_mm = street.length_mm - entry->front_mm;
    if ((distance_mm > compute_detection_distance_mm(junction.control, street.max_step_mm, entry->step_mm) &&
         !traffic.is_requesting_early(*entry)) ||
        vehicle.planned_turn == kNoIndex || !traffic.routes.is_turn_open(vehicle.planned_turn) ||
        traffic.routes.find_closed_offset_mm(lane, entry->front_mm) <= street.length_mm ||
        !has_turn_room(traffic, vehicle, network.turns[vehicle.planned_turn], 0,
                       find_ring_claim_mm(network, network.turns[vehicle.planned_turn]))) {
      continue;
    }
    heads_.push_back({entry, vehicle.planned_turn, distance_mm,
                      traffic.is_requesting(*entry) && vehicle.grants.get_count() < Grants::kMaxCount});
  }
}

std::optional<SignalState> JunctionControls::update_signal(const Traffic& traffic, uint32_t junction_index,
                                                           std::span<SignalEntity> signals) {
  const Junction& junction = traffic.network.junctions[junction_index];
  const uint32_t second = traffic.get_second();
  if (junction.control == JunctionControl::kFixedSignal) {
    const FixedPhase fixed = traffic.network.find_fixed_phase(junction, second);
    return SignalState{fixed.phase, second - std::min(second, fixed.elapsed_seconds)};
  }
  if (junction.control != JunctionControl::kActuatedSignal) return SignalState{};
  const auto signal = std::ranges::lower_bound(signals, junction_index, {}, &SignalEntity::junction);
  if (signal == signals.end() || signal->junction != junction_index) return std::nullopt;
  demands_.clear();
  for (const Head& head : heads_) demands_.push_back(head.turn);
  signal->state = advance_signal(traffic.network, junction, signal->state, second, demands_);
  return signal->state;
}

void JunctionControls::sort_heads(const Traffic& traffic, const Junction& junction,
                                  const SignalState& signal) {
  const uint32_t second = traffic.get_second();
  const auto phase_seconds = static_cast<int32_t>(second - signal.start_second);
  for (Head& head : heads_) {
    const Turn& turn = traffic.network.turns[head.turn];
    const int32_t standing_seconds = head.entry->vehicle->count_standing_seconds(second);
    head.priority = traffic.network.get_priority(turn, signal.phase);
    head.order = head.distance_mm + turn.length_mm;
    // A zipper interleaves its queues before they stand.
    if (junction.control != JunctionControl::kZipper) {
      if (is_in_platoon(traffic, *head.entry, head.turn)) head.sequence = Sequence::kPlatoon;
      if (std::min(standing_seconds, phase_seconds) >= kPlatoonTimeoutSeconds)
        head.sequence = Sequence::kWaited;
    }
    const bool is_overdue = head.priority != kRedPriority && std::min(standing_seconds, phase_seconds) >=
                                                                 get_yield_timeout_seconds(junction, turn);
    if (is_overdue ||
        (head.is_requesting && is_clearing_junction(traffic, junction, signal, turn, standing_seconds))) {
      head.priority = kOverduePriority;
    }
    // A phase of a fixed-time signal can be shorter than the timeout, so equal priorities count earlier
    // phases too.
    if (head.priority == kOverduePriority || (junction.control == JunctionControl::kFixedSignal &&
                                              standing_seconds >= kFixedYieldTimeoutSeconds)) {
      head.sequence = Sequence::kOverdue;
      head.order = -standing_seconds;
    }
    if (head.priority == kRedPriority || !head.is_requesting) continue;
    const LaneEntry* holder = find_conflict_holder(traffic, *head.entry->vehicle, turn);
    head.is_obstructed = holder != nullptr;
    // The obstacle can wait for a head that yields to this one, and no blocked cycle lists that dependency.
    if (holder != nullptr && is_standing_obstacle(traffic, *holder, kHolderTimeoutSeconds))
      head.priority = kRedPriority;
    head.has_standing_leader = is_ahead_of_standing_leader(traffic, *head.entry, turn);
  }
  std::erase_if(heads_, [](const Head& head) { return head.priority == kRedPriority; });
  std::ranges::sort(heads_, {}, [](const Head& head) {
    return std::tuple(-head.priority, head.sequence, head.order, head.turn);
  });
}

bool JunctionControls::must_yield(const RoadNetwork& network, const Head& head, const Head& other) {
  const bool is_merge = network.turns[other.turn].to_lane == network.turns[head.turn].to_lane;
  // The standing leader of `other` can wait for a crossing head. A merging head would only queue behind it,
  // and become the next such leader.
  if (!is_merge && (other.has_standing_leader || !do_turns_cross(network, head.turn, other.turn)))
    return false;
  if (other.priority > head.priority) {
    return other.is_requesting ||
           other.distance_mm < (is_merge ? kMergeGapTicks : kCrossingGapTicks) * other.entry->step_mm;
  }
  if (is_merge && other.sequence == Sequence::kPlatoon && !other.is_obstructed) return true;
  // Streams of equal priority cross in platoons, until the one that waits is overdue.
  return other.is_requesting && (!other.is_obstructed || other.sequence == Sequence::kOverdue);
}

void JunctionControls::grant_turn(const Traffic& traffic, const Head& head, DrivingLimits& limits) {
  const Turn& turn = traffic.network.turns[head.turn];
  const LaneEntry& entry = *head.entry;
  const Vehicle& vehicle = *entry.vehicle;
  int32_t& ring_claim_mm = find_ring_claim_mm(traffic.network, turn);
  if (ring_claim_mm > 0 && !has_turn_room(traffic, vehicle, turn, 0, ring_claim_mm)) return;
  // The front stays off the next lane for this second, since a vehicle may be inserted there.
  int32_t step_mm = (head.distance_mm + turn.length_mm) / kTicksPerDecision;
  if (const std::span<const LaneEntry> entries = traffic.lanes.find_entries(turn.to_lane); !entries.empty()) {
    const LaneEntry& leader = entries.back();
    const LaneEntry merging = {
        .front_mm = -turn.length_mm - head.distance_mm,
        .zipper_length_mm = compute_zipper_length_mm(traffic.network, turn, entry.zipper_length_mm)};
    const int32_t gap_mm = leader.offset_mm - merging.front_mm;
    if (is_ahead_of_leader(traffic.network, entry, turn, leader)) return;
    if (gap_mm < compute_leader_range_mm(entry.step_mm)) {
      const int32_t following_step_mm =
          compute_merging_step_mm(gap_mm, leader.step_mm, merging.measure_zipper_distance_mm(leader));
      if (following_step_mm < entry.step_mm - kDecisionDecelerationMm) return;
      step_mm = std::min(step_mm, following_step_mm);
    }
  }
  limits.granted_turn = head.turn;
  limits.limit_step(step_mm);
  if (is_ring_entry(traffic.network, turn)) ring_claim_mm += compute_claim_mm(vehicle.length_mm);
}

}  // namespace throng
