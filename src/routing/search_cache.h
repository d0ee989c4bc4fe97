#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "routing/expiring_map.h"
#include "routing/port_search.h"
#include "world/world.h"

namespace throng {

/// They never affect results.
struct SearchLimits {
  /// For all searches together.
  size_t budget_bytes = size_t{256} << 20;
  /// Once the budget has been exceeded, a search with more expansions stores the costs of the patches ahead.
  size_t long_expansion_count = 2000;
};

/// Runs the searches of a process, and keeps those in use within a memory budget. Thread-safe.
class SearchCache {
 public:
  /// A result of PortSearch::find_exit_costs.
  struct ExitCosts {
    std::vector<uint32_t> costs;
    ClosureDependencies dependencies;
  };

  /// `world` and `graph` outlive the cache.
  SearchCache(const World& world, const RouteGraph& graph, const RunDefinition& definition,
              SearchLimits limits);

  /// `key.destination` is the key of `destination` plus 0 or 1, which selects one of two separate searches.
  /// `tick` only tells which entries are old.
  ExitCosts find_exit_costs(const RouteTarget& destination, const RoutesKey& key, const ClosureState& state,
                            Tick tick);

 private:
  struct SharedSearch {
    std::mutex mutex;
    std::unique_ptr<PortSearch> search;
    /// Guarded by `searches_mutex_`.
    size_t size_bytes = 0;
    uint64_t last_use = 0;
    Tick last_tick = 0;
  };

  /// Fills `costs_ahead_` along the route from the patch of `key`, so that `search` is not needed for a
  /// while.
  void store_costs_ahead(PortSearch& search, RoutesKey key, Tick tick);
  std::unique_ptr<PortSearch> start_search(const RouteTarget& destination, const ClosureState& state) const;
  /// Also evicts the searches that have expired.
  std::shared_ptr<SharedSearch> get_search(uint64_t key, Tick tick);
  /// Evicts the least recently used searches while all together exceed their memory budget.
  void record_search_size(uint64_t key, size_t size_bytes);

  const World& world_;
  const RouteGraph& graph_;
  SearchLimits limits_;
  std::vector<uint32_t> changing_closables_;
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

}  // namespace throng
