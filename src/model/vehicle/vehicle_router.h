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
  /// `world` must outlive the router. It serves the road network that `change` leads to, or network 0.
  VehicleRouter(const World& world, const RunDefinition& definition,
                const ContraflowChange& change = {kNoTick, 0});

  /// A copy in which `closures` also close their closables, for good.
  std::shared_ptr<const VehicleRouter> add_closures(std::span<const Event> closures) const;

  const RoadNetwork& get_network() const { return network_; }
  /// Has the origins of the vehicle or spawn point `entity`.
  const VehicleFlow& find_start_flow(const auto& entity) const {
    return network_.flows[population_->find_start_flow(entity.id, entity.cohort)];
  }
  uint64_t get_seed() const { return seed_; }

  /// Whether the step from `tick` is the first on this network.
  bool is_network_new(Tick tick) const { return tick > 0 && tick - 1 == change_tick_; }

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
  /// The delay rules refer to `network`, and may outlive the copy that has built them.
  struct SharedRoads {
    explicit SharedRoads(const RoadNetwork& selected_network) : network(selected_network) {}

    RoadNetwork network;
    LazyPointer<RouteSearchGraph> graph;
    LazyPointer<RoadDelayRules> delay_rules;
  };

  /// Computes the states from `schedule_`.
  void list_states();

  /// Its copies share them.
  std::shared_ptr<const SharedRoads> roads_;
  const RoadNetwork& network_;
  const Population* population_;
  uint64_t seed_;
  Tick change_tick_;
  std::vector<Event> events_;
  ClosureSchedule schedule_;
  /// By state of `schedule_`.
  std::vector<uint32_t> phase_states_;
  std::vector<ClosureState> states_;
};

/// The vehicles' part of a congestion table. Thread-safe.
class VehicleRoutes {
 public:
  /// The routes of the table that is in force from `first_tick`, solved on `pool` for the closure states of
  /// its steps. They share the solutions of `recent_routes`, which may be null, if the queues are equal.
  /// The events `full_exits` add to those of `router`, which must outlive them. Throws CorruptDataError.
  VehicleRoutes(const VehicleRouter& router, Tick first_tick, ByteSpan bytes,
                std::span<const Event> full_exits, const VehicleRoutes* recent_routes, ThreadPool& pool);

  const VehicleRouter& get_router() const { return router_; }
  const RoadDelays& get_delays() const { return solutions_->delays; }
  const RouteSolutions& ensure_solutions(uint32_t state) const;
  bool is_on_blocked_cycle(uint32_t lane) const { return std::ranges::binary_search(blocked_lanes_, lane); }

 private:
  /// Reuses that of `recent_routes` if it is the same.
  std::shared_ptr<const VehicleRouter> make_table_router(const VehicleRoutes* recent_routes) const;

  struct Solutions {
    uint32_t first_state = 0;
    Bytes queue_bytes;
    RoadDelays delays;
    std::vector<LazyPointer<RouteSolutions>> states;
  };

  const VehicleRouter& run_router_;
  std::vector<Event> full_exits_;
  /// Null without full exits.
  std::shared_ptr<const VehicleRouter> table_router_;
  const VehicleRouter& router_;
  std::vector<uint32_t> blocked_lanes_;
  std::shared_ptr<const Solutions> solutions_;
};

}  // namespace throng
