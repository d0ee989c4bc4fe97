#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "routing/expiring_map.h"
#include "routing/patch_routes.h"
#include "routing/port_search.h"
#include "world/world.h"

namespace throng {

/// Identifies the routes from one patch to one destination.
struct RoutesKey {
  uint64_t destination = 0;
  uint32_t patch = kNoIndex;

  bool operator==(const RoutesKey&) const = default;
  uint64_t compute_hash() const {
    return (destination * 0x9E3779B97F4A7C15ULL + patch) * 0xBF58476D1CE4E5B9ULL;
  }
};

/// They never affect results.
struct SearchLimits {
  /// For all searches together.
  size_t budget_bytes = size_t{256} << 20;
  /// Once the budget has been exceeded, a search with more expansions stores the costs of the patches ahead.
  size_t long_expansion_count = 2000;
};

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
  struct SharedSearch {
    std::mutex mutex;
    std::unique_ptr<PortSearch> search;
    /// Guarded by `searches_mutex_`.
    size_t size_bytes = 0;
    uint64_t last_use = 0;
    Tick last_tick = 0;
  };

  /// A result of PortSearch::find_exit_costs.
  struct ExitCosts {
    std::vector<uint32_t> costs;
    ClosureDependencies dependencies;
  };

  ExitCosts find_exit_costs(const RouteTarget& destination, const RoutesKey& key, const ClosureState& state,
                            Tick tick);
  /// Fills `costs_ahead_` along the route from the patch of `key`, so that `search` is not needed for a
  /// while.
  void store_costs_ahead(PortSearch& search, RoutesKey key, Tick tick);
  std::unique_ptr<PortSearch> start_search(const RouteTarget& destination, const ClosureState& state) const;
  /// Also evicts the searches that have expired.
  std::shared_ptr<SharedSearch> get_search(uint64_t key, Tick tick);
  /// Evicts the least recently used searches while all together exceed their memory budget.
  void record_search_size(uint64_t key, size_t size_bytes);

  uint64_t id_;
  SearchLimits limits_;
  const World& world_;
  RouteGraph graph_;
  ClosureSchedule schedule_;
  std::vector<uint32_t> changing_closables_;
  ExpiringMap<RoutesKey, PatchLayout, 300> layouts_;
  ExpiringMap<RoutesKey, PatchRoutes, 300> routes_;
  /// For the patches ahead of those that took a long search; kept until slow walkers have reached them.
  ExpiringMap<RoutesKey, ExitCosts, 18000> costs_ahead_;
  std::mutex searches_mutex_;
  std::unordered_map<uint64_t, std::shared_ptr<SharedSearch>> searches_;
  size_t search_bytes_ = 0;
  /// Whether searches have had to be evicted, so that `costs_ahead_` pays.
  std::atomic<bool> is_over_budget_ = false;
  uint64_t search_use_count_ = 0;
  Tick last_search_sweep_ = 0;
};

/// One thread's lock-free view of a RouteCache during one phase of its schedule.
class RouteView {
 public:
  /// Invalidates the references that get_routes and get_cell_routes returned.
  void select_phase(RouteCache& cache, uint32_t phase, Tick tick);

  /// Lets go of routes that it has held for kReleaseIntervalTicks, so that those out of use can expire.
  /// select_phase must precede its next use.
  void release_if_expired(Tick tick);

  const World& get_world() const { return cache_->get_world(); }
  const Mesh& get_mesh() const { return get_world().get_mesh(); }
  const RouteGraph& get_graph() const { return cache_->get_graph(); }
  const ClosureState& get_state() const { return *state_; }

  const PatchRoutes& get_routes(const RouteTarget& destination, uint32_t patch) {
    const RoutesKey key = {destination.get_key(), patch};
    Slot<PatchRoutes>& slot = slots_[key.compute_hash() >> (64 - kSlotBits)];
    if (slot.key != key) [[unlikely]]
      slot = {key, &load_routes(destination, patch)};
    return *slot.value;
  }

  const CellRoutes& get_cell_routes(const RouteTarget& destination, uint32_t cell) {
    const RoutesKey key = {destination.get_key(), cell};
    Slot<CellRoutes>& slot = cell_slots_[key.compute_hash() >> (64 - kSlotBits)];
    if (slot.key != key) [[unlikely]] {
      const PatchRoutes& routes = get_routes(destination, get_graph().cell_slots[cell].patch);
      slot = {key, &routes.get_cell_routes(get_mesh(), get_graph(), cell)};
    }
    return *slot.value;
  }

 private:
  static constexpr int kSlotBits = 12;
  static constexpr Tick kReleaseIntervalTicks = 128;

  template <typename Value>
  struct Slot {
    RoutesKey key;
    const Value* value = nullptr;
  };

  const PatchRoutes& load_routes(const RouteTarget& destination, uint32_t patch);

  RouteCache* cache_ = nullptr;
  uint64_t cache_id_ = 0;
  const ClosureState* state_ = nullptr;
  uint32_t phase_ = 0;
  /// Of the last release, and of the last call of select_phase.
  Tick first_tick_ = 0;
  Tick tick_ = 0;
  std::vector<Slot<PatchRoutes>> slots_;
  /// The keys hold a cell instead of a patch.
  std::vector<Slot<CellRoutes>> cell_slots_;
  /// Owns all routes that were loaded since the last release.
  std::unordered_map<RoutesKey, std::shared_ptr<const PatchRoutes>, KeyHasher> routes_;
};

}  // namespace throng
