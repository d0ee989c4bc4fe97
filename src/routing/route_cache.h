#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "routing/expiring_map.h"
#include "routing/onward_routes.h"
#include "routing/patch_routes.h"
#include "routing/queue_table.h"
#include "routing/sidewalk_graph.h"
#include "world/world.h"

namespace throng {

/// Builds routes on demand and keeps those in use. Thread-safe. Each `state` is a result of intern_state, and
/// each `tick` only tells which entries are old.
class RouteCache {
 public:
  /// `world` outlives the cache.
  explicit RouteCache(const World& world);

  /// Positive, and unique in the process.
  uint64_t get_id() const { return id_; }
  const World& get_world() const { return world_; }
  /// As compiled; ClosedDoors::get_graph has the anchors of a closure state.
  const RouteGraph& get_graph() const { return graph_; }
  const SidewalkGraph& get_sidewalks() const { return sidewalks_; }

  /// The one copy of `state` that lives as long as the cache.
  const ClosureState& intern_state(const ClosureState& state);

  /// It lives as long as the cache.
  const ClosedDoors& get_closed_doors(const ClosureState& state);

  /// The free-walking routes from `patch`.
  std::shared_ptr<const PatchRoutes> get_routes(const RouteTarget& destination, uint32_t patch,
                                                const ClosureState& state, Tick tick);

  /// The result of compute_passage_capacities.
  std::shared_ptr<const std::vector<float>> get_capacities(const ClosureState& state);

  /// The routes under `tolls`; one object for all tables with equal tolls. Null if `tolls` is empty.
  std::shared_ptr<const TolledRoutes> share_tolled_routes(const std::vector<uint32_t>& tolls);

  /// The routes to an exit set or a zone under the tolls of `routes`, or under none if it is null. The result
  /// is valid as long as `routes`.
  std::shared_ptr<const OnwardRoutes> get_onward_routes(const RouteTarget& destination,
                                                        const TolledRoutes* routes, const ClosureState& state,
                                                        Tick tick);

  /// Notes that a step has read the tolled routes to `destination`.
  void record_use(const RouteTarget& destination, Tick tick);
  /// The destinations of record_use from `first_tick` on.
  std::vector<RouteTarget> list_used_destinations(Tick first_tick);

 private:
  /// The values for the last few closure states. An event's step reads two, and threads are at different
  /// ticks.
  template <typename Value>
  class StateValues {
   public:
    /// Calls `create(last)` unless `state` has a value. `last` is that of another state, or null.
    std::shared_ptr<const Value> ensure_value(const ClosureState& state, auto&& create) const;

   private:
    mutable std::mutex mutex_;
    /// The newest first.
    mutable std::array<std::pair<const ClosureState*, std::shared_ptr<const Value>>, 3> values_;
  };

  RouteQuery make_query(const RouteTarget& destination, const ClosureState& state,
                        std::span<const uint32_t> tolls);
  /// The equivalent of `destination` whose gap is that of a gate, so that similar bodies share a search.
  RouteTarget normalize_gap(RouteTarget destination);
  std::shared_ptr<const EntryCosts> get_free_costs(const RouteTarget& destination, const ClosureState& state,
                                                   Tick tick);

  uint64_t id_;
  const World& world_;
  RouteGraph graph_;
  SidewalkGraph sidewalks_;
  /// Each Anchor::gap_mm and squeeze_gap_mm, sorted.
  LazyPointer<std::vector<uint16_t>> gaps_mm_;
  ExpiringMap<RoutesKey, PatchLayout, 300> layouts_;
  ExpiringMap<RoutesKey, StateValues<PatchRoutes>, 300> routes_;
  /// Kept until slow walkers have reached their next patch.
  ExpiringMap<RoutesKey, StateValues<EntryCosts>, 6000> free_costs_;
  ExpiringMap<RoutesKey, StateValues<OnwardRoutes>, 600> free_onward_routes_;
  StateValues<std::vector<float>> capacities_;
  /// Guards the members below.
  std::mutex mutex_;
  std::deque<ClosureState> states_;
  std::map<const ClosureState*, ClosedDoors> closed_doors_;
  ClosedDoors::PatchStore closed_patches_;
  std::vector<std::weak_ptr<const TolledRoutes>> tolled_routes_;
  /// By key: a destination and the tick of its last use.
  std::map<uint64_t, std::pair<RouteTarget, Tick>> used_destinations_;
};

}  // namespace throng
