#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "base/thread_pool.h"
#include "model/vehicle/door_closures.h"
#include "model/vehicle/road_detours.h"
#include "routing/lazy_pointer.h"
#include "world/closures.h"
#include "world/road_routes.h"

namespace throng {

/// The closures of roads and exits in one run. Thread-safe.
class VehicleRouter {
 public:
  /// The arrays of `network` must outlive the router.
  VehicleRouter(const RoadNetwork& network, const ClosableLayout& closables, const RunDefinition& definition);

  /// See RoadDetours::get_network and DoorClosures.
  const RoadNetwork& get_network(uint32_t state) const { return door_closures_->get_network(state); }
  /// Whether the compiled routes refer to other links or turns than those of `state`.
  bool has_changed_network(uint32_t state) const {
    return detours_->has_detours(state) || door_closures_->has_closed_door(state);
  }
  const RoadDetours& get_detours() const { return *detours_; }
  size_t get_state_count() const { return states_.size(); }

  /// Identifies what is closed to vehicles in the step from `tick`; zero is nothing.
  uint32_t find_state(Tick tick) const {
    return phase_states_[schedule_.get_phases()[schedule_.find_phase(tick)].state_index];
  }

  /// Whether the steps from `first_tick` to `last_tick` have one state.
  bool is_state_constant(Tick first_tick, Tick last_tick) const;

  RoadClosures get_closures(uint32_t state) const { return {states_[state].roads, states_[state].exits}; }

  /// The result of find_link_components; null when no road is closed, and the components are in the links.
  std::shared_ptr<const std::vector<uint32_t>> find_components(uint32_t state) const;

  /// These two decide which routes a process solves ahead of its steps, and never affect a result.
  void record_use(uint32_t destination, Tick tick) const;
  /// `table_count` is the number of tables that have had the same routes.
  std::vector<uint32_t> list_presolved_destinations(Tick tick, uint32_t table_count) const;

 private:
  struct ClosedObjects {
    std::vector<uint32_t> roads;
    std::vector<uint32_t> exits;

    auto operator<=>(const ClosedObjects&) const = default;
  };

  ClosureSchedule schedule_;
  /// By state of `schedule_`.
  std::vector<uint32_t> phase_states_;
  std::vector<ClosedObjects> states_;
  std::unique_ptr<const RoadDetours> detours_;
  std::unique_ptr<const DoorClosures> door_closures_;
  /// By destination: the tick up to which it counts as used.
  mutable std::vector<std::atomic<Tick>> use_end_ticks_;

  mutable std::mutex mutex_;
  mutable std::map<uint32_t, std::shared_ptr<const std::vector<uint32_t>>> components_;
};

/// The vehicles' part of a congestion table. It reads the compiled routes of a destination while no queue or
/// closure is on them, and otherwise searches once for each closure state. Thread-safe.
class VehicleRoutes {
 public:
  /// The routes of the table that is in force from `first_tick`, with those of the destinations in use
  /// solved. It is `recent_routes` if they are the same. `router` must outlive them.
  static std::shared_ptr<const VehicleRoutes> load_routes(const VehicleRouter& router, Tick first_tick,
                                                          ByteSpan bytes,
                                                          std::shared_ptr<const VehicleRoutes> recent_routes,
                                                          ThreadPool& pool);

  VehicleRoutes(const VehicleRouter& router, uint32_t first_state, ByteSpan bytes);

  /// RouteCosts::choose_turns of select_costs.
  RouteChoice find_choice(uint32_t state, uint32_t destination, uint32_t link, uint64_t driver_bits) const;

  /// These routes pass blocked links.
  const RouteCosts& ensure_costs(uint32_t state, uint32_t destination) const;

  bool has_blocked_links() const { return !blocked_links_.empty(); }
  bool is_link_full(uint32_t link) const {
    return RoadClosures{.blocked_links = &blocked_links_}.is_blocked(link, 0);
  }
  /// The routes that leave no blocked link.
  const RouteCosts& ensure_unblocked_costs(uint32_t state, uint32_t destination) const;

  /// The unblocked costs if they have a route from the end of `link`; otherwise those of ensure_costs.
  const RouteCosts& select_costs(uint32_t state, uint32_t destination, uint32_t link) const;

 private:
  struct DestinationRoutes {
    bool are_compiled_routes_valid = false;
    LazyPointer<RouteCosts> costs;
    LazyPointer<RouteCosts> unblocked_costs;
  };

  const DestinationRoutes& ensure_routes(uint32_t state, uint32_t destination) const;
  bool are_compiled_routes_valid(uint32_t state, uint32_t destination) const;

  const VehicleRouter& router_;
  uint32_t first_state_;
  Bytes bytes_;
  /// The calls of load_routes that have returned these routes.
  mutable std::atomic<uint32_t> table_count_ = 0;
  std::vector<uint32_t> turn_delays_ms_;
  BlockedLinks blocked_links_;
  /// By closure state and destination.
  std::vector<LazyPointer<LazyPointer<DestinationRoutes>[]>> routes_;
};

}  // namespace throng
