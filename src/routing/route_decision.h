#pragma once

#include <cstdint>
#include <utility>

#include "routing/route_state.h"
#include "routing/steering.h"

namespace throng {

/// The decisions of one pedestrian in one step.
class RouteDecision {
 public:
  RouteDecision(RouteView& view, uint64_t seed, Tick tick, Entity& agent);

  /// Writes the router's fields of the pedestrian.
  void revise_route();

  /// Whether the closures of this step, against those of `previous`, change a route that the pedestrian uses.
  bool is_route_changed(RouteView& previous);

  void drop_detour() { state_.set_option(kNoIndex); }

  /// Router::compute_remaining_distance, or kInfiniteCost.
  uint32_t compute_remaining_cost() { return select_destination(view_).second; }

 private:
  /// A crowd can push a body through a gap that no route uses; `is_squeezing` allows the way back.
  RouteTarget make_destination(RouteTarget::Kind kind, uint32_t index, bool is_squeezing) const;

  RouteTarget get_destination(bool is_fallback, bool is_squeezing) const;

  /// The first destination of the present stage that has a route in `view`, with its cost.
  std::pair<RouteTarget, uint32_t> select_destination(RouteView& view) const;

  bool is_inside(const RouteView& view, const RouteTarget& destination) const;
  uint32_t compute_cost(RouteView& view, const RouteTarget& destination) const;

  /// Returns false when the pedestrian is done with `via`.
  bool pursue_zone(const Via& via);

  /// Returns false when there is no route.
  bool pursue_exits(const RouteTarget& destination);

  bool walk_to(const RouteTarget& destination);

  /// The bottleneck that it goes to instead of its cheapest route, or kNoIndex. Not for use in a zone.
  uint32_t get_detour() const;

  bool is_slowed_by_crowd(int32_t speed_percent) const;
  bool is_queueing(int32_t speed_percent) const;
  bool is_considering_detour() const;

  /// Counts the time in queues, and tries a random variant of the routes when record_crowding asks for it.
  void review_delay();

  void wait_in_zone(uint32_t zone);
  void stop_walking();
  void apply_steering(const Steering& steering);

  RouteView& view_;
  const World& world_;
  const Cohort& cohort_;
  uint64_t seed_;
  Tick tick_;
  Entity& agent_;
  RouteState state_;
  /// Constant for the pedestrian: its lane in the low 16 bits, then its tolerance of detours.
  uint64_t traits_;
  Walker walker_;
};

/// The first open exit of `exit_set` that contains `cell`, or kNoIndex.
uint32_t find_open_exit(const World& world, const ClosureState& state, uint32_t cell, uint32_t exit_set);

}  // namespace throng
