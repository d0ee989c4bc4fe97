#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "base/thread_pool.h"
#include "routing/lazy_pointer.h"
#include "world/closures.h"
#include "world/road_routes.h"
#include "world/world.h"

namespace throng {

/// The free routes of one closure state, each solved on first use. Thread-safe.
class FreeRouteCache {
 public:
  /// The arguments must outlive the cache.
  FreeRouteCache(const RoadNetwork& network, const ClosureState& closures)
      : network_(network), closures_(closures), routes_(network.destinations.size()) {}

  const FreeRoutes& ensure_routes(uint32_t destination) const {
    return *routes_[destination].ensure_value(
        [&] { return std::make_unique<FreeRoutes>(network_, closures_, destination); });
  }

 private:
  const RoadNetwork& network_;
  const ClosureState& closures_;
  std::vector<LazyPointer<FreeRoutes>> routes_;
};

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
  /// Whether the steps from `first_tick` to `last_tick` have one state.
  bool is_state_constant(Tick first_tick, Tick last_tick) const;
  /// Only the closables that concern vehicles.
  const ClosureState& get_closures(uint32_t state) const { return states_[state]; }

  /// The cache lives for as long as a caller holds it.
  std::shared_ptr<const FreeRouteCache> share_free_routes(uint32_t state) const;

  /// These two decide which routes a process solves ahead of its steps, and never affect a result.
  void record_use(uint32_t destination, Tick tick) const;
  /// `table_count` is the number of tables that have had the same routes.
  std::vector<uint32_t> list_presolved_destinations(Tick tick, uint32_t table_count) const;

 private:
  RoadNetwork network_;
  uint32_t first_cohort_;
  uint64_t seed_;
  ClosureSchedule schedule_;
  /// By state of `schedule_`.
  std::vector<uint32_t> phase_states_;
  std::vector<ClosureState> states_;
  /// By destination: the tick up to which it counts as used.
  mutable std::vector<std::atomic<Tick>> use_end_ticks_;

  mutable std::mutex mutex_;
  /// By state.
  mutable std::vector<std::weak_ptr<const FreeRouteCache>> free_routes_;
};

/// The routes to one destination under one closure state and one set of queues.
struct DestinationRoutes {
  const FreeRoutes* free_routes = nullptr;
  /// By route node; empty without queues.
  std::vector<RouteTimes> delayed_routes;

  RouteTimes get_times(uint32_t node) const {
    if (!delayed_routes.empty()) return delayed_routes[node];
    const uint32_t time_ms = free_routes->get_time_ms(node);
    return {time_ms, 0, time_ms};
  }
};

/// The vehicles' part of a congestion table. It solves a destination once for each closure state, on first
/// use. Thread-safe.
class VehicleRoutes {
 public:
  /// The routes of the table that is in force from `first_tick`, with those of the destinations in use
  /// solved. They share the solutions of `recent_routes`, which may be null, if the queues are equal.
  /// `router` must outlive them. Throws CorruptDataError.
  static std::shared_ptr<const VehicleRoutes> load_routes(
      const VehicleRouter& router, Tick first_tick, ByteSpan bytes,
      const std::shared_ptr<const VehicleRoutes>& recent_routes, ThreadPool& pool);

  explicit VehicleRoutes(const VehicleRouter& router) : router_(router) {}

  const VehicleRouter& get_router() const { return router_; }
  const RoadDelays& get_delays() const { return solutions_->delays; }
  const DestinationRoutes& ensure_routes(uint32_t state, uint32_t destination) const;
  bool is_on_blocked_cycle(uint32_t lane) const { return std::ranges::binary_search(blocked_lanes_, lane); }

 private:
  struct StateSolutions {
    std::shared_ptr<const FreeRouteCache> free_routes;
    std::vector<LazyPointer<DestinationRoutes>> destinations;
  };

  struct Solutions {
    uint32_t first_state = 0;
    Bytes queue_bytes;
    RoadDelays delays;
    std::vector<LazyPointer<StateSolutions>> states;
    /// The tables that have shared them.
    mutable std::atomic<uint32_t> table_count = 0;
  };

  const StateSolutions& ensure_state(uint32_t state) const;

  const VehicleRouter& router_;
  std::vector<uint32_t> blocked_lanes_;
  std::shared_ptr<const Solutions> solutions_;
};

}  // namespace throng
