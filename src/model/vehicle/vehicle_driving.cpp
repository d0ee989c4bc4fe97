#include "model/vehicle/vehicle_driving.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "model/vehicle/door_traffic.h"

namespace throng {
namespace {

/// A vehicle that waits for room reconsiders its turn in one step of this many; the next is an admission
/// step.
constexpr Tick kReconsiderPeriodTicks = 10;
/// After this wait for room, a vehicle takes any turn from which it can still reach its destination.
constexpr Tick kDiversionTimeoutTicks = 300;

uint64_t draw_bits(const Traffic& traffic, EntityId id, RandomPurpose purpose) {
  return draw_random_bits(traffic.get_tables().seed, id, purpose, traffic.get_tick());
}

/// Computes the next state of one vehicle.
class VehicleUpdate {
 public:
  VehicleUpdate(const Traffic& traffic, const Vehicle& vehicle)
      : traffic_(traffic),
        network_(traffic.get_network()),
        vehicle_(vehicle),
        link_(network_.links[vehicle.link]),
        leader_(traffic.get_leader(&vehicle + 1, vehicle.link, vehicle.offset_mm)),
        next_(vehicle) {}

  const Vehicle& get_next() const { return next_; }

  /// Whether it stands in the part of a closed exit's queue that is admitted to the junction before it.
  bool is_queued_in_junction() const { return next_.step_mm == 0 && is_bound_for_closed_exit(next_); }

  /// Returns the vehicle's arrival, if it reaches one.
  std::optional<Arrival> update_vehicle(const PedestrianSighting& sighting) {
    if (traffic_.has_closure_change()) revise_route();
    if (!next_.is_admitted() &&
        next_.has_flag(kUsesFallbackFlag) != traffic_.needs_fallback(next_, next_.offset_mm))
      restart_route();
    const int32_t free_step_mm = std::max(traffic_.compute_max_step_mm(next_, leader_), 0);
    int32_t step_mm = std::min({free_step_mm, sighting.max_step_mm, vehicle_.step_mm + kAccelerationMm,
                                compute_birth_yield_step_mm()});
    if (step_mm > kAccelerationMm) {
      step_mm -= static_cast<int32_t>(
          reduce_random_bits(draw_bits(traffic_, vehicle_.id, kDawdlePurpose), kAccelerationMm / 2 + 1));
    }
    next_.step_mm = step_mm;
    // A claim by a vehicle that creeps in a queue would close a crosswalk for as long as the queue lasts.
    const bool is_queued = leader_ != nullptr && free_step_mm < kHeldUpStepMm;
    next_.stall =
        is_queued ? 0 : compute_next_stall(vehicle_, sighting, traffic_.get_tick(), free_step_mm, step_mm);
    next_.deadlock_count = compute_next_deadlock_count(next_, sighting, traffic_.get_tick());
    next_.set_flag(kObstructingFlag, !next_.can_arrive() && must_make_way(sighting));
    if (must_pass_door()) {
      next_.link = traffic_.find_part(vehicle_.link, link_.lane.length_mm + 1);
      next_.set_flag(kImmobileFlag, false);
      restart_route();
      return advance_vehicle();
    }
    if (!next_.is_admitted()) request_admission();
    next_.set_flag(kImmobileFlag, free_step_mm == 0 && !traffic_.has_closure_change() && is_immobile());
    return advance_vehicle();
  }

 private:
  Tick count_waited_ticks(const Vehicle& vehicle) const { return traffic_.get_tick() - vehicle.timer; }

  bool has_room(uint32_t turn) const { return traffic_.has_room(turn, count_waited_ticks(vehicle_)); }

  bool has_valid_turn(const Vehicle& vehicle) const {
    return traffic_.find_arrival(vehicle, vehicle.offset_mm) == nullptr &&
           traffic_.find_choice(vehicle).contains(vehicle.turn);
  }

  /// A trapped vehicle stops before a birth that can arrive, in the first half of each period, since the
  /// birth may lack room in any case.
  int32_t compute_birth_yield_step_mm() const {
    constexpr Tick kPeriodTicks = 600;
    int32_t step_mm = kMaxVehicleStepMm;
    if (vehicle_.can_arrive() || vehicle_.is_admitted() ||
        traffic_.get_tick() % kPeriodTicks >= kPeriodTicks / 2)
      return step_mm;
    for (const Vehicle& birth :
         std::ranges::equal_range(traffic_.get_pending_births(), vehicle_.link, {}, &Vehicle::link)) {
      const int32_t distance_mm = birth.offset_mm - vehicle_.offset_mm;
      const int32_t gap_mm = distance_mm - kVehicleSpacingMm - kAccelerationMm;
      if (birth.can_arrive() && gap_mm >= 0 && distance_mm <= link_.window_mm)
        step_mm = std::min(step_mm, compute_stop_step_mm(gap_mm));
    }
    return step_mm;
  }

  /// Vehicles that were admitted before a door closed may have no room before it, and would block their
  /// junction. The first vehicle of the approach link then passes the door. No birth occurs in that step.
  bool must_pass_door() const {
    return leader_ == nullptr && !vehicle_.is_admitted() && !next_.is_arriving() &&
           is_admission_tick(traffic_.get_tick()) && traffic_.is_overbooked(vehicle_.link);
  }

  void restart_route() {
    choose_route(traffic_, next_, next_.offset_mm);
    next_.stage = VehicleStage::kIdle;
  }

  /// A vehicle before the junction loses its admission with its turn, and so do those behind it.
  void revise_route() {
    next_.set_flag(kNoRouteFlag | Entity::kTrappedFlag, false);
    if (traffic_.is_in_junction(vehicle_) || (vehicle_.is_admitted() && link_.is_short())) return;
    if (!has_valid_turn(vehicle_)) {
      restart_route();
      return;
    }
    if (!vehicle_.is_admitted()) return;
    for (const Vehicle* ahead = leader_; ahead != nullptr && !traffic_.is_in_junction(*ahead);
         ahead = traffic_.get_leader(ahead + 1, vehicle_.link, vehicle_.offset_mm)) {
      if (!has_valid_turn(*ahead)) next_.stage = VehicleStage::kIdle;
    }
  }

  void request_admission() {
    const bool is_first = link_.lane.length_mm - vehicle_.offset_mm <= link_.get_approach_mm() &&
                          !next_.is_arriving() && (leader_ == nullptr || leader_->is_admitted()) &&
                          !find_zone_distance_mm(traffic_, vehicle_);
    const Tick tick = traffic_.get_tick();
    if (!is_first) {
      next_.stage = VehicleStage::kIdle;
    } else if (next_.stage == VehicleStage::kIdle) {
      next_.stage = VehicleStage::kWaiting;
      next_.timer = tick;
      if (!next_.has_flag(kNoRouteFlag)) next_.turn = traffic_.choose_turn(next_);
    } else if (traffic_.has_closure_change()) {
      return;
    } else if (is_admission_tick(tick)) {
      if (!can_be_admitted()) return;
      next_.stage = VehicleStage::kAdmitted;
      next_.timer = compute_rank(vehicle_.timer, tick);
    } else if (tick % kReconsiderPeriodTicks == 1) {
      reconsider_turn();
    }
  }

  /// Of the vehicles that have room on a link, the first to arrive takes it.
  bool can_be_admitted() const {
    if (vehicle_.turn == kNoIndex || traffic_.is_yielding_to_stream(vehicle_)) return false;
    const Turn& turn = network_.turns[vehicle_.turn];
    if (turn.to_link == kNoIndex) return true;
    if (turn.entry_offset_mm > 0 && !are_zones_empty(traffic_, vehicle_)) return false;
    const int32_t slot_count = traffic_.count_free_slots(turn);
    return slot_count >= traffic_.count_needed_slots(vehicle_.turn, count_waited_ticks(vehicle_)) &&
           std::ranges::none_of(traffic_.find_members(turn.junction), [&](const Traffic::Member& member) {
             const Vehicle& rival = *member.vehicle;
             return member.to_link == turn.to_link && !rival.is_admitted() && rival.precedes(vehicle_) &&
                    slot_count >= traffic_.count_needed_slots(rival.turn, count_waited_ticks(rival)) &&
                    !traffic_.is_yielding_to_stream(rival);
           });
  }

  /// For a vehicle without a route, the components are those while all roads are open.
  bool is_within_component(uint32_t turn) const {
    const uint32_t to_link = network_.turns[turn].to_link;
    if (to_link == kNoIndex || !traffic_.is_open(turn)) return false;
    const auto get_component = [&](uint32_t link) {
      return vehicle_.has_flag(kNoRouteFlag) ? network_.links[link].component : traffic_.get_component(link);
    };
    return get_component(to_link) != kNoIndex && get_component(to_link) == get_component(vehicle_.link);
  }

  auto list_turns() const { return std::views::iota(link_.first_turn, link_.first_turn + link_.turn_count); }

  /// Whether the turn keeps the destination reachable or, for a vehicle without a route, keeps it reachable
  /// once the roads have opened. That vehicle stays in its component if it can, where it never becomes
  /// immobile.
  bool is_diversion(uint32_t turn) const {
    if (is_within_component(turn)) return true;
    return vehicle_.has_flag(kNoRouteFlag) && network_.turns[turn].to_link != kNoIndex &&
           traffic_.is_open(turn) &&
           std::ranges::none_of(list_turns(), [&](uint32_t other) { return is_within_component(other); }) &&
           traffic_.is_on_open_route(vehicle_.cohort, turn);
  }

  void reconsider_turn() {
    if (vehicle_.turn != kNoIndex && has_room(vehicle_.turn)) return;
    for (const uint32_t turn : traffic_.find_choice(vehicle_).list_turns()) {
      if (!has_room(turn)) continue;
      next_.turn = turn;
      return;
    }
    const bool may_divert = vehicle_.can_arrive() ? count_waited_ticks(vehicle_) >= kDiversionTimeoutTicks
                                                  : vehicle_.has_flag(kObstructingFlag);
    if (!may_divert) return;
    const uint64_t random_bits = draw_bits(traffic_, vehicle_.id, kTurnPurpose);
    const bool is_turn_blocked = !vehicle_.has_flag(kNoRouteFlag) && traffic_.is_blocked(vehicle_.turn);
    const auto is_candidate = [&](uint32_t turn) {
      return is_diversion(turn) || (is_turn_blocked && traffic_.get_component(vehicle_.link) == kNoIndex &&
                                    traffic_.is_on_route(vehicle_.cohort, turn));
    };
    std::pair<bool, uint64_t> best_score;
    for (const uint32_t turn : list_turns()) {
      if (!is_candidate(turn)) continue;
      // One that makes way also waits for a full link, whose trapped vehicles then make way for it.
      const std::pair score(has_room(turn), mix_bits(random_bits + turn));
      if (score < best_score || (!score.first && vehicle_.can_arrive())) continue;
      best_score = score;
      next_.turn = turn;
    }
  }

  /// Whether the admitted `vehicle` will wait before a closed exit on the link after its turn.
  bool is_bound_for_closed_exit(Vehicle vehicle) const {
    if (!vehicle.is_admitted() || vehicle.turn == kNoIndex ||
        network_.turns[vehicle.turn].to_link == kNoIndex)
      return false;
    vehicle.link = network_.turns[vehicle.turn].to_link;
    if (network_.links[vehicle.link].component != kNoIndex) return false;
    vehicle.offset_mm = network_.turns[vehicle.turn].entry_offset_mm;
    vehicle.stage = VehicleStage::kIdle;
    choose_route(traffic_, vehicle, vehicle.offset_mm);
    return traffic_.find_closed_arrival(vehicle, vehicle.offset_mm) != nullptr;
  }

  /// For a vehicle without a route. It gives up its exit for good only for a vehicle that gains by that.
  bool must_make_way(const PedestrianSighting& sighting) const {
    Vehicle waiting = next_;
    waiting.set_flag(kObstructingFlag, false);
    // In the step of a closure, the flags of the others are out of date.
    const bool are_flags_current = !traffic_.has_closure_change();
    if (link_.component != kNoIndex || traffic_.find_closed_arrival(waiting, waiting.offset_mm) == nullptr)
      return sighting.is_lane_occupied || (are_flags_current && is_obstructing());
    return are_flags_current && (is_obstructing() || is_blocking_junction());
  }

  bool needs_way(const Vehicle& other) const {
    return other.has_flag(kObstructingFlag) || (other.can_arrive() && !is_bound_for_closed_exit(other));
  }

  /// Whether the queue behind the vehicle stands in the junction before its link, which others need.
  bool is_blocking_junction() const {
    if (vehicle_.offset_mm >= kVehicleSpacingMm || vehicle_.step_mm > 0) return false;
    const auto members = traffic_.find_members(link_.start_junction);
    const auto is_queued = [&](const Traffic::Member& member) {
      return member.to_link == vehicle_.link && member.vehicle->is_admitted();
    };
    const auto is_delayed = [&](const Traffic::Member& member) {
      return member.vehicle->step_mm == 0 && needs_way(*member.vehicle);
    };
    return std::ranges::any_of(members, is_queued) && std::ranges::any_of(members, is_delayed);
  }

  bool is_obstructing() const {
    if (traffic_.is_in_junction(vehicle_)) return false;
    for (const Vehicle& birth :
         std::ranges::equal_range(traffic_.get_pending_births(), vehicle_.link, {}, &Vehicle::link)) {
      if (std::abs(birth.offset_mm - vehicle_.offset_mm) <= link_.window_mm && needs_way(birth)) return true;
    }
    if (is_in_way_of_member(traffic_, vehicle_, [&](const Vehicle& other) { return needs_way(other); }))
      return true;
    const Vehicle* follower = traffic_.get_follower(&vehicle_, vehicle_.link, vehicle_.offset_mm);
    if (follower != nullptr) return needs_way(*follower);
    if (vehicle_.offset_mm > link_.window_mm) return false;
    return std::ranges::any_of(traffic_.get_pending_births(),
                               [&](const Vehicle& birth) {
                                 return birth.turn != kNoIndex &&
                                        network_.turns[birth.turn].to_link == vehicle_.link &&
                                        needs_way(birth);
                               }) ||
           std::ranges::any_of(traffic_.find_members(link_.start_junction),
                               [&](const Traffic::Member& member) {
                                 return member.to_link == vehicle_.link && needs_way(*member.vehicle);
                               });
  }

  /// The vehicle stands. The flag starts at a vehicle that has no turn to take, and spreads backwards. It
  /// must last until the closures change, since a run may end on it.
  bool is_immobile() const {
    if (next_.is_admitted()) return false;
    const auto is_blocking = [&](const Vehicle* leader) {
      return leader != nullptr && leader->has_flag(kImmobileFlag) &&
             leader->offset_mm - vehicle_.offset_mm <= kVehicleSpacingMm;
    };
    if (leader_ != nullptr) return is_blocking(leader_);
    if (is_blocking(find_part_leader(traffic_, vehicle_.link, vehicle_.offset_mm))) return true;
    if (vehicle_.stage != VehicleStage::kWaiting || vehicle_.offset_mm < link_.lane.length_mm) return false;
    if (vehicle_.turn != kNoIndex && !traffic_.is_blocked(vehicle_.turn)) return false;
    return std::ranges::none_of(list_turns(), [&](uint32_t turn) {
      return !traffic_.is_blocked(turn) &&
             (is_diversion(turn) || traffic_.is_on_route(vehicle_.cohort, turn));
    });
  }

  std::optional<Arrival> advance_vehicle() {
    int32_t from_offset_mm = std::exchange(next_.offset_mm, next_.offset_mm + next_.step_mm);
    if (next_.is_admitted()) {
      const Turn& turn = network_.turns[next_.turn];
      const int32_t exit_offset_mm = next_.offset_mm - link_.lane.length_mm - turn.lane.length_mm;
      if (exit_offset_mm < 0) return std::nullopt;
      if (turn.to_link == kNoIndex) return Arrival{next_.link, next_.turn, 0, turn.exit};
      next_.link = turn.to_link;
      next_.offset_mm = turn.entry_offset_mm + exit_offset_mm;
      next_.stage = VehicleStage::kIdle;
      from_offset_mm = turn.entry_offset_mm;
      choose_route(traffic_, next_, from_offset_mm);
      if (const Arrival* arrival = traffic_.find_closed_arrival(next_, from_offset_mm))
        next_.offset_mm = std::min(next_.offset_mm, arrival->offset_mm);
    }
    if (!next_.is_arriving()) return std::nullopt;
    const Arrival* arrival = traffic_.find_arrival(next_, from_offset_mm);
    THRONG_CHECK(arrival != nullptr);
    return next_.offset_mm < arrival->offset_mm ? std::nullopt : std::optional(*arrival);
  }

  const Traffic& traffic_;
  const RoadNetwork& network_;
  const Vehicle& vehicle_;
  const Link& link_;
  const Vehicle* leader_;
  Vehicle next_;
};

}  // namespace

void choose_route(const Traffic& traffic, Vehicle& vehicle, int32_t from_offset_mm) {
  vehicle.turn = kNoIndex;
  vehicle.set_flag(kNoRouteFlag, false);
  vehicle.set_flag(kUsesFallbackFlag, traffic.needs_fallback(vehicle, from_offset_mm));
  if (traffic.find_arrival(vehicle, from_offset_mm) != nullptr) return;
  const RouteChoice choice = traffic.find_choice(vehicle);
  if (choice.turn_mask == 0) {
    vehicle.set_flag(kNoRouteFlag, true);
  } else {
    vehicle.turn = choice.get_first_fastest();
  }
}

void encode_vehicle(const Traffic& traffic, const Vehicle& vehicle, Entity& entity) {
  const RoadNetwork& network = traffic.get_network();
  const Lane& link_lane = network.links[vehicle.link].lane;
  const bool is_in_junction = traffic.is_in_junction(vehicle);
  const LanePath path = network.get_path(is_in_junction ? network.turns[vehicle.turn].lane : link_lane);
  const int32_t offset_mm = vehicle.offset_mm - (is_in_junction ? link_lane.length_mm : 0);
  entity.id = vehicle.id;
  entity.position = path[find_segment(path, offset_mm)].compute_point(offset_mm);
  entity.location = vehicle.turn == kNoIndex ? vehicle.link : network.links.size() + vehicle.turn;
  entity.progress = vehicle.offset_mm;
  entity.timer = vehicle.timer;
  entity.speed = vehicle.step_mm * kTicksPerSecond;
  entity.cohort = vehicle.cohort;
  entity.stall = vehicle.stall;
  entity.heading = vehicle.deadlock_count;
  entity.stage = static_cast<uint8_t>(vehicle.stage);
  const bool is_trapped =
      vehicle.has_flag(kNoRouteFlag | kImmobileFlag) || traffic.are_all_routes_blocked(vehicle);
  entity.flags = (vehicle.flags & ~Entity::kTrappedFlag) | (is_trapped ? Entity::kTrappedFlag : 0);
}

std::optional<Arrival> step_vehicle(const Traffic& traffic, const Vehicle& vehicle,
                                    const PedestrianSighting& sighting, Entity& entity) {
  VehicleUpdate update(traffic, vehicle);
  if (const std::optional<Arrival> arrival = update.update_vehicle(sighting)) return arrival;
  const Point3 previous = entity.position;
  encode_vehicle(traffic, update.get_next(), entity);
  if (update.is_queued_in_junction()) entity.flags |= Entity::kTrappedFlag;
  entity.vx = static_cast<int16_t>(entity.position.x - previous.x);
  entity.vy = static_cast<int16_t>(entity.position.y - previous.y);
  return std::nullopt;
}

}  // namespace throng
