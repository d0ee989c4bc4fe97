#include "model/vehicle/lane_insertions.h"

#include <algorithm>
#include <utility>

#include "model/vehicle/car_following.h"

namespace throng {
namespace {

std::pair<uint32_t, int32_t> get_insertion_site(const Insertion& insertion) {
  return {insertion.lane, insertion.offset_mm};
}

/// Whether the lane of `vehicle` has a queue between `start_mm` and kRoomHorizonMm further, other than one
/// vehicle from its own origin. Insertions into queues would fill the cycles of a network until they hardly
/// move.
bool has_queue(const Traffic& traffic, const Vehicle& vehicle, int32_t start_mm) {
  const RoadSlice& origins = traffic.codec.get_flow(vehicle.cohort).origins;
  bool has_own_vehicle = false;
  for (const LaneEntry& entry : traffic.lanes.find_followers(vehicle.lane, start_mm + kRoomHorizonMm)) {
    if (start_mm > 0 && entry.offset_mm < start_mm) break;
    if (entry.has_grant() || entry.step_mm >= kQueueStepMm) continue;
    if (std::exchange(has_own_vehicle, true) ||
        traffic.codec.get_flow(entry.vehicle->cohort).origins != origins)
      return true;
  }
  return false;
}

/// Whether a head may get a grant into `lane` in this decision.
bool is_lane_requested(const Traffic& traffic, uint32_t lane) {
  const RoadNetwork& network = traffic.network;
  for (const uint32_t movement : network.get_incoming_movements(network.get_street(lane))) {
    const Street& street = network.streets[network.movements[movement].from_street];
    for (const uint32_t from_lane : street.lanes.list_indices()) {
      const LaneEntry* head = traffic.lanes.find_head(from_lane);
      if (head != nullptr && traffic.is_requesting(*head) &&
          network.turns[head->vehicle->planned_turn].to_lane == lane)
        return true;
    }
  }
  return false;
}

/// Near the start of a lane, room counts from there, since vehicles with a grant to enter rely on it.
int32_t compute_room_start_mm(int32_t offset_mm) {
  return offset_mm < kRoomHorizonMm ? 0 : offset_mm - kRoomHorizonMm / 2;
}

/// The highest step that the street allows for a front at `front_mm`, without a grant.
int32_t compute_insertion_step_mm(const Traffic& traffic, uint32_t lane, int32_t front_mm) {
  const Street& street = traffic.network.get_street(lane);
  const int32_t stop_mm = std::min(street.length_mm, traffic.routes.find_closed_offset_mm(lane, front_mm));
  return std::min(compute_limit_step_mm(traffic.network, street, front_mm),
                  compute_safe_step_mm(stop_mm - front_mm));
}

}  // namespace

bool is_safe_ahead_of(const Traffic& traffic, const LaneEntry* follower, int32_t offset_mm, int32_t step_mm,
                      int32_t lag_mm) {
  if (follower == nullptr) return true;
  const Street& street = traffic.network.get_street(follower->lane);
  // The vehicles with grants must remain the first of their lane.
  if (follower->has_grant() ||
      (follower->needs_grant() &&
       (street.length_mm - follower->front_mm <= traffic.compute_request_mm(street, follower->step_mm) ||
        traffic.is_requesting_early(*follower)))) {
    return false;
  }
  const int32_t gap_mm = offset_mm - follower->front_mm;
  return gap_mm >= compute_leader_range_mm(follower->step_mm) ||
         (gap_mm >= kStandstillGapMm + kTicksPerDecision * (follower->step_mm + kDecisionAccelerationMm) &&
          compute_following_step_mm(gap_mm - lag_mm, step_mm) >=
              follower->step_mm - kDecisionDecelerationMm / 2);
}

bool has_insertion_room(const Traffic& traffic, const Vehicle& vehicle, uint32_t lane) {
  const int32_t start_mm = compute_room_start_mm(vehicle.offset_mm);
  return traffic.lanes.has_room(lane, vehicle.length_mm, 1, start_mm) &&
         (start_mm > 0 ||
          traffic.lanes.measure_room_mm(lane) >= compute_claim_mm(vehicle.length_mm) + kCarClaimMm ||
          !is_lane_requested(traffic, lane));
}

std::optional<Insertion> plan_insertion(const Traffic& traffic, const Vehicle& vehicle,
                                        int32_t min_delay_ticks) {
  const LaneGap gap = traffic.lanes.find_gap(vehicle.lane, vehicle.offset_mm);
  const int32_t gap_mm =
      gap.leader != nullptr ? gap.leader->offset_mm - vehicle.get_front_mm() : kUnlimitedMm;
  if (gap_mm < kStandstillGapMm || has_queue(traffic, vehicle, compute_room_start_mm(vehicle.offset_mm)) ||
      !has_insertion_room(traffic, vehicle, vehicle.lane)) {
    return std::nullopt;
  }
  const int32_t max_step_mm = compute_insertion_step_mm(traffic, vehicle.lane, vehicle.get_front_mm());
  const bool has_leader = gap_mm < compute_leader_range_mm(max_step_mm);
  // Insertions into the first gap would each be slower than the one before, and lower the lane's capacity.
  const int32_t min_step_mm = has_leader ? std::min(max_step_mm, gap.leader->step_mm) : max_step_mm;
  for (int32_t delay_ticks = min_delay_ticks; delay_ticks <= kTicksPerDecision; ++delay_ticks) {
    // It behaves like a vehicle that is now `lag_mm` before its offset.
    const int32_t lag_mm = delay_ticks * min_step_mm;
    const int32_t step_mm =
        has_leader ? std::min(max_step_mm, compute_following_step_mm(gap_mm + lag_mm, gap.leader->step_mm))
                   : max_step_mm;
    if (step_mm < min_step_mm) continue;
    if (!is_safe_ahead_of(traffic, gap.follower, vehicle.offset_mm, step_mm, lag_mm)) break;
    return Insertion{vehicle.lane, vehicle.offset_mm, step_mm, delay_ticks};
  }
  return std::nullopt;
}

void InsertionSet::sort_insertions() {
  std::ranges::sort(insertions_, {}, [](const Insertion& insertion) {
    return std::tie(insertion.lane, insertion.offset_mm, insertion.order);
  });
  insertions_.erase(std::ranges::unique(insertions_, {}, get_insertion_site).begin(), insertions_.end());
}

std::span<const Insertion> InsertionSet::find_rivals(const RoadNetwork& network, uint32_t lane,
                                                     int32_t offset_mm) const {
  const int32_t range_mm = compute_insertion_range_mm(network.get_street(lane).max_step_mm);
  return {
      std::ranges::upper_bound(insertions_, std::pair(lane, offset_mm - range_mm), {}, get_insertion_site),
      std::ranges::lower_bound(insertions_, std::pair(lane, offset_mm + range_mm), {}, get_insertion_site)};
}

const Insertion* InsertionSet::find_winner(const RoadNetwork& network, EntityId id, uint32_t lane,
                                           int32_t offset_mm) const {
  const std::span<const Insertion> rivals = find_rivals(network, lane, offset_mm);
  const auto first = std::ranges::min_element(rivals, {}, &Insertion::order);
  return first != rivals.end() && first->get_id() == id && first->offset_mm == offset_mm ? &*first : nullptr;
}

}  // namespace throng
