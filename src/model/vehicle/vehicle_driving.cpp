#include "model/vehicle/vehicle_driving.h"

#include <algorithm>

#include "model/vehicle/car_following.h"
#include "model/vehicle/junction_control.h"
#include "model/vehicle/lane_changes.h"
#include "model/vehicle/road_queues.h"
#include "model/vehicle/vehicle_advance.h"
#include "model/vehicle/vehicle_parking.h"

namespace throng {
namespace {

/// A queued vehicle checks its route and its lane in 2 seconds of this many: one for each side.
constexpr uint32_t kQueueCheckPeriodSeconds = 16;
/// A vehicle also chooses its route after each grant, and when a closure affects its plan.
constexpr uint32_t kRouteReviewPeriodSeconds = 4;
static_assert(kQueueCheckPeriodSeconds % kRouteReviewPeriodSeconds == 0);
/// A lane counts as blocked once its first vehicle has stood for this long.
constexpr int32_t kMinBlockedSeconds = 3;
/// On a blocked cycle, a vehicle takes another turn after the first of these times, and parks after the
/// second.
constexpr int32_t kEscapeTimeoutSeconds = 15;
constexpr int32_t kParkingTimeoutSeconds = 60;

bool ends_at_signal(const RoadNetwork& network, uint32_t lane) {
  const uint32_t junction = network.get_street(lane).end_junction;
  return junction != kNoIndex && network.junctions[junction].phase_count > 1;
}

/// Removes the grants from the first one that a closure has made useless, if the front is before its
/// junction.
void revoke_closed_grants(const Traffic& traffic, Vehicle& vehicle) {
  const RoadNetwork& network = traffic.network;
  uint32_t count = 0;
  bool is_revoked = false;
  visit_path(network, vehicle, [&](const PathLane& part) {
    if (is_revoked || part.turn == kNoIndex) return;
    const int32_t front_mm = part.offset_mm + vehicle.length_mm;
    const int32_t length_mm = network.lanes[part.lane].length_mm;
    is_revoked =
        front_mm <= length_mm && (traffic.routes.compute_turn_cost_ms(vehicle, part.turn) == kNoRouteMs ||
                                  traffic.routes.find_closed_offset_mm(part.lane, front_mm) <= length_mm);
    count += is_revoked ? 0 : 1;
  });
  vehicle.grants.keep_first(count);
}

/// Whether the plan of `vehicle`, whose grants are those of the last decision, still leads to its
/// destination.
bool is_plan_valid(const Traffic& traffic, const Vehicle& vehicle) {
  if (vehicle.planned_turn == kNoIndex && vehicle.planned_arrival == kNoIndex) return false;
  const RouteChooser& routes = traffic.routes;
  if (!routes.has_closures()) return true;
  const PathLane last = get_last_lane(traffic.network, vehicle);
  const int32_t closed_mm = routes.find_closed_offset_mm(last.lane, last.offset_mm + vehicle.length_mm);
  if (vehicle.planned_turn != kNoIndex)
    return closed_mm == kUnlimitedMm &&
           routes.compute_turn_cost_ms(vehicle, vehicle.planned_turn) != kNoRouteMs;
  const Arrival& arrival = traffic.network.arrivals[vehicle.planned_arrival];
  return arrival.offset_mm <= closed_mm && traffic.network.is_open(arrival.closables, routes.get_closures());
}

/// Updates the grants and the plan of `vehicle`; returns whether it has a route.
bool update_route(const Traffic& traffic, const DrivingLimits& limits, Vehicle& vehicle) {
  const RoadNetwork& network = traffic.network;
  const bool is_valid = is_plan_valid(traffic, vehicle);
  const bool has_new_grant = is_valid && limits.granted_turn != kNoIndex;
  if (has_new_grant) {
    vehicle.detour = traffic.routes.compute_next_detour(vehicle, limits.granted_turn);
    vehicle.grants.append_turn(limits.granted_turn -
                               network.lanes[network.turns[limits.granted_turn].from_lane].turns.first);
  }
  const uint16_t grant_bits = vehicle.grants.get_bits();
  vehicle.grants.keep_first(limits.max_grant_count);
  if (traffic.routes.has_closures()) revoke_closed_grants(traffic, vehicle);
  const bool is_review_due = (2 * vehicle.id + traffic.get_second()) % kRouteReviewPeriodSeconds == 0;
  if (is_valid && !has_new_grant && vehicle.grants.get_bits() == grant_bits && !is_review_due) return true;
  return plan_route(traffic, get_last_lane(network, vehicle), vehicle);
}

/// The step that the speed limits along its path and its acceleration allow.
int32_t compute_free_step_mm(const Traffic& traffic, const Vehicle& vehicle) {
  const RoadNetwork& network = traffic.network;
  int32_t step_mm = vehicle.step_mm + kDecisionAccelerationMm -
                    static_cast<int32_t>(reduce_random_bits(
                        traffic.draw_bits(vehicle.id, kAccelerationPurpose), kDecisionAccelerationMm / 2));
  visit_path(network, vehicle, [&](const PathLane& part) {
    const Street& street = network.get_street(part.lane);
    const int32_t front_mm = part.offset_mm + vehicle.length_mm;
    if (front_mm < street.length_mm || part.turn == kNoIndex)
      step_mm = std::min(step_mm, compute_limit_step_mm(network, street, front_mm));
    if (part.turn != kNoIndex) {
      step_mm = std::min(step_mm, compute_approach_step_mm(street.length_mm - front_mm,
                                                           network.turns[part.turn].max_step_mm));
    }
  });
  return step_mm;
}

/// Whether it has stood near the end of its lane for `timeout_seconds`, and that lane is on a blocked cycle.
bool is_gridlocked(const Traffic& traffic, const Vehicle& vehicle, int32_t timeout_seconds) {
  const int32_t distance_mm = traffic.network.lanes[vehicle.lane].length_mm - vehicle.get_front_mm();
  // The interval is longer than the spacing of a queue, and bounds the displacement of parking.
  return vehicle.count_standing_seconds(traffic.get_second()) >= timeout_seconds &&
         distance_mm <= 2 * kStandstillGapMm && distance_mm >= -kVehicleSpacingMm &&
         traffic.routes.is_on_blocked_cycle(vehicle.lane);
}

/// The fastest turn with ample room and a route that does not return to its street, or else the planned one.
uint32_t choose_escape_turn(const Traffic& traffic, const Vehicle& vehicle) {
  const RoadNetwork& network = traffic.network;
  uint32_t best_turn = vehicle.planned_turn;
  if (has_turn_room(traffic, vehicle, network.turns[best_turn])) return best_turn;
  uint32_t best_cost_ms = kNoRouteMs;
  for (const uint32_t turn : network.lanes[vehicle.lane].turns.list_indices()) {
    const uint32_t cost_ms = traffic.routes.compute_turn_cost_ms(vehicle, turn);
    if (cost_ms >= best_cost_ms || !has_turn_room(traffic, vehicle, network.turns[turn], 1) ||
        traffic.routes.does_route_return(vehicle, turn))
      continue;
    best_turn = turn;
    best_cost_ms = cost_ms;
  }
  return best_turn;
}

/// Changes the lane of `vehicle` if that is due and safe. Returns the longest step on its lane afterwards.
int32_t change_lane(const Traffic& traffic, const InsertionSet& insertions, int32_t step_mm,
                    int32_t free_step_mm, Vehicle& vehicle) {
  const std::optional<LaneChange> change =
      choose_lane_change(traffic, insertions, vehicle, step_mm, free_step_mm);
  if (!change) return step_mm;
  Vehicle moved = vehicle;
  move_to_lane(traffic.network, change->lane, moved);
  const PedestrianSighting sighting = traffic.sensor.sight_insertion(moved);
  if (sighting.is_body_occupied || sighting.max_step_mm < std::min(step_mm, change->max_step_mm))
    return step_mm;
  vehicle = moved;
  // It also stays behind its former leader, which may enter the same lane in this decision.
  return std::min(step_mm, change->max_step_mm);
}

/// The lane whose vehicles must move before the standing `vehicle` can; or kNoIndex.
uint32_t find_blocking_lane(const Traffic& traffic, const Vehicle& vehicle, const DrivingLimits& limits) {
  if (limits.blocking_lane != kNoIndex) return limits.blocking_lane;
  const RoadNetwork& network = traffic.network;
  const PathLane last = get_last_lane(network, vehicle);
  if (vehicle.planned_turn == kNoIndex ||
      network.lanes[last.lane].length_mm - last.offset_mm - vehicle.length_mm > kStandstillGapMm) {
    return kNoIndex;
  }
  const Turn& turn = network.turns[vehicle.planned_turn];
  if (!has_turn_room(traffic, vehicle, turn)) return turn.to_lane;
  const LaneEntry* holder = find_conflict_holder(traffic, vehicle, turn);
  if (holder != nullptr && holder->step_mm == 0) return holder->lane;
  // A vehicle that has a grant for the same lane may stand behind it.
  const std::span<const LaneEntry> entries = traffic.lanes.find_entries(turn.to_lane);
  return !entries.empty() && entries.back().offset_mm < 0 && entries.back().step_mm == 0 ? turn.to_lane
                                                                                         : kNoIndex;
}

}  // namespace

void follow_leaders(const Traffic& traffic, std::span<DrivingLimits> limits) {
  const LaneEntry* leader = nullptr;
  bool is_behind_head = false;
  int32_t headway_ticks = 0;
  for (const LaneEntry& entry : traffic.lanes.get_entries()) {
    if (leader == nullptr || leader->lane != entry.lane) {
      is_behind_head = false;
      headway_ticks = ends_at_signal(traffic.network, entry.lane) ? kSignalHeadwayTicks : kMinHeadwayTicks;
    } else if (entry.vehicle->owned_index != kNoIndex) {
      DrivingLimits& own = limits[traffic.get_index(*entry.vehicle)];
      if (is_behind_head && entry.has_grant())
        own.max_grant_count = std::min(own.max_grant_count, static_cast<uint8_t>(entry.path_index));
      const int32_t gap_mm = leader->offset_mm - entry.front_mm;
      const int32_t zipper_distance_mm = entry.measure_zipper_distance_mm(*leader);
      const int32_t step_mm =
          gap_mm < compute_leader_range_mm(entry.step_mm)
              ? compute_merging_step_mm(gap_mm, leader->step_mm, zipper_distance_mm, headway_ticks)
              : kUnlimitedMm;
      own.limit_step(step_mm);
      if (step_mm < kMinVehicleStepMm && entry.step_mm == 0 && leader->step_mm == 0)
        own.blocking_lane = entry.lane;
    }
    is_behind_head |= entry.needs_grant();
    leader = &entry;
  }
}

bool can_skip_decision(const Traffic& traffic, const Vehicle& vehicle, const DrivingLimits& limits) {
  return limits.blocking_lane != kNoIndex && limits.granted_turn == kNoIndex &&
         limits.max_grant_count == Grants::kMaxCount &&
         (2 * vehicle.id + traffic.get_second()) % kQueueCheckPeriodSeconds >= 2 && vehicle.stall == 0 &&
         (vehicle.planned_turn != kNoIndex || vehicle.planned_arrival != kNoIndex) &&
         find_indicated_lane(traffic, vehicle) == kNoIndex && !traffic.sensor.is_lane_narrow(vehicle.lane);
}

void decide_driving_vehicle(const Traffic& traffic, const InsertionSet& insertions,
                            const DrivingLimits& limits, Vehicle& vehicle) {
  const Vehicle committed = vehicle;
  const bool has_route = update_route(traffic, limits, vehicle);
  const bool is_on_lane = vehicle.grants.is_empty();
  if ((!has_route && is_on_lane && vehicle.step_mm == 0) ||
      (limits.granted_turn == kNoIndex && is_gridlocked(traffic, vehicle, kParkingTimeoutSeconds))) {
    park_vehicle(traffic, vehicle);
    return;
  }
  if (is_on_lane && vehicle.planned_turn != kNoIndex &&
      is_gridlocked(traffic, vehicle, kEscapeTimeoutSeconds))
    vehicle.planned_turn = choose_escape_turn(traffic, vehicle);

  const int32_t free_step_mm = compute_free_step_mm(traffic, vehicle);
  int32_t step_mm = std::min(
      {free_step_mm, limits.max_step_mm, compute_safe_step_mm(measure_open_distance_mm(traffic, vehicle))});
  if (!has_route && is_on_lane) {
    step_mm = std::clamp(vehicle.step_mm - kDecisionDecelerationMm, 0, step_mm);
  } else if (committed.grants.is_empty()) {
    step_mm = change_lane(traffic, insertions, step_mm, free_step_mm, vehicle);
  }
  const PedestrianSighting sighting = vehicle.lane == committed.lane
                                          ? traffic.sensor.sight_ahead(committed, vehicle.grants)
                                          : traffic.sensor.sight_insertion(vehicle);
  const int32_t unimpeded_step_mm =
      limits.max_step_mm < kHeldUpStepMm || step_mm < kMinVehicleStepMm ? 0 : step_mm;
  step_mm = std::min(step_mm, sighting.max_step_mm);
  if (step_mm < kMinVehicleStepMm) step_mm = 0;
  vehicle.stall = compute_next_stall(vehicle, sighting, unimpeded_step_mm, step_mm);
  if (step_mm == 0 && vehicle.step_mm != 0) vehicle.stop_second = static_cast<uint16_t>(traffic.get_second());
  vehicle.step_mm = step_mm;
}

void sample_blocked_lanes(const Traffic& traffic, std::span<const DrivingLimits> limits, KeyedSums& sums) {
  const LaneEntry* previous = nullptr;
  for (const LaneEntry& entry : traffic.lanes.get_entries()) {
    const LaneEntry* leader = previous != nullptr && previous->lane == entry.lane ? previous : nullptr;
    previous = &entry;
    if (entry.vehicle->owned_index == kNoIndex ||
        entry.vehicle->count_standing_seconds(traffic.get_second()) < kMinBlockedSeconds) {
      continue;
    }
    // The index omits vehicles beyond the range. So only a vehicle near the end of a lane can test whether it
    // is the head, and one before the lane can test only the part that the junction reads.
    const int32_t length_mm = traffic.network.lanes[entry.lane].length_mm;
    const bool is_head =
        leader == nullptr && (entry.has_grant() || length_mm - entry.front_mm <= kStandstillGapMm);
    const bool is_first_at_entry =
        entry.offset_mm < 0 &&
        (leader == nullptr || leader->offset_mm >= std::min(length_mm, kRoomHorizonMm));
    if (!is_head && !is_first_at_entry) continue;
    const uint32_t lane =
        find_blocking_lane(traffic, *entry.vehicle, limits[traffic.get_index(*entry.vehicle)]);
    if (lane != kNoIndex) (is_head ? add_blocked_term : add_blocked_entry_term)(entry.lane, lane, sums);
  }
}

}  // namespace throng
