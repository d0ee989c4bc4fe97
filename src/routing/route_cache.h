#pragma once

#include <cstdint>
#include <memory>

#include "routing/expiring_map.h"
#include "routing/patch_routes.h"
#include "routing/search_cache.h"
#include "world/world.h"

namespace throng {

/// Builds routes on demand and keeps those in use. Thread-safe.
class RouteCache {
 public:
  /// `world` outlives the cache.
  RouteCache(const World& world, const RunDefinition& definition, SearchLimits limits = {});

  /// Positive, and unique in the process.
  uint64_t get_id() const { return id_; }
  const World& get_world() const { return world_; }
  const RouteGraph& get_graph() const { return graph_; }
  const ClosureSchedule& get_schedule() const { return schedule_; }

  const ClosureState& get_state(uint32_t phase) const {
    return schedule_.get_states()[schedule_.get_phases()[phase].state_index];
  }

  /// The routes during a phase of get_schedule(). `tick` only tells which entries are old.
  std::shared_ptr<const PatchRoutes> get_routes(const RouteTarget& destination, uint32_t patch,
                                                uint32_t phase, Tick tick);

 private:
  uint64_t id_;
  const World& world_;
  RouteGraph graph_;
  ClosureSchedule schedule_;
  SearchCache searches_;
  ExpiringMap<RoutesKey, PatchLayout, 300> layouts_;
  ExpiringMap<RoutesKey, PatchRoutes, 300> routes_;
};

}  // namespace throng
