#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/thread_pool.h"
#include "model/vehicle/routes/road_delays.h"
#include "routing/lazy_pointer.h"
#include "world/closures.h"
#include "world/world.h"

namespace throng {

/// What the routes of vehicles depend on in one run, other than queues. Thread-safe.
class VehicleRouter {
 public:
  /// `world` must outlive the router.
  VehicleRouter(const World& world, const RunDefinition& definition);

  const RoadNetwork& get_network() const { return network_; }
  const VehicleFlow& get_flow(uint16_t cohort) const { return network_.flows[cohort - first_cohort_]; }
  uint64_t get_seed() const { return seed_; }

  size_t get_state_count() const { return states_.size(); }
  /// Identifies what is closed to vehicles in the step from `tick`; zero is nothing.
  uint32_t find_state(Tick tick) const {
    return phase_states_[schedule_.get_phases()[schedule_.find_phase(tick)].state_index];
  }
  /// Only the closables that concern vehicles.
  const ClosureState& get_closures(uint32_t state) const { return states_[state]; }

  /// Only a process that loads a table or steps a vehicle needs these two.
  const RouteSearchGraph& ensure_graph() const;
  const RoadDelayRules& ensure_delay_rules() const;

 private:
  RoadNetwork network_;
  uint32_t first_cohort_;
  uint64_t seed_;
  ClosureSchedule schedule_;
  /// By state of `schedule_`.
  std::vector<uint32_t> phase_states_;
  std::vector<ClosureState> states_;
  LazyPointer<RouteSearchGraph> graph_;
  LazyPointer<RoadDelayRules> delay_rules_;
};

/// The vehicles' part of a congestion table. Thread-safe.
class VehicleRoutes {
 public:
  /// The routes of the table that is in force from `first_tick`, solved on `pool` for the closure states of
  /// its steps. They share the solutions of `recent_routes`, which may be null, if the queues are equal.
  /// `router` must outlive them. Throws CorruptDataError.
  VehicleRoutes(const VehicleRouter& router, Tick first_tick, ByteSpan bytes,
                const VehicleRoutes* recent_routes, ThreadPool& pool);

  const VehicleRouter& get_router() const { return router_; }
  const RoadDelays& get_delays() const { return solutions_->delays; }
  const RouteSolutions& ensure_solutions(uint32_t state) const;
  bool is_on_blocked_cycle(uint32_t lane) const { return std::ranges::binary_search(blocked_lanes_, lane); }

 private:
  struct Solutions {
    uint32_t first_state = 0;
    Bytes queue_bytes;
    RoadDelays delays;
    std::vector<LazyPointer<RouteSolutions>> states;
  };

  const VehicleRouter& router_;
  std::vector<uint32_t> blocked_lanes_;
  std::shared_ptr<const Solutions> solutions_;
};

}  // namespace throng
