#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "model/vehicle/vehicle.h"
#include "model/vehicle/vehicle_tables.h"

namespace throng {

/// The vehicles and spawn points of one tick, indexed by link and by junction. Its queries return only what
/// is within the wide range of the vehicles that may ask them (RoadHeader), so surplus entities have no
/// effect.
class Traffic {
 public:
  /// A vehicle that waits for a junction or is admitted to it.
  struct Member {
    uint32_t junction = 0;
    uint32_t to_link = 0;
    /// Along its turn; negative before the junction.
    int32_t turn_offset_mm = 0;
    const Vehicle* vehicle = nullptr;
  };

  /// Starts a new index; add_entity and sort_entities complete it.
  void reset_index(const VehicleRules::Tables& tables, const VehicleRoutes& routes, Tick tick);
  /// `entity` is a vehicle or a vehicle spawn point.
  void add_entity(const Entity& entity, uint32_t owned_index);
  void sort_entities();

  const VehicleRules::Tables& get_tables() const { return *tables_; }
  /// Its links list the turns of the current closure state.
  const RoadNetwork& get_network() const { return *network_; }
  Tick get_tick() const { return tick_; }

  /// Sorted by link and offset.
  std::span<const Vehicle> get_vehicles() const { return vehicles_; }

  /// For each spawn point that is not idle, the vehicle that it would create, at the speed limit, with the
  /// spawn point's ID, stage, stall count and flags. Sorted by link.
  std::span<const Vehicle> get_pending_births() const { return pending_births_; }

  /// A vehicle at the start of `turn`, which leaves an origin.
  Vehicle make_birth(uint32_t turn) const;

  /// Whether the set of closed roads and exits differs from that of the previous step.
  bool has_closure_change() const { return has_closure_change_; }

  /// See find_link_part.
  uint32_t find_part(uint32_t link, int32_t offset_mm) const {
    return find_link_part(get_network(), link, offset_mm, closures_);
  }

  bool is_open(uint32_t turn) const { return is_turn_open(get_network(), turn, closures_); }

  /// The turns that `vehicle` may take from its link.
  RouteChoice find_choice(const Vehicle& vehicle) const;

  const RouteCosts& find_costs(const Vehicle& vehicle) const {
    return routes_->select_costs(closure_state_, find_destination(vehicle, vehicle.offset_mm), vehicle.link);
  }

  /// Whether `turn` leads to the destination of `cohort` or to its fallback, whichever links are blocked.
  bool is_on_route(uint16_t cohort, uint32_t turn) const;

  /// Whether the table shows that trapped vehicles fill `link` or its component.
  bool is_link_full(uint32_t link) const { return has_current_blockage_ && routes_->is_link_full(link); }

  /// Whether the link after `turn` has no room until the closures change: immobile vehicles fill it, or the
  /// turn enters a component that trapped vehicles fill.
  bool is_blocked(uint32_t turn) const;

  /// The value of kUsesFallbackFlag for `vehicle`, which is not admitted.
  bool needs_fallback(const Vehicle& vehicle, int32_t from_offset_mm) const;

  /// Whether trapped vehicles block all routes of `vehicle`, those to its fallback included.
  bool are_all_routes_blocked(const Vehicle& vehicle) const;

  /// Whether `turn` leads to the destination of `cohort` while everything is open.
  bool is_on_open_route(uint16_t cohort, uint32_t turn) const {
    return routes_->ensure_costs(0, tables_->get_flow(cohort).destination).has_route(turn);
  }

  /// For a vehicle without a route, on a link to which it could not return: the first closed exit at or after
  /// `from_offset_mm`, before which it waits unless it makes way. Otherwise null.
  const Arrival* find_closed_arrival(const Vehicle& vehicle, int32_t from_offset_mm) const;

  /// Where `vehicle` reaches its destination on its link, at or after `from_offset_mm`, or null.
  const Arrival* find_arrival(const Vehicle& vehicle, int32_t from_offset_mm) const {
    return find_link_arrival(get_network(), find_destination(vehicle, from_offset_mm), vehicle.link,
                             from_offset_mm, closures_);
  }

  /// The strongly connected component of `link` over the open turns.
  uint32_t get_component(uint32_t link) const {
    return components_ ? (*components_)[link] : get_network().links[link].component;
  }

  /// The link of `vehicle` or, once it is admitted, Turn::to_link.
  uint32_t get_slot_link(const Vehicle& vehicle) const {
    return vehicle.is_admitted() ? get_network().turns[vehicle.turn].to_link : vehicle.link;
  }

  bool is_in_junction(const Vehicle& vehicle) const {
    const Link& link = get_network().links[vehicle.link];
    return vehicle.offset_mm > link.lane.length_mm || link.is_origin();
  }

  /// The position in get_vehicles() of the first vehicle that is not before the offset on `link`.
  const Vehicle* find_position(uint32_t link, int32_t offset_mm) const;

  /// The vehicle at `position` if it limits a vehicle at the offset on `link`; otherwise null.
  const Vehicle* get_leader(const Vehicle* position, uint32_t link, int32_t offset_mm) const;

  /// The vehicle before `position` if it is on `link`, within the window of the offset; otherwise null.
  const Vehicle* get_follower(const Vehicle* position, uint32_t link, int32_t offset_mm) const;

  /// The leader of a vehicle at the offset on `link`, or null.
  const Vehicle* find_leader(uint32_t link, int32_t offset_mm) const {
    return get_leader(find_position(link, offset_mm), link, offset_mm);
  }

  /// The leader of a vehicle at the end of `turn`, which leads to a link, or null.
  const Vehicle* find_last_vehicle(const Turn& turn) const {
    return find_leader(turn.to_link, turn.entry_offset_mm);
  }

  /// Empty for kNoIndex.
  std::span<const Member> find_members(uint32_t junction) const;

  /// How many more vehicles can leave the junction of `turn` for its link, whatever the vehicles beyond it
  /// do.
  int32_t count_free_slots(const Turn& turn) const;

  /// Whether `link` is an approach link without room for all vehicles that are admitted to it, even once its
  /// leaders on other parts have left.
  bool is_overbooked(uint32_t link) const;

  /// The slots that a vehicle needs after `turn`. It leaves one free when it enters a cycle of routes, so
  /// that the cycle keeps moving, or a component, so that some vehicle in each component can always move.
  int32_t count_needed_slots(uint32_t turn, Tick waited_ticks) const;

  bool has_room(uint32_t turn, Tick waited_ticks) const {
    const Turn& record = get_network().turns[turn];
    return record.to_link == kNoIndex || count_free_slots(record) >= count_needed_slots(turn, waited_ticks);
  }

  /// The longest step that speed limits, stop lines and other vehicles allow; negative if `vehicle` is itself
  /// in the way of one. `leader` is from get_leader.
  int32_t compute_max_step_mm(const Vehicle& vehicle, const Vehicle* leader) const;

  /// Whether the waiting `vehicle` lets a stream that crosses its turn go on. Streams that alternated vehicle
  /// by vehicle would each start from rest, and would use only one of their lanes at a time.
  /// A trapped one also yields to the others, which could not enter a dense ring of those that make way.
  bool is_yielding_to_stream(const Vehicle& vehicle) const;

  /// The turn that `vehicle`, which has a route, takes when it arrives at the junction.
  uint32_t choose_turn(const Vehicle& vehicle) const;

 private:
  /// count_free_slots for vehicles that join `link` at `entry_offset_mm`, and stay before `max_offset_mm`.
  int32_t count_slots(uint32_t junction, uint32_t link, int32_t entry_offset_mm, int32_t max_offset_mm) const;
  /// Of the turns of `choice`, the one into the lane that `vehicle` prefers.
  uint32_t choose_lane(const Vehicle& vehicle, const RouteChoice& choice) const;
  /// Whether `turn` leads from a wrong lane into a stream that has no gap for `vehicle`.
  bool is_cutting_into_stream(const Vehicle& vehicle, uint32_t turn) const;
  /// The destination of `vehicle`, or its fallback if no route leads there from `from_offset_mm` of its link.
  uint32_t find_destination(const Vehicle& vehicle, int32_t from_offset_mm) const;
  /// Requires `has_current_blockage_`.
  bool has_unblocked_route(uint32_t destination, uint32_t link, int32_t offset_mm) const;
  /// Whether an admitted vehicle has yet to cross `turn` near its start.
  bool has_crossing_vehicle(uint32_t turn) const;
  /// Whether a vehicle or a birth that is not trapped waits for room on the link after `turn`, or behind a
  /// trapped vehicle that waits to enter its component there.
  bool has_untrapped_rival(uint32_t turn) const;
  /// How long vehicles from other links would delay `vehicle` on `turn`.
  int32_t estimate_yield_ticks(const Vehicle& vehicle, uint32_t turn) const;
  /// The entities of a tick evict the road network from the caches. This overlaps the misses.
  void prefetch_lanes() const;
  int32_t compute_junction_step_mm(const Vehicle& vehicle, int32_t turn_offset_mm) const;

  const VehicleRules::Tables* tables_ = nullptr;
  const RoadNetwork* network_ = nullptr;
  const VehicleRoutes* routes_ = nullptr;
  Tick tick_ = 0;
  uint32_t closure_state_ = 0;
  bool has_closure_change_ = false;
  /// Whether the table has blocked links, and no closure has begun or ended since its sample.
  bool has_current_blockage_ = false;
  RoadClosures closures_;
  std::shared_ptr<const std::vector<uint32_t>> components_;
  std::vector<Vehicle> vehicles_;
  std::vector<Vehicle> pending_births_;
  /// Sorted by junction.
  std::vector<Member> members_;
};

}  // namespace throng
