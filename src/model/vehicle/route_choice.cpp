#include "model/vehicle/route_choice.h"

#include <algorithm>
#include <array>

// The detour of a movement is the free-flow time that it adds to the fastest route without queues, so the
// detours of a trip add up to its excess over that route. Vehicle::detour holds, in units of kDetourUnitMs:
// - without kLongDetourFlag, the detours so far, which may not exceed the flow's allowance;
// - with it, what remains of the one long detour that a vehicle may take in place of its allowance.

namespace throng {
namespace {

constexpr uint32_t kDetourUnitMs = 8000;
constexpr uint8_t kLongDetourFlag = 0x80;
/// With kLongDetourFlag, it stands for any longer rest.
constexpr uint32_t kMaxDetourUnitCount = 0x7F;
/// The allowance is this plus half of the free-flow time from the origin.
constexpr uint32_t kMinDetourAllowanceMs = 60'000;
/// A long detour must save this many times its length in weighted delay.
constexpr uint64_t kLongDetourGain = 3;

/// A driver misjudges a route by up to half of its delay, and at most by this.
constexpr uint32_t kMaxMisjudgementMs = 60'000;
/// A driver keeps the planned movement unless another saves this plus a share of the delay ahead.
constexpr uint32_t kMinHysteresisMs = 1000;
constexpr uint32_t kHysteresisDivisor = 8;

constexpr uint32_t kFallbackPenaltyMs = kMaxRouteMs + 1;

constexpr RandomPurpose kDetourPurpose = offset_purpose(RandomPurpose::kVehicleRules, 16);

}  // namespace

/// The movements at the end of a street, for one vehicle and one destination.
class RouteChooser::Fork {
 public:
  /// The better of the two routes through a movement that the limit on detours allows.
  struct Option {
    /// From the end of the street; kNoRouteMs if it allows neither.
    uint32_t time_ms = kNoRouteMs;
    /// If it starts a long detour: the length of that.
    uint32_t long_detour_ms = 0;
  };

  Fork(const RouteChooser& chooser, uint32_t destination, const Vehicle& vehicle, const Street& street)
      : chooser_(chooser),
        network_(*chooser.network_),
        routes_(chooser.ensure_routes(destination)),
        vehicle_(vehicle) {
    for (const uint32_t movement : street.movements.list_indices())
      free_ms_ = std::min(free_ms_, compute_free_time_ms(movement));
    if (!has_route()) return;
    for (const uint32_t movement : street.movements.list_indices()) {
      if (compute_free_time_ms(movement) != free_ms_) continue;
      free_route_ms_ =
          std::min(free_route_ms_, add_movement(movement, get_times(movement).free_route_time_ms));
    }
    const uint32_t unit_count = vehicle.detour & kMaxDetourUnitCount;
    if (is_on_long_detour()) {
      allowed_ms_ = unit_count == kMaxDetourUnitCount ? kMaxRouteMs : unit_count * kDetourUnitMs;
    } else {
      const uint32_t allowance_ms = compute_allowance_ms();
      allowed_ms_ = allowance_ms - std::min(allowance_ms, unit_count * kDetourUnitMs);
      may_start_long_detour_ = 2 * allowed_ms_ >= allowance_ms;
    }
  }

  bool has_route() const { return free_ms_ != kNoRouteMs; }
  bool is_on_long_detour() const { return (vehicle_.detour & kLongDetourFlag) != 0; }
  /// From the end of the street, without queues.
  uint32_t get_free_time_ms() const { return free_ms_; }
  RouteTimes get_times(uint32_t movement) const {
    return routes_.get_times(network_.movements[movement].to_street);
  }

  /// From the end of the street through `movement`, without queues; kNoRouteMs without a route.
  uint32_t compute_free_time_ms(uint32_t movement) const {
    const uint32_t time_ms = routes_.free_routes->get_time_ms(network_.movements[movement].to_street);
    return time_ms == kNoRouteMs || !chooser_.is_movement_open(movement) ? kNoRouteMs
                                                                         : add_movement(movement, time_ms);
  }

  Option evaluate_movement(uint32_t movement) const {
    const uint32_t free_ms = compute_free_time_ms(movement);
    if (free_ms == kNoRouteMs) return {};
    const RouteTimes times = get_times(movement);
    const uint32_t time_ms = add_movement(movement, times.time_ms);
    const uint32_t detour_ms = free_ms - free_ms_ + times.detour_ms;
    if (detour_ms <= allowed_ms_) return {time_ms};
    if (may_start_long_detour_ && time_ms + kLongDetourGain * detour_ms <= free_route_ms_)
      return {time_ms, detour_ms};
    if (free_ms - free_ms_ <= allowed_ms_) return {add_movement(movement, times.free_route_time_ms)};
    return {};
  }

 private:
  uint32_t add_movement(uint32_t movement, uint32_t time_ms) const {
    return clamp_route_ms(uint64_t{time_ms} + network_.movements[movement].cost_ms);
  }

  uint32_t compute_allowance_ms() const {
    uint32_t trip_ms = kNoRouteMs;
    for (const VehicleOrigin& origin :
         network_.get_origins(chooser_.routes_->get_router().get_flow(vehicle_.cohort)))
      trip_ms = std::min(trip_ms, routes_.free_routes->get_time_ms(origin.street));
    // A closure has cut the origin off.
    if (trip_ms == kNoRouteMs) trip_ms = free_ms_;
    return std::min(kMinDetourAllowanceMs + trip_ms / 2, kMaxDetourUnitCount * kDetourUnitMs);
  }

  const RouteChooser& chooser_;
  const RoadNetwork& network_;
  const DestinationRoutes& routes_;
  const Vehicle& vehicle_;
  uint32_t free_ms_ = kNoRouteMs;
  /// The time of the free route with its delays.
  uint32_t free_route_ms_ = kNoRouteMs;
  /// The detours that the vehicle may still take.
  uint32_t allowed_ms_ = 0;
  bool may_start_long_detour_ = false;
};

const DestinationRoutes& RouteChooser::ensure_routes(uint32_t destination) const {
  routes_->get_router().record_use(destination, tick_);
  return routes_->ensure_routes(state_, destination);
}

uint32_t RouteChooser::select_destination(const Vehicle& vehicle, const Street& street) const {
  const uint32_t destination = vehicle.destination;
  const uint32_t fallback = network_->destinations[destination].fallback;
  return fallback == kNoIndex || Fork(*this, destination, vehicle, street).has_route() ? destination
                                                                                       : fallback;
}

Route RouteChooser::find_route(const Vehicle& vehicle, uint32_t lane, int32_t offset_mm) const {
  const uint32_t destination = vehicle.destination;
  Route route = find_route_to(destination, vehicle, lane, offset_mm);
  const uint32_t fallback = network_->destinations[destination].fallback;
  if (route.has_route() || fallback == kNoIndex) return route;
  route = find_route_to(fallback, vehicle, lane, offset_mm);
  if (route.has_route()) route.cost_ms += kFallbackPenaltyMs;
  return route;
}

Route RouteChooser::find_route_to(uint32_t destination, const Vehicle& vehicle, uint32_t lane,
                                  int32_t offset_mm) const {
  const uint32_t street_index = network_->lanes[lane].street;
  const Street& street = network_->streets[street_index];
  const RoadDelays& delays = routes_->get_delays();
  const int32_t front_mm = offset_mm + vehicle.length_mm;
  // The part of `time_ms`, which applies to the whole street, between the front and `end_mm`.
  const auto scale_time = [&](uint64_t time_ms, int32_t end_mm) {
    return time_ms * std::clamp(end_mm - front_mm, 0, end_mm) / street.length_mm;
  };
  if (const Arrival* arrival =
          find_open_arrival(*network_, *closures_, destination, street_index, offset_mm, front_mm)) {
    const uint64_t delay_ms = delays.is_empty() ? 0 : delays.street_delays_ms[street_index];
    return {kNoIndex, arrival, clamp_route_ms(scale_time(street.cost_ms + delay_ms, arrival->offset_mm))};
  }
  if (find_closed_offset_mm(lane, front_mm) != kUnlimitedMm) return {};
  const Fork fork(*this, destination, vehicle, street);
  if (!fork.has_route()) return {};

  std::array<uint32_t, kMaxMovementCount> times_ms{};
  uint32_t best_ms = kNoRouteMs;
  for (uint32_t index = 0; index < street.movements.count; ++index) {
    times_ms[index] = fork.evaluate_movement(street.movements.first + index).time_ms;
    best_ms = std::min(best_ms, times_ms[index]);
  }
  const uint32_t delay_ms = best_ms - fork.get_free_time_ms();
  const uint32_t max_error_ms = std::min(delay_ms / 2, kMaxMisjudgementMs);
  const uint32_t hysteresis_ms = kMinHysteresisMs + delay_ms / kHysteresisDivisor;
  const uint32_t planned_movement =
      vehicle.planned_turn == kNoIndex ? kNoIndex : network_->turns[vehicle.planned_turn].movement;
  const uint64_t driver_bits =
      max_error_ms == 0 ? 0 : draw_random_bits(routes_->get_router().get_seed(), vehicle.id, kDriverPurpose);
  Route route;
  for (uint32_t index = 0; index < street.movements.count; ++index) {
    if (times_ms[index] == kNoRouteMs) continue;
    const uint32_t movement = street.movements.first + index;
    const uint32_t to_street = network_->movements[movement].to_street;
    // Only a movement after which the end of the next street is nearer than the end of this one; a route of
    // such movements has no loop.
    const uint64_t leg_ms = uint64_t{network_->movements[movement].cost_ms} +
                            network_->streets[to_street].cost_ms +
                            (delays.is_empty() ? 0 : delays.street_delays_ms[to_street]);
    if (times_ms[index] >= best_ms + leg_ms) continue;
    const uint32_t turn = network_->lanes[lane].turns.first + index;
    const uint64_t queue_ms = delays.is_empty() ? 0 : delays.movement_delays_ms[movement];
    const uint32_t cost_ms =
        clamp_route_ms(scale_time(street.cost_ms + queue_ms, street.length_mm) + times_ms[index] +
                       uint64_t{network_->turns[turn].wrong_lane_count} * kWrongLanePenaltyMs +
                       reduce_random_bits(mix_bits(driver_bits + to_street), max_error_ms + 1) +
                       (planned_movement == kNoIndex || movement == planned_movement ||
                                !street.movements.contains(planned_movement)
                            ? 0
                            : hysteresis_ms));
    if (cost_ms < route.cost_ms) route = {turn, nullptr, cost_ms};
  }
  return route;
}

uint32_t RouteChooser::compute_turn_cost_ms(const Vehicle& vehicle, uint32_t turn) const {
  if (!is_turn_open(turn)) return kNoRouteMs;
  const Movement& movement = network_->movements[network_->turns[turn].movement];
  const uint32_t destination = select_destination(vehicle, network_->streets[movement.from_street]);
  const uint32_t time_ms = ensure_routes(destination).get_times(movement.to_street).time_ms;
  return time_ms == kNoRouteMs ? kNoRouteMs : clamp_route_ms(uint64_t{time_ms} + movement.cost_ms);
}

uint8_t RouteChooser::compute_next_detour(const Vehicle& vehicle, uint32_t turn) const {
  const uint32_t movement = network_->turns[turn].movement;
  const Street& street = network_->streets[network_->movements[movement].from_street];
  const Fork fork(*this, select_destination(vehicle, street), vehicle, street);
  const uint32_t free_ms = fork.compute_free_time_ms(movement);
  if (free_ms == kNoRouteMs) return vehicle.detour;
  const uint32_t unit_count = vehicle.detour & kMaxDetourUnitCount;
  if (fork.evaluate_movement(movement).long_detour_ms > 0 ||
      (fork.is_on_long_detour() && unit_count == kMaxDetourUnitCount)) {
    // The margin covers the random rounding below, and small changes of the route.
    const uint32_t rest_ms = fork.get_times(movement).detour_ms;
    return kLongDetourFlag | std::min((rest_ms + rest_ms / 8) / kDetourUnitMs + 3, kMaxDetourUnitCount);
  }
  // Random rounding also charges for detours that are shorter than a unit.
  const uint64_t bits = draw_random_bits(routes_->get_router().get_seed(), vehicle.id, kDetourPurpose, tick_);
  const uint32_t charge_count =
      (free_ms - fork.get_free_time_ms() + reduce_random_bits(bits, kDetourUnitMs)) / kDetourUnitMs;
  if (fork.is_on_long_detour()) return vehicle.detour - std::min(charge_count, unit_count);
  return std::min(unit_count + charge_count, kMaxDetourUnitCount);
}

}  // namespace throng
