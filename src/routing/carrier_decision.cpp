// The decisions of a pedestrian that concern lifts and shuttles.

#include <algorithm>
#include <numeric>

#include "routing/lift_routes.h"
#include "routing/route_decision.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// A pedestrian compares the routes to this many stops, those nearest in a straight line that have one.
constexpr size_t kComparedStopCount = 4;
/// In a dense crowd before its stop, a pedestrian stands once it is below this share of its free speed. It
/// walks on when its RouteState::crowding is below the second value.
constexpr int32_t kStandingSpeedPercent = 50;
constexpr uint32_t kMinStandingCrowding = 2;

}  // namespace

bool RouteDecision::try_walk_to_lift(const RouteTarget& destination) {
  const Carriers& carriers = world_.get_carriers();
  if (carriers.lift_count == 0) return false;
  const uint32_t lift = choose_lift_route(view_, destination, walker_, traits_).lift;
  if (lift == kNoIndex) return false;
  const RouteTarget landing = make_landing_target(carriers, lift, destination);
  if (is_inside(view_, landing)) {
    stop_walking();
  } else if (const std::optional<Steering> steering = steer_towards(landing)) {
    drop_passage();
    apply_steering(*steering);
  } else {
    return false;
  }
  lift_ = lift;
  return true;
}

const CarrierService* RouteDecision::find_pending_shuttle() const {
  const uint32_t stop = world_.get_population().find_pending_stop(agent_);
  return stop == kNoIndex ? nullptr : &world_.get_carriers().get_stop_service(stop);
}

bool RouteDecision::pursue_stop(const CarrierService& shuttle, bool has_chosen) {
  if (view_.get_state().is_closed(shuttle.closable)) return false;
  const std::span<const Via> vias = world_.get_population().get_vias(cohort_);
  if (has_chosen && is_queued_before_stop(vias[agent_.stage])) {
    state_.is_in_zone = 0;
    stop_walking();
    return true;
  }
  if (has_chosen && pursue_zone(vias[agent_.stage])) return true;
  const uint32_t stop = choose_stop(shuttle);
  if (stop == kNoIndex) return false;
  agent_.stage = static_cast<uint8_t>(vias.size() - shuttle.stop_count + stop);
  state_.is_in_zone = 0;
  drop_passage();
  return pursue_zone(vias[agent_.stage]);
}

bool RouteDecision::is_queued_before_stop(const Via& via) const {
  const CarrierStop& stop = world_.get_carriers().stops[via.stop];
  const Point2 position = {stop.position.x, stop.position.y};
  const bool is_held_up = state_.is_walking != 0 ? is_slowed_by_crowd(kStandingSpeedPercent)
                                                 : state_.crowding >= kMinStandingCrowding;
  return is_held_up && is_accelerated() && stop.box.contains(agent_.position) &&
         !is_inside(view_, get_destination(false, false)) &&
         is_way_free(world_.get_mesh(), walker_, position) &&
         !view_.crosses_closed_door(walker_.cell, walker_.position, position);
}

uint32_t RouteDecision::choose_stop(const CarrierService& shuttle) const {
  const std::span<const CarrierStop> stops = world_.get_carriers().get_stops(shuttle);
  std::vector<uint32_t> order(stops.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](uint32_t stop) {
    return compute_squared_distance(walker_.position, {stops[stop].position.x, stops[stop].position.y});
  });
  for (const bool is_squeezing : {false, true}) {
    std::vector<std::pair<uint32_t, uint32_t>> routes;
    for (auto stop = order.begin(); stop != order.end() && routes.size() < kComparedStopCount; ++stop) {
      const uint32_t cost =
          compute_cost(view_, make_destination(RouteTarget::Kind::kZone, stops[*stop].zone, is_squeezing));
      if (cost != kInfiniteCost) routes.emplace_back(cost, *stop);
    }
    if (!routes.empty()) return std::ranges::min(routes).second;
  }
  return kNoIndex;
}

}  // namespace throng
