#pragma once

#include <cstdint>

#include "model/vehicle/vehicle.h"
#include "model/vehicle/vehicle_router.h"

namespace throng {

/// What a vehicle does next from an offset of a lane.
struct Route {
  /// kNoIndex if it arrives on the lane, or has no route.
  uint32_t turn = kNoIndex;
  const Arrival* arrival = nullptr;
  /// The time from that offset as the driver judges it. Those of all lanes and offsets are comparable, and a
  /// route to Destination::fallback costs more than any other.
  uint32_t cost_ms = kNoRouteMs;

  bool has_route() const { return cost_ms != kNoRouteMs; }
};

/// The closures and the route choice of one step (docs/vehicle-routes.md). Its results depend only on the
/// table, the tick and the arguments.
class RouteChooser {
 public:
  /// `routes` must outlive the chooser.
  RouteChooser(const VehicleRoutes& routes, Tick tick)
      : routes_(&routes),
        network_(&routes.get_router().get_network()),
        tick_(tick),
        state_(routes.get_router().find_state(tick)),
        closures_(&routes.get_router().get_closures(state_)),
        has_closure_change_(tick > 0 && routes.get_router().find_state(tick - 1) != state_) {}

  const ClosureState& get_closures() const { return *closures_; }

  bool has_closures() const { return state_ != 0; }
  /// Whether the closures differ from those of the step before.
  bool has_closure_change() const { return has_closure_change_; }

  /// The first closed stop line at or after `front_mm`; kUnlimitedMm if there is none.
  int32_t find_closed_offset_mm(uint32_t lane, int32_t front_mm) const {
    if (state_ == 0) return kUnlimitedMm;
    const StopLine* line = network_->find_closed_stop_line(network_->get_street(lane), front_mm, *closures_);
    return line == nullptr ? kUnlimitedMm : line->offset_mm;
  }

  bool is_turn_open(uint32_t turn) const {
    return state_ == 0 ||
           network_->is_open(network_->movements[network_->turns[turn].movement].closables, *closures_);
  }

  /// Whether, at the table's sample, the head of `lane` was in a cycle of heads that wait for each other.
  bool is_on_blocked_cycle(uint32_t lane) const { return routes_->is_on_blocked_cycle(lane); }

  /// The route of `vehicle` if its rear were at `offset_mm` of `lane`.
  Route find_route(const Vehicle& vehicle, uint32_t lane, int32_t offset_mm) const;

  /// Whether `lane` is meant for any movement that `vehicle` considers, which need not be the fastest.
  bool is_lane_on_route(const Vehicle& vehicle, uint32_t lane) const;

  /// The expected time from the start of `turn`, without the limit on detours; kNoRouteMs if the turn is
  /// closed or forbidden, or has no route.
  uint32_t compute_turn_cost_ms(const Vehicle& vehicle, uint32_t turn) const;

  /// Whether the fastest route after `turn`, which has a route, leads `vehicle` back to the end of the street
  /// before it, with the same restriction.
  bool does_route_return(const Vehicle& vehicle, uint32_t turn) const;

  /// The Vehicle::detour of `vehicle` once it holds a grant for `turn`.
  uint8_t compute_next_detour(const Vehicle& vehicle, uint32_t turn) const;

 private:
  class Fork;

  const DestinationRoutes& ensure_routes(uint32_t destination) const {
    return routes_->ensure_solutions(state_).ensure_routes(destination);
  }
  /// Those after `movement` from `node`; without a route unless RoadNetwork::is_on_routes.
  RouteTimes find_movement_times(const DestinationRoutes& routes, uint32_t node, uint32_t movement) const;
  /// The vehicle's own if that has a route from the end of `street`, and otherwise any fallback.
  uint32_t select_destination(const Vehicle& vehicle, uint32_t street) const;
  Route find_route_to(uint32_t destination, const Vehicle& vehicle, uint32_t lane, int32_t offset_mm) const;

  const VehicleRoutes* routes_;
  const RoadNetwork* network_;
  Tick tick_;
  uint32_t state_;
  const ClosureState* closures_;
  bool has_closure_change_;
};

}  // namespace throng
