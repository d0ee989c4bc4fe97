#include "routing/lift_routes.h"

#include <algorithm>

#include "routing/passage_choice.h"

namespace throng {
namespace {

/// A pedestrian adds up to this fraction of a ride's cost to each lift. Since that is less than the ride,
/// every ride lowers its remaining cost, and no route has a cycle.
constexpr uint32_t kPreferenceDivisor = 4;

/// The ride, and a wait of half a cycle.
uint32_t compute_ride_cost(const CarrierService& lift) {
  return 2 * (lift.travel_seconds + lift.dwell_seconds) * static_cast<uint32_t>(kTypicalSpeedMmPerS);
}

Walker make_alighted_walker(const Carriers& carriers, uint32_t lift) {
  const AlightingPoint& point = carriers.get_points(carriers.services[lift]).front();
  return {.position = {point.position.x, point.position.y}, .cell = point.cell};
}

/// At most the cost of the walk from `position` to the landing of `lift`.
uint32_t estimate_landing_cost(const Carriers& carriers, uint32_t lift, const Point2& position) {
  const Box3& box = carriers.stops[lift].box;
  return std::max(
      {0, box.min.x - position.x, position.x - box.max.x, box.min.y - position.y, position.y - box.max.y});
}

/// Replaces `route` if it is cheaper to walk to `lift`, from whose landing `lift_cost` remains.
void compare_lift(RouteView& view, const RouteTarget& destination, const Walker& walker, uint32_t lift,
                  uint64_t lift_cost, LiftRoute& route) {
  const Carriers& carriers = view.get_world().get_carriers();
  // The estimate saves the search for a distant landing.
  if (lift_cost + estimate_landing_cost(carriers, lift, walker.position) >= route.cost) return;
  const uint64_t cost =
      lift_cost + compute_walking_cost(view, make_landing_target(carriers, lift, destination), walker);
  if (cost < route.cost) route = {lift, static_cast<uint32_t>(cost)};
}

}  // namespace

RouteTarget make_landing_target(const Carriers& carriers, uint32_t lift, RouteTarget destination) {
  destination.kind = RouteTarget::Kind::kZone;
  destination.index = carriers.stops[lift].zone;
  return destination;
}

uint32_t compute_walking_cost(RouteView& view, const RouteTarget& destination, const Walker& walker) {
  return is_in_destination(view, destination, walker.cell, walker.position)
             ? 0
             : compute_route_cost(view, destination, walker);
}

std::vector<uint32_t> compute_lift_costs(RouteView& view, const RouteTarget& destination) {
  const Carriers& carriers = view.get_world().get_carriers();
  // Dijkstra's algorithm over the open lifts. A route starts where the lift's passengers alight.
  std::vector<LiftRoute> routes(carriers.lift_count);
  std::vector<uint32_t> pending;
  for (const CarrierService& lift : carriers.get_lifts()) {
    if (view.get_state().is_closed(lift.closable)) continue;
    pending.push_back(lift.index);
    routes[lift.index].cost =
        compute_walking_cost(view, destination, make_alighted_walker(carriers, lift.index));
  }
  const auto add_ride_cost = [&](uint32_t lift) {
    return uint64_t{routes[lift].cost} + compute_ride_cost(carriers.services[lift]);
  };
  std::vector<uint32_t> costs(carriers.lift_count, kInfiniteCost);
  while (!pending.empty()) {
    const uint32_t nearest = std::ranges::min(pending, {}, add_ride_cost);
    if (add_ride_cost(nearest) >= kInfiniteCost) break;
    costs[nearest] = static_cast<uint32_t>(add_ride_cost(nearest));
    std::erase(pending, nearest);
    for (const uint32_t lift : pending)
      compare_lift(view, destination, make_alighted_walker(carriers, lift), nearest, costs[nearest],
                   routes[lift]);
  }
  return costs;
}

LiftRoute choose_lift_route(RouteView& view, const RouteTarget& destination, const Walker& walker,
                            uint64_t preference_bits) {
  LiftRoute route = {.cost = compute_walking_cost(view, destination, walker)};
  const Carriers& carriers = view.get_world().get_carriers();
  if (!destination.is_step_free || carriers.lift_count == 0) return route;
  const std::vector<uint32_t>& lift_costs = view.get_lift_costs(destination);
  for (const CarrierService& lift : carriers.get_lifts()) {
    const uint64_t preference_cost =
        mix_bits(preference_bits + lift.index) % (compute_ride_cost(lift) / kPreferenceDivisor);
    compare_lift(view, destination, walker, lift.index, lift_costs[lift.index] + preference_cost, route);
  }
  return route;
}

}  // namespace throng
