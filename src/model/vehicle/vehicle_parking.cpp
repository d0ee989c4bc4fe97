#include "model/vehicle/vehicle_parking.h"

#include <algorithm>

namespace throng {
namespace {

/// The time to park, and to turn round.
constexpr int32_t kMinParkingSeconds = 5;
/// A parked vehicle changes its direction only to save this much.
constexpr uint32_t kTurnRoundPenaltyMs = 15'000;
/// One that waits for a gap compares the directions in one of this many seconds.
constexpr uint32_t kDirectionPeriodSeconds = 8;

/// A rear's position on a street, and the route from there.
struct ParkingSite {
  uint32_t lane = kNoIndex;
  int32_t offset_mm = 0;
  uint64_t cost_ms = kNoRouteMs;
};

/// The fastest of its own site, the opposite one and, until it has driven, the open origins of its flow.
ParkingSite find_best_site(const RoadConditions& conditions, const Vehicle& vehicle) {
  const RoadNetwork& network = conditions.network;
  ParkingSite best;
  const auto compare_site = [&](uint32_t street, int32_t offset_mm) {
    const bool is_own = street == network.lanes[vehicle.lane].street;
    const uint32_t lane = is_own ? vehicle.lane : network.streets[street].lanes.first;
    const Route route = conditions.routes.find_route(vehicle, lane, offset_mm);
    const uint64_t cost_ms = uint64_t{route.cost_ms} + (is_own ? 0 : kTurnRoundPenaltyMs);
    if (route.has_route() && (best.lane == kNoIndex || cost_ms < best.cost_ms))
      best = {lane, offset_mm, cost_ms};
  };
  if (vehicle.has_flag(kAtOriginFlag)) {
    for (const VehicleOrigin& origin : network.get_origins(conditions.codec.get_flow(vehicle.cohort))) {
      if (network.is_open(origin.closables, conditions.routes.get_closures()))
        compare_site(origin.street, origin.offset_mm);
    }
    return best;
  }
  compare_site(network.lanes[vehicle.lane].street, vehicle.offset_mm);
  if (const Street& street = network.get_street(vehicle.lane); street.opposite != kNoIndex) {
    const int32_t max_offset_mm = network.streets[street.opposite].length_mm - vehicle.length_mm;
    const int32_t offset_mm =
        network.find_opposite_offset_mm(street, std::min(vehicle.get_front_mm(), street.length_mm));
    compare_site(street.opposite, std::max(std::min(offset_mm, max_offset_mm), 0));
  }
  return best;
}

bool is_ready_to_reenter(const RoadConditions& conditions, const Vehicle& vehicle) {
  return !vehicle.has_flag(Entity::kTrappedFlag) &&
         vehicle.count_standing_seconds(conditions.get_second()) >= kMinParkingSeconds;
}

/// It tries the lanes in turn, but keeps the one that it claims from pedestrians.
uint32_t choose_reentry_lane(const RoadConditions& conditions, const Vehicle& vehicle) {
  const RoadSlice& lanes = conditions.network.get_street(vehicle.lane).lanes;
  return vehicle.stall > 0 ? vehicle.lane
                           : lanes.first + (vehicle.id + conditions.get_second()) % lanes.count;
}

}  // namespace

void park_vehicle(const RoadConditions& conditions, Vehicle& vehicle) {
  const int32_t max_offset_mm = conditions.network.lanes[vehicle.lane].length_mm - vehicle.length_mm;
  vehicle.offset_mm = std::max(std::min(vehicle.offset_mm, max_offset_mm), 0);
  vehicle.step_mm = 0;
  vehicle.planned_turn = kNoIndex;
  vehicle.planned_arrival = kNoIndex;
  vehicle.grants = {};
  vehicle.stop_second = static_cast<uint16_t>(conditions.get_second());
  vehicle.stage = VehicleStage::kParked;
  vehicle.delay_ticks = 0;
  vehicle.stall = 0;
  update_trapped_flag(conditions, vehicle);
}

void update_trapped_flag(const RoadConditions& conditions, Vehicle& vehicle) {
  const bool is_trapped = find_best_site(conditions, vehicle).lane == kNoIndex;
  vehicle.set_flag(Entity::kTrappedFlag, is_trapped);
  if (is_trapped) vehicle.stall = 0;
}

void add_reentry(const Traffic& traffic, const Vehicle& vehicle, InsertionSet& insertions) {
  if (!is_ready_to_reenter(traffic, vehicle)) return;
  Vehicle candidate = vehicle;
  candidate.lane = choose_reentry_lane(traffic, vehicle);
  if (std::optional<Insertion> insertion = plan_insertion(traffic, candidate, 1)) {
    insertion->order = {get_insertion_rank(vehicle.stall), 0, 0, vehicle.id};
    insertions.add_insertion(*insertion);
  }
}

void decide_parked_vehicle(const Traffic& traffic, const InsertionSet& insertions, Vehicle& vehicle) {
  if (traffic.routes.has_closure_change()) update_trapped_flag(traffic, vehicle);
  if (!is_ready_to_reenter(traffic, vehicle)) return;
  const uint32_t lane = choose_reentry_lane(traffic, vehicle);
  const Insertion* insertion = insertions.find_winner(traffic.network, vehicle.id, lane, vehicle.offset_mm);
  if (insertion != nullptr ||
      vehicle.count_standing_seconds(traffic.get_second()) % kDirectionPeriodSeconds == kMinParkingSeconds) {
    const ParkingSite site = find_best_site(traffic, vehicle);
    THRONG_CHECK(site.lane != kNoIndex);
    if (site.lane != vehicle.lane) {
      vehicle.lane = site.lane;
      vehicle.restriction = 0;
      vehicle.offset_mm = site.offset_mm;
      insertion = nullptr;
    }
  }
  if (insertion == nullptr) {
    vehicle.stall = 0;
    return;
  }
  vehicle.lane = lane;
  Vehicle pending = vehicle;
  pending.stage = VehicleStage::kPendingBirth;
  pending.step_mm = insertion->step_mm;
  const PedestrianSighting sighting = traffic.sensor.sight_insertion(pending);
  if (sighting.is_body_occupied) {
    vehicle.stall = compute_next_stall(vehicle, sighting, kDecisionAccelerationMm, 0);
    return;
  }
  vehicle = pending;
  vehicle.step_mm = std::min(vehicle.step_mm, sighting.max_step_mm);
  vehicle.delay_ticks = static_cast<uint8_t>(insertion->delay_ticks);
  vehicle.stall = 0;
}

}  // namespace throng
