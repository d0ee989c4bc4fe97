#include "model/vehicle/route_choice.h"

#include <algorithm>
#include <array>

// The detour of a movement is the free-flow time that it adds to the fastest route without queues, so the
// detours of a trip add up to its excess over that route. Vehicle::detour holds, in units of kDetourUnitMs:
// - without kLongDetourFlag, the detours so far, which may not exceed the flow's allowance;
// - with it, what remains of the long detour that a vehicle takes in place of its allowance.

namespace throng {
namespace {

constexpr uint32_t kDetourUnitMs = 8000;
constexpr uint8_t kLongDetourFlag = 0x80;
/// With kLongDetourFlag, it stands for any longer rest.
constexpr uint32_t kMaxDetourUnitCount = 0x7F;
/// The allowance is this plus half of the free-flow time from the origin.
constexpr uint32_t kMinDetourAllowanceMs = 30'000;
/// A long detour must save this many times its length in weighted delay.
constexpr uint64_t kLongDetourGain = 3;
/// Its own delay is at most that of the free route over this. One with more only joins the same queue
/// elsewhere.
constexpr uint64_t kLongDetourDelayDivisor = 4;
/// The same once the allowance is spent. Without such a detour, the vehicle would cut into a queue from a
/// lane that leads to a free exit.
constexpr uint64_t kLateDetourDelayDivisor = 16;

/// A driver misjudges a route by up to half of its delay, and at most by this.
constexpr uint32_t kMaxMisjudgementMs = 60'000;
/// A driver keeps the planned movement unless another saves this plus a share of the delay ahead.
constexpr uint32_t kMinHysteresisMs = 1000;
constexpr uint32_t kHysteresisDivisor = 8;

/// A wrong lane also costs the delay of its street, up to this.
constexpr uint32_t kMaxLaneChangeDelayMs = 180'000;

using MovementTimes = std::array<uint32_t, kMaxMovementCount>;

constexpr uint32_t kFallbackPenaltyMs = kMaxRouteMs + 1;

constexpr RandomPurpose kDetourPurpose = offset_purpose(RandomPurpose::kVehicleRules, 16);

}  // namespace

/// The movements at the end of a street, for one vehicle and one destination. Its times are from that end.
class RouteChooser::Fork {
 public:
  /// The better of the two routes through a movement that the limit on detours allows.
  struct Option {
    /// kNoRouteMs if it allows neither.
    uint32_t time_ms = kNoRouteMs;
    bool starts_long_detour = false;
  };

  /// The front of `vehicle` is at `front_mm` of `lane`.
  Fork(const RouteChooser& chooser, uint32_t destination, const Vehicle& vehicle, uint32_t lane,
       int32_t front_mm)
      : router_(chooser.routes_->get_router()),
        network_(*chooser.network_),
        delays_(chooser.routes_->get_delays()),
        routes_(chooser.ensure_routes(destination)),
        vehicle_(vehicle),
        lane_(network_.lanes[lane]),
        movements_(network_.streets[lane_.street].movements) {
    const uint32_t node = find_route_node(network_, vehicle, lane_.street);
    for (uint32_t index = 0; index < movements_.count; ++index) {
      const uint32_t movement = movements_.first + index;
      times_[index] = chooser.find_movement_times(routes_, node, movement);
      free_times_ms_[index] =
          times_[index].has_route()
              ? clamp_route_ms(uint64_t{times_[index].free_time_ms} + network_.movements[movement].cost_ms)
              : kNoRouteMs;
      free_ms_ = std::min(free_ms_, free_times_ms_[index]);
      common_delay_ms_ = std::min(common_delay_ms_, delays_.get_movement_ms(movement));
    }
    if (!has_route()) return;
    for (uint32_t index = 0; index < movements_.count; ++index) {
      movement_times_ms_[index] =
          network_.movements[movements_.first + index].cost_ms + compute_own_delay_ms(index, front_mm);
      if (free_times_ms_[index] == free_ms_)
        free_route_ms_ = std::min(free_route_ms_, add_movement(index, times_[index].free_route_time_ms));
    }
    const uint32_t unit_count = vehicle.detour & kMaxDetourUnitCount;
    if (is_on_long_detour()) {
      allowed_ms_ = unit_count == kMaxDetourUnitCount ? kMaxRouteMs : unit_count * kDetourUnitMs;
    } else {
      const uint32_t allowance_ms = compute_allowance_ms();
      allowed_ms_ = allowance_ms - std::min(allowance_ms, unit_count * kDetourUnitMs);
      if (2 * allowed_ms_ >= allowance_ms) long_detour_divisor_ = kLongDetourDelayDivisor;
    }
  }

  bool has_route() const { return free_ms_ != kNoRouteMs; }
  /// The part of the street's delay that all its movements have.
  uint32_t get_common_delay_ms() const { return common_delay_ms_; }

  /// By movement; kNoRouteMs for one that the driver does not consider. There is a route.
  MovementTimes list_candidate_times() const {
    MovementTimes times_ms;
    times_ms.fill(kNoRouteMs);
    for (uint32_t index = 0; index < movements_.count; ++index)
      times_ms[index] = evaluate_movement(index).time_ms;
    const uint32_t best_ms = std::ranges::min(times_ms);
    for (uint32_t index = 0; index < movements_.count; ++index) {
      if (times_ms[index] != kNoRouteMs && !leads_closer(index, times_ms[index] - best_ms))
        times_ms[index] = kNoRouteMs;
    }
    return times_ms;
  }

  /// The turn that the driver judges to be the fastest. There is a route.
  Route choose_turn() const {
    const MovementTimes times_ms = list_candidate_times();
    const uint32_t best_ms = std::ranges::min(times_ms);
    const uint32_t delay_ms = best_ms - free_ms_;
    const uint32_t max_error_ms = std::min(delay_ms / 2, kMaxMisjudgementMs);
    const uint64_t driver_bits =
        max_error_ms == 0 ? 0 : draw_random_bits(router_.get_seed(), vehicle_.id, kDriverPurpose);
    const uint32_t planned_movement =
        vehicle_.planned_turn == kNoIndex ? kNoIndex : network_.turns[vehicle_.planned_turn].movement;
    const uint32_t hysteresis_ms =
        movements_.contains(planned_movement) ? kMinHysteresisMs + delay_ms / kHysteresisDivisor : 0;
    // Changing lanes in a queue is slow, and slows the others.
    const uint32_t wrong_lane_ms =
        kWrongLanePenaltyMs + std::min(delays_.get_street_ms(lane_.street), kMaxLaneChangeDelayMs);
    Route route;
    for (uint32_t index = 0; index < movements_.count; ++index) {
      if (times_ms[index] == kNoRouteMs) continue;
      const uint32_t movement = movements_.first + index;
      const uint32_t turn = lane_.turns.first + index;
      const uint32_t cost_ms = clamp_route_ms(
          uint64_t{times_ms[index]} + uint64_t{network_.turns[turn].wrong_lane_count} * wrong_lane_ms +
          reduce_random_bits(mix_bits(driver_bits + network_.movements[movement].to_street),
                             max_error_ms + 1) +
          (movement == planned_movement ? 0 : hysteresis_ms));
      if (cost_ms < route.cost_ms) route = {turn, nullptr, cost_ms};
    }
    return route;
  }

  /// Vehicle::detour after the movement `index`. `random_bits` round it, so that a detour that is shorter
  /// than a unit counts too.
  uint8_t charge_detour(uint32_t index, uint64_t random_bits) const {
    if (free_times_ms_[index] == kNoRouteMs) return vehicle_.detour;
    const uint32_t unit_count = vehicle_.detour & kMaxDetourUnitCount;
    if (evaluate_movement(index).starts_long_detour ||
        (is_on_long_detour() && unit_count == kMaxDetourUnitCount)) {
      // The margin covers the rounding, and small changes of the route.
      const uint32_t rest_ms = times_[index].detour_ms;
      return kLongDetourFlag | std::min((rest_ms + rest_ms / 8) / kDetourUnitMs + 3, kMaxDetourUnitCount);
    }
    const uint32_t charge_count =
        (free_times_ms_[index] - free_ms_ + reduce_random_bits(random_bits, kDetourUnitMs)) / kDetourUnitMs;
    if (is_on_long_detour()) return vehicle_.detour - std::min(charge_count, unit_count);
    return std::min(unit_count + charge_count, kMaxDetourUnitCount);
  }

 private:
  bool is_on_long_detour() const { return (vehicle_.detour & kLongDetourFlag) != 0; }

  /// The delay of the movement `index` beyond the common one. On a lane that is meant for it, only the part
  /// ahead counts: otherwise the heads of all lanes would avoid the queue behind them, and compete for one
  /// next lane. A vehicle that cuts in from a wrong lane delays the whole queue.
  uint32_t compute_own_delay_ms(uint32_t index, int32_t front_mm) const {
    const uint64_t delay_ms = delays_.get_movement_ms(movements_.first + index) - common_delay_ms_;
    if (delay_ms == 0 || network_.turns[lane_.turns.first + index].wrong_lane_count > 0) return delay_ms;
    return delay_ms * std::clamp(lane_.length_mm - front_mm, 0, lane_.length_mm) / lane_.length_mm;
  }

  /// `time_ms` is from the start of the next street.
  uint32_t add_movement(uint32_t index, uint32_t time_ms) const {
    return clamp_route_ms(uint64_t{time_ms} + movement_times_ms_[index]);
  }

  Option evaluate_movement(uint32_t index) const {
    if (free_times_ms_[index] == kNoRouteMs) return {};
    const RouteTimes& times = times_[index];
    const uint32_t time_ms = add_movement(index, times.time_ms);
    const uint32_t own_detour_ms = free_times_ms_[index] - free_ms_;
    const uint32_t detour_ms = own_detour_ms + times.detour_ms;
    if (detour_ms <= allowed_ms_) return {time_ms};
    if (is_long_detour_justified(time_ms, detour_ms)) return {time_ms, true};
    if (own_detour_ms <= allowed_ms_) return {add_movement(index, times.free_route_time_ms)};
    return {};
  }

  /// For a route of `time_ms`, of which `detour_ms` is detour.
  bool is_long_detour_justified(uint32_t time_ms, uint32_t detour_ms) const {
    const uint64_t delay_ms = time_ms - std::min(time_ms, free_ms_ + detour_ms);
    return time_ms + kLongDetourGain * detour_ms <= free_route_ms_ &&
           long_detour_divisor_ * delay_ms <= free_route_ms_ - free_ms_;
  }

  /// Whether the next fork is nearer to the destination than this one, for a movement that takes `excess_ms`
  /// longer than the best. A route of such movements has no loop.
  bool leads_closer(uint32_t index, uint32_t excess_ms) const {
    constexpr int kMaxStreetCount = 8;
    const Movement* movement = &network_.movements[movements_.first + index];
    uint64_t leg_ms = 0;
    for (int count = 0; count < kMaxStreetCount; ++count) {
      const Street& street = network_.streets[movement->to_street];
      leg_ms += uint64_t{movement->cost_ms} + street.cost_ms + delays_.get_street_ms(movement->to_street);
      if (excess_ms < leg_ms) return true;
      // The only movement can be the U-turn of a dead end.
      if (street.movements.count != 1 ||
          network_.movements[street.movements.first].to_street == street.opposite)
        break;
      movement = &network_.movements[street.movements.first];
    }
    return false;
  }

  uint32_t compute_allowance_ms() const {
    uint32_t trip_ms = kNoRouteMs;
    for (const VehicleOrigin& origin : network_.get_origins(router_.get_flow(vehicle_.cohort)))
      trip_ms = std::min(trip_ms, routes_.get_times(origin.street).free_time_ms);
    // A closure has cut the origin off.
    if (trip_ms == kNoRouteMs) trip_ms = free_ms_;
    return std::min(kMinDetourAllowanceMs + trip_ms / 2, kMaxDetourUnitCount * kDetourUnitMs);
  }

  const VehicleRouter& router_;
  const RoadNetwork& network_;
  const RoadDelays& delays_;
  const DestinationRoutes& routes_;
  const Vehicle& vehicle_;
  const Lane& lane_;
  RoadSlice movements_;
  /// By movement: the times after it, and its own with its delay.
  std::array<RouteTimes, kMaxMovementCount> times_;
  MovementTimes movement_times_ms_{};
  /// Without queues: through each movement, and the least of these.
  MovementTimes free_times_ms_{};
  uint32_t free_ms_ = kNoRouteMs;
  /// The time of the free route with its delays.
  uint32_t free_route_ms_ = kNoRouteMs;
  uint32_t common_delay_ms_ = UINT32_MAX;
  /// The detours that the vehicle may still take.
  uint32_t allowed_ms_ = 0;
  uint64_t long_detour_divisor_ = kLateDetourDelayDivisor;
};

RouteTimes RouteChooser::find_movement_times(const DestinationRoutes& routes, uint32_t node,
                                             uint32_t movement) const {
  const uint32_t successor = network_->get_successor(node, movement);
  const bool is_on_routes = state_ == 0 && !network_->movements[movement].is_bypass()
                                ? successor != kNoIndex
                                : network_->is_on_routes(node, movement, *closures_);
  return is_on_routes ? routes.get_times(successor) : RouteTimes();
}

uint32_t RouteChooser::select_destination(const Vehicle& vehicle, uint32_t street) const {
  const uint32_t fallback = network_->destinations[vehicle.destination].fallback;
  if (fallback == kNoIndex) return vehicle.destination;
  const DestinationRoutes& routes = ensure_routes(vehicle.destination);
  const uint32_t node = find_route_node(*network_, vehicle, street);
  const auto has_route = [&](uint32_t movement) {
    return find_movement_times(routes, node, movement).has_route();
  };
  return std::ranges::any_of(network_->streets[street].movements.list_indices(), has_route)
             ? vehicle.destination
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
  // The time from the front to `end_mm`, if the whole street has `delay_ms`.
  const auto compute_street_ms = [&](uint64_t delay_ms, int32_t end_mm) {
    return (street.cost_ms + delay_ms) * std::clamp(end_mm - front_mm, 0, end_mm) / street.length_mm;
  };
  if (const Arrival* arrival =
          find_open_arrival(*network_, *closures_, destination, street_index, offset_mm, front_mm)) {
    return {kNoIndex, arrival,
            clamp_route_ms(compute_street_ms(delays.get_street_ms(street_index), arrival->offset_mm))};
  }
  if (find_closed_offset_mm(lane, front_mm) != kUnlimitedMm) return {};
  const Fork fork(*this, destination, vehicle, lane, front_mm);
  if (!fork.has_route()) return {};
  Route route = fork.choose_turn();
  route.cost_ms =
      clamp_route_ms(route.cost_ms + compute_street_ms(fork.get_common_delay_ms(), street.length_mm));
  return route;
}

bool RouteChooser::is_lane_on_route(const Vehicle& vehicle, uint32_t lane) const {
  const Fork fork(*this, select_destination(vehicle, network_->lanes[lane].street), vehicle, lane,
                  vehicle.get_front_mm());
  if (!fork.has_route()) return false;
  const MovementTimes times_ms = fork.list_candidate_times();
  const RoadSlice& turns = network_->lanes[lane].turns;
  return std::ranges::any_of(turns.list_indices(), [&](uint32_t turn) {
    return times_ms[turn - turns.first] != kNoRouteMs && network_->turns[turn].wrong_lane_count == 0;
  });
}

uint32_t RouteChooser::compute_turn_cost_ms(const Vehicle& vehicle, uint32_t turn) const {
  if (!is_turn_open(turn)) return kNoRouteMs;
  const Movement& movement = network_->movements[network_->turns[turn].movement];
  const uint32_t node = network_->get_successor(find_route_node(*network_, vehicle, movement.from_street),
                                                network_->turns[turn].movement);
  if (node == kNoIndex) return kNoRouteMs;
  const uint32_t time_ms =
      ensure_routes(select_destination(vehicle, movement.from_street)).get_times(node).time_ms;
  return time_ms == kNoRouteMs ? kNoRouteMs : clamp_route_ms(uint64_t{time_ms} + movement.cost_ms);
}

bool RouteChooser::does_route_return(const Vehicle& vehicle, uint32_t turn) const {
  const uint32_t first_movement = network_->turns[turn].movement;
  const uint32_t street = network_->movements[first_movement].from_street;
  const uint32_t first_node = find_route_node(*network_, vehicle, street);
  const DestinationRoutes& routes = ensure_routes(select_destination(vehicle, street));
  const uint32_t first_time_ms = routes.get_times(first_node).free_time_ms;
  // The time falls along the route, so the search ends at the first node that is nearer to the destination.
  uint32_t node = network_->get_successor(first_node, first_movement);
  while (node != first_node) {
    const uint32_t node_time_ms = routes.get_times(node).free_time_ms;
    if (node_time_ms <= first_time_ms) return false;
    std::pair<uint64_t, uint32_t> best = {node_time_ms, kNoIndex};
    for (const uint32_t movement :
         network_->streets[network_->get_node_street(node)].movements.list_indices()) {
      const RouteTimes times = find_movement_times(routes, node, movement);
      if (times.has_route())
        best =
            std::min(best, {uint64_t{times.free_time_ms} + network_->movements[movement].cost_ms, movement});
    }
    if (best.second == kNoIndex) return false;
    node = network_->get_successor(node, best.second);
  }
  return true;
}

uint8_t RouteChooser::compute_next_detour(const Vehicle& vehicle, uint32_t turn) const {
  const uint32_t movement = network_->turns[turn].movement;
  const uint32_t street = network_->movements[movement].from_street;
  const PathLane last = get_last_lane(*network_, vehicle);
  return Fork(*this, select_destination(vehicle, street), vehicle, last.lane,
              last.offset_mm + vehicle.length_mm)
      .charge_detour(movement - network_->streets[street].movements.first,
                     draw_random_bits(routes_->get_router().get_seed(), vehicle.id, kDetourPurpose, tick_));
}

}  // namespace throng
