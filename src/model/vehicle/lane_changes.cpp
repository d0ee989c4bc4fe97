#include "model/vehicle/lane_changes.h"

#include <algorithm>

#include "model/vehicle/car_following.h"

namespace throng {
namespace {

/// A vehicle indicates, and no longer overtakes on a wrong lane, within this distance of its junction.
constexpr int32_t kIndicationDistanceMm = 200'000;
/// A vehicle overtakes only to gain this much.
constexpr int32_t kMinStepGainMm = 150;
/// Nobody slows down below this to open a gap. In a standing queue, a gap would take room that grants rely
/// on.
constexpr int32_t kCreepStepMm = 50;
/// A vehicle that opens a gap stays this much further back than behind a leader, since it may accelerate.
constexpr int32_t kGapMarginMm = kTicksPerDecision * kDecisionAccelerationMm;

/// The number of lanes between `lane` and one that is meant for the planned turn of `vehicle`.
uint32_t count_wrong_lanes(const RoadNetwork& network, const Vehicle& vehicle, uint32_t lane) {
  if (vehicle.planned_turn == kNoIndex) return 0;
  Vehicle moved = vehicle;
  move_to_lane(network, lane, moved);
  return network.turns[moved.planned_turn].wrong_lane_count;
}

/// A vehicle that may get a grant in this decision keeps its lane.
bool can_change_lanes(const RoadConditions& conditions, const Vehicle& vehicle) {
  const Street& street = conditions.network.get_street(vehicle.lane);
  return street.lanes.count > 1 && vehicle.grants.is_empty() &&
         street.length_mm - vehicle.get_front_mm() > conditions.compute_request_mm(street, vehicle.step_mm);
}

}  // namespace

void move_to_lane(const RoadNetwork& network, uint32_t lane, Vehicle& vehicle) {
  if (vehicle.planned_turn != kNoIndex)
    vehicle.planned_turn += network.lanes[lane].turns.first - network.lanes[vehicle.lane].turns.first;
  vehicle.lane = lane;
}

uint32_t find_indicated_lane(const RoadConditions& conditions, const Vehicle& vehicle) {
  const RoadNetwork& network = conditions.network;
  if (vehicle.planned_turn == kNoIndex) return kNoIndex;
  const uint32_t wrong_count = network.turns[vehicle.planned_turn].wrong_lane_count;
  if (wrong_count == 0 || !can_change_lanes(conditions, vehicle)) return kNoIndex;
  const Street& street = network.get_street(vehicle.lane);
  if (street.length_mm - vehicle.offset_mm > kIndicationDistanceMm) return kNoIndex;
  for (const uint32_t lane : {vehicle.lane - 1, vehicle.lane + 1}) {
    if (street.lanes.contains(lane) && count_wrong_lanes(network, vehicle, lane) < wrong_count) return lane;
  }
  return kNoIndex;
}

void open_lane_gap(const Traffic& traffic, const Vehicle& vehicle, std::span<DrivingLimits> limits) {
  const uint32_t lane = find_indicated_lane(traffic, vehicle);
  if (lane == kNoIndex) return;
  const LaneEntry* leader = traffic.lanes.find_gap(lane, vehicle.offset_mm).leader;
  // Beside a queue, it drives on, and may have to turn from the wrong lane.
  if (leader != nullptr && leader->step_mm >= kQueueStepMm &&
      leader->offset_mm - vehicle.offset_mm < compute_leader_range_mm(vehicle.step_mm)) {
    const int32_t step_mm =
        compute_following_step_mm(leader->offset_mm - vehicle.get_front_mm(), leader->step_mm);
    limits[traffic.get_index(vehicle)].limit_step(
        std::max({step_mm, vehicle.step_mm - kDecisionDecelerationMm / 4, kCreepStepMm}));
  }
  const int32_t range_mm = compute_leader_range_mm(traffic.network.get_street(lane).max_step_mm);
  for (const LaneEntry& follower : traffic.lanes.find_followers(lane, vehicle.offset_mm)) {
    if (vehicle.offset_mm - follower.offset_mm >= range_mm) return;
    const int32_t gap_mm = vehicle.offset_mm - follower.front_mm - kGapMarginMm;
    const int32_t step_mm = compute_following_step_mm(gap_mm, vehicle.step_mm);
    if (follower.has_grant() || gap_mm < kStandstillGapMm ||
        step_mm < follower.step_mm - kDecisionDecelerationMm)
      continue;
    limits[traffic.get_index(*follower.vehicle)].limit_step(std::max(step_mm, kCreepStepMm));
    return;
  }
}

std::optional<LaneChange> choose_lane_change(const Traffic& traffic, const InsertionSet& insertions,
                                             const Vehicle& vehicle, int32_t step_mm, int32_t free_step_mm) {
  const RoadNetwork& network = traffic.network;
  const Street& street = network.get_street(vehicle.lane);
  const uint32_t lane = traffic.get_second() % 2 == 0 ? vehicle.lane + 1 : vehicle.lane - 1;
  if (!street.lanes.contains(lane) || !can_change_lanes(traffic, vehicle)) return std::nullopt;
  const uint32_t wrong_count = count_wrong_lanes(network, vehicle, vehicle.lane);
  const uint32_t new_wrong_count = count_wrong_lanes(network, vehicle, lane);
  const bool is_required = new_wrong_count < wrong_count;
  // If all who can gain changed at once, the other lane would become the slower one.
  if (!is_required && (new_wrong_count > wrong_count || step_mm + kMinStepGainMm > free_step_mm ||
                       traffic.draw_bits(vehicle.id, kLaneChangePurpose) % 2 == 0)) {
    return std::nullopt;
  }
  const LaneGap gap = traffic.lanes.find_gap(lane, vehicle.offset_mm);
  const int32_t gap_mm =
      gap.leader != nullptr ? gap.leader->offset_mm - vehicle.get_front_mm() : kUnlimitedMm;
  const int32_t max_step_mm = gap_mm < compute_leader_range_mm(vehicle.step_mm)
                                  ? compute_following_step_mm(gap_mm, gap.leader->step_mm)
                                  : kUnlimitedMm;
  if (gap_mm < kStandstillGapMm ||
      max_step_mm <
          (is_required ? vehicle.step_mm - kDecisionDecelerationMm / 2 : step_mm + kMinStepGainMm) ||
      !is_safe_ahead_of(traffic, gap.follower, vehicle.offset_mm, std::min(vehicle.step_mm, max_step_mm)) ||
      !insertions.find_rivals(network, lane, vehicle.offset_mm).empty() ||
      (vehicle.offset_mm < kRoomHorizonMm && !has_insertion_room(traffic, vehicle, lane))) {
    return std::nullopt;
  }
  return LaneChange{lane, max_step_mm};
}

}  // namespace throng
