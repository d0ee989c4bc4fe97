#pragma once

#include <cstdint>
#include <utility>

#include "routing/passage_choice.h"
#include "routing/route_state.h"

namespace throng {

/// The decisions of one pedestrian in one step.
class RouteDecision {
 public:
  RouteDecision(RouteView& view, uint64_t seed, Tick tick, Entity& agent);

  /// Writes the router's fields of the pedestrian.
  void revise_route();

  /// If is_waiting_in_zone, sets Entity::kTrappedFlag to whether no open exit is reachable.
  void update_trapped_flag_in_zone();

  /// Returns a pedestrian that has not moved yet to the first zone that it skipped and that the closures of
  /// this step, against those of `previous`, make reachable. Returns whether there is one.
  bool restore_skipped_zone(RouteView& previous);

  /// Whether the closures of this step, against those of `previous`, change a route that the pedestrian uses.
  bool is_route_changed(RouteView& previous);

  /// The next revision chooses a passage anew.
  void drop_passage() {
    state_.set_option(kNoIndex);
    state_.is_diverted = 0;
  }

  /// Reconsiders the passage of a pedestrian that walks outside a zone. Returns whether it needs a revision.
  /// `counter` selects its random numbers.
  bool review_passage(uint32_t counter);

  /// Adds the pedestrian, which walks to a passage, to the sums of a queue table, `weight` times.
  void sample_queue(uint32_t weight, KeyedSums& sums) const;

  /// The destination of its last revision, through the usual gaps.
  RouteTarget get_present_destination() const { return get_destination(state_.is_fallback != 0, false); }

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
  /// Nothing when there is no route.
  std::optional<Steering> steer_towards(const RouteTarget& target);

  /// Its next passage, or kNoIndex. Not for use in a zone.
  uint32_t get_passage() const { return find_passage(view_.get_graph(), state_, walker_.position); }
  /// Chooses a passage if it has none or has crossed it. Returns false when there is no route.
  bool update_passage(const RouteTarget& destination);
  PassageChooser make_chooser(const RouteTarget& destination, const FreeRoute& free_route) const;
  void set_passage(PassageChooser::Choice choice, const FreeRoute& free_route);

  bool is_slowed_by_crowd(int32_t speed_percent) const;

  void wait_in_zone(uint32_t zone);
  /// A trapped pedestrian stands, once its escalator has carried it to the end.
  /// In the zone that it has just reached, it first walks to a position, so that it does not block the
  /// border. `zone_candidate` is that of the last revision, or kNoIndex.
  void wait_for_route(uint32_t zone_candidate);
  /// Whether it has had to queue on its way to a zone, and can reach no open exit. It walks on but counts as
  /// trapped, since trapped pedestrians may fill that zone for good.
  bool is_queued_without_exit() const;
  bool can_reach_exit() const;
  void set_trapped_flag(bool is_trapped);
  /// Whether its pre-movement ended long enough ago for it to have its speed.
  bool is_accelerated() const;
  void stop_walking();
  void apply_steering(const Steering& steering);

  RouteView& view_;
  const World& world_;
  const Cohort& cohort_;
  uint64_t seed_;
  Tick tick_;
  Entity& agent_;
  RouteState state_;
  /// Constant for the pedestrian: its lane in the low 16 bits, then whether it knows distant queues.
  uint64_t traits_;
  Walker walker_;
};

}  // namespace throng
