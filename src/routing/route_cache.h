#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "routing/expiring_map.h"
#include "routing/onward_routes.h"
#include "routing/patch_routes.h"
#include "routing/queue_table.h"
#include "routing/route_states.h"
#include "routing/sidewalk_graph.h"
#include "world/world.h"

namespace throng {

/// Builds routes on demand and keeps those in use. Thread-safe. Each `state` is a result of intern_state, and
/// each `tick` only tells which entries are old.
class RouteCache {
 public:
  /// A destination whose routes a step has read.
  struct Use {
    RouteTarget destination;
    bool has_tolls = false;
    Tick tick = 0;
  };

  /// `world` outlives the cache.
  explicit RouteCache(const World& world);

  /// Positive, and unique in the process.
  uint64_t get_id() const { return id_; }
  const World& get_world() const { return world_; }
  /// As compiled; ClosedDoors::get_graph has the anchors of a closure state.
  const RouteGraph& get_graph() const { return graph_; }
  const SidewalkGraph& get_sidewalks() const { return sidewalks_; }
  const FieldContext& get_field_context() const { return field_context_; }

  /// The result of list_usual_destinations, with one element for those that share a search.
  std::span<const UsualDestination> get_destinations() const { return destinations_; }

  /// The one copy of `state` that lives as long as the cache.
  const ClosureState& intern_state(const ClosureState& state) { return states_.intern_state(state); }

  /// It lives as long as the cache.
  const ClosedDoors& get_closed_doors(const ClosureState& state) { return states_.get_closed_doors(state); }

  /// The free-walking routes from `patch`.
  std::shared_ptr<const PatchRoutes> get_routes(const RouteTarget& destination, uint32_t patch,
                                                const ClosureState& state, Tick tick);

  /// The result of compute_passage_capacities.
  std::shared_ptr<const std::vector<float>> get_capacities(const ClosureState& state);

  /// The routes under `toll_bytes`; one object for all tables with equal ones. Null if they are empty. Throws
  /// CorruptDataError.
  std::shared_ptr<const TolledRoutes> share_tolled_routes(const Bytes& toll_bytes);

  /// The routes to an exit set or a zone under the tolls of `routes`, or under none if it is null. The result
  /// is valid as long as `routes`. It searches nothing until it is read.
  std::shared_ptr<const OnwardRoutes> get_onward_routes(const RouteTarget& destination,
                                                        const TolledRoutes* routes, const ClosureState& state,
                                                        Tick tick);

  void record_use(const Use& use);
  /// The last use of each kind from `first_tick` on.
  std::vector<Use> list_uses(Tick first_tick);

  /// Whether the process gets the costs to get_destinations() as slices.
  std::atomic<bool> has_shared_searches = false;

 private:
  /// The values for the last few closure states, and any others that are still held elsewhere. An event's
  /// step reads two, and threads are at different ticks.
  template <typename Value>
  class StateValues {
   public:
    /// Calls `create(last)` unless `state` has a value. `last` is that of another state, or null.
    std::shared_ptr<const Value> ensure_value(const ClosureState& state, auto&& create) const;

   private:
    mutable std::mutex mutex_;
    /// The newest first.
    mutable std::array<std::pair<const ClosureState*, std::shared_ptr<const Value>>, 3> values_;
    mutable std::vector<std::pair<const ClosureState*, std::weak_ptr<const Value>>> older_values_;
  };

  void add_destinations();
  RouteQuery make_query(const RouteTarget& destination, const ClosureState& state,
                        std::span<const uint32_t> tolls);
  /// The equivalent of `destination` whose gap is that of a gate, so that similar bodies share a search.
  RouteTarget normalize_gap(RouteTarget destination) const;
  /// `key` is that of a result of normalize_gap.
  const FieldArea& find_area(uint64_t key) const;

  uint64_t id_;
  const World& world_;
  RouteGraph graph_;
  SidewalkGraph sidewalks_;
  /// Each Anchor::gap_mm and squeeze_gap_mm, sorted.
  std::vector<uint16_t> gaps_mm_;
  PatchIndex patch_index_;
  FieldContext field_context_;
  std::vector<UsualDestination> destinations_;
  /// That of each of `destinations_`, then an unbounded one for all others.
  std::deque<FieldArea> areas_;
  RouteStates states_;
  /// These two outlast the interval in which a RouteView does not report its uses.
  ExpiringMap<RoutesKey, PatchLayout, 800> layouts_;
  ExpiringMap<RoutesKey, StateValues<PatchRoutes>, 800> routes_;
  /// Kept until slow walkers have reached their next patch.
  ExpiringMap<RoutesKey, StateValues<OnwardRoutes>, 6000> free_routes_;
  StateValues<std::vector<float>> capacities_;
  std::mutex toll_mutex_;
  std::vector<std::weak_ptr<const TolledRoutes>> tolled_routes_;
  std::mutex use_mutex_;
  /// By the key of the destination, plus 1 with tolls.
  std::map<uint64_t, Use> uses_;
};

}  // namespace throng
