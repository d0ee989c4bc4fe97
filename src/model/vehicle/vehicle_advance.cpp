#include "model/vehicle/vehicle_advance.h"

#include <algorithm>
#include <tuple>

#include "model/vehicle/vehicle_parking.h"

namespace throng {
namespace {

/// The greatest offset of the front on `street` from which the vehicle reaches the next of its arrivals
/// there.
int32_t find_waiting_offset_mm(const RoadNetwork& network, const Vehicle& vehicle, uint32_t street,
                               int32_t front_mm) {
  int32_t offset_mm = kUnlimitedMm;
  for (const uint32_t destination :
       {vehicle.destination, network.destinations[vehicle.destination].fallback}) {
    if (destination == kNoIndex) continue;
    for (const Arrival& arrival : network.find_arrivals(destination, street)) {
      if (arrival.offset_mm >= front_mm) offset_mm = std::min(offset_mm, arrival.offset_mm);
    }
  }
  return offset_mm;
}

/// Lowers the step, so that the `tick_count` steps before the next decision pass nothing that is closed. No
/// follower relies on a vehicle's speed, so that is safe in any tick.
void stop_for_closures(const RoadConditions& conditions, int32_t tick_count, Vehicle& vehicle) {
  if (vehicle.planned_arrival != kNoIndex &&
      !conditions.network.is_open(conditions.network.arrivals[vehicle.planned_arrival].closables,
                                  conditions.routes.get_closures())) {
    vehicle.planned_arrival = kNoIndex;
  }
  if (vehicle.step_mm == 0 || tick_count == 0) return;
  vehicle.step_mm = std::min(vehicle.step_mm, measure_open_distance_mm(conditions, vehicle) / tick_count);
  if (vehicle.step_mm == 0) vehicle.stop_second = static_cast<uint16_t>(conditions.get_second());
}

}  // namespace

bool plan_route(const RoadConditions& conditions, const PathLane& last_lane, Vehicle& vehicle) {
  const Route route = conditions.routes.find_route(vehicle, last_lane.lane, last_lane.offset_mm);
  vehicle.planned_turn = route.turn;
  vehicle.planned_arrival = route.arrival != nullptr
                                ? static_cast<uint32_t>(route.arrival - conditions.network.arrivals.data())
                                : kNoIndex;
  return route.has_route();
}

int32_t measure_open_distance_mm(const RoadConditions& conditions, const Vehicle& vehicle) {
  const RoadNetwork& network = conditions.network;
  int32_t distance_mm = kUnlimitedMm;
  visit_path(network, vehicle, [&](const PathLane& part) {
    const Lane& lane = network.lanes[part.lane];
    const int32_t front_mm = part.offset_mm + vehicle.length_mm;
    if (front_mm > lane.length_mm && part.turn != kNoIndex) return;
    // It never stops for good with its rear in the junction before the lane.
    const int32_t min_stop_mm = std::max(front_mm, vehicle.length_mm);
    int32_t stop_mm = conditions.routes.find_closed_offset_mm(part.lane, min_stop_mm);
    if (part.turn != kNoIndex) {
      if (!conditions.routes.is_turn_open(part.turn)) stop_mm = std::min(stop_mm, lane.length_mm);
    } else if (vehicle.planned_arrival != kNoIndex) {
      if (network.arrivals[vehicle.planned_arrival].offset_mm <= stop_mm) return;
    } else {
      stop_mm = std::min(stop_mm, lane.length_mm);
      if (vehicle.planned_turn == kNoIndex)
        stop_mm = std::min(stop_mm, find_waiting_offset_mm(network, vehicle, lane.street, min_stop_mm));
    }
    if (stop_mm <= lane.length_mm) distance_mm = std::min(distance_mm, std::max(stop_mm - front_mm, 0));
  });
  return distance_mm;
}

void start_vehicle(const RoadConditions& conditions, Vehicle& vehicle) {
  vehicle.stage = VehicleStage::kDriving;
  vehicle.delay_ticks = 0;
  vehicle.stall = 0;
  vehicle.stop_second = static_cast<uint16_t>(conditions.get_second());
  vehicle.set_flag(kAtOriginFlag, false);
  plan_route(conditions, {vehicle.lane, vehicle.offset_mm}, vehicle);
  stop_for_closures(conditions, count_remaining_ticks(conditions.tick + 1), vehicle);
}

bool react_to_closures(const RoadConditions& conditions, Vehicle& vehicle) {
  const auto get_reaction = [&] {
    return std::tuple(vehicle.step_mm, vehicle.planned_arrival, vehicle.flags);
  };
  const auto previous = get_reaction();
  if (vehicle.is_driving()) {
    stop_for_closures(conditions, count_remaining_ticks(conditions.tick), vehicle);
  } else {
    update_trapped_flag(conditions, vehicle);
    if (vehicle.is_birth() && vehicle.has_flag(Entity::kTrappedFlag)) park_vehicle(conditions, vehicle);
  }
  return get_reaction() != previous;
}

const Arrival* advance_vehicle(const RoadConditions& conditions, Vehicle& vehicle) {
  if (vehicle.is_driving()) return move_vehicle(conditions.network, vehicle);
  if (vehicle.delay_ticks == conditions.tick % kTicksPerDecision + 1) start_vehicle(conditions, vehicle);
  return nullptr;
}

}  // namespace throng
