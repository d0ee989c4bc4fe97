#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "routing/lazy_pointer.h"
#include "routing/route_search.h"

namespace throng {

/// A passage that the pedestrians of a patch may choose.
struct PassageOption {
  uint32_t passage = 0;
  /// The least cost from beyond it, and the part of that which tolls cause.
  uint32_t onward_cost = 0;
  uint32_t onward_delay = 0;
  /// Passage::bounds.
  Box2 bounds;
};

/// The routes to one destination under one set of tolls and closures. Thread-safe.
class OnwardRoutes {
 public:
  /// Solves `query`. `free_costs` is its solution without tolls. What `query` refers to outlives this object.
  OnwardRoutes(const World& world, const RouteQuery& query, std::shared_ptr<const EntryCosts> free_costs);

  const RouteField& get_field() const { return field_; }

  /// The part of the finite get_field().get_onward_cost(anchor) that tolls cause.
  uint32_t compute_delay(uint32_t anchor) const;

  /// The best passages for the pedestrians in `patch`. Built on first use.
  std::span<const PassageOption> get_options(uint32_t patch) const {
    return *patch_options_[patch].ensure_value(
        [&] { return std::make_unique<std::vector<PassageOption>>(list_options(patch)); });
  }

 private:
  std::vector<PassageOption> list_options(uint32_t patch) const;
  /// The anchor of `passage` with the least onward cost.
  uint32_t find_best_anchor(uint32_t passage) const;
  /// Whether the route from beyond `anchor` comes straight back.
  bool is_returning(uint32_t anchor) const;

  const RouteGraph& graph_;
  std::span<const uint32_t> tolls_;
  std::shared_ptr<const EntryCosts> free_costs_;
  /// Empty without tolls.
  EntryCosts tolled_costs_;
  RouteField field_;
  /// The borders that lead into the destination, after their rooms; sorted.
  std::vector<std::pair<uint32_t, uint32_t>> arrivals_;
  std::vector<LazyPointer<std::vector<PassageOption>>> patch_options_;
};

/// The routes to all destinations under one set of tolls, each solved once. Thread-safe.
class TolledRoutes {
 public:
  explicit TolledRoutes(std::vector<uint32_t> tolls) : tolls_(std::move(tolls)) {}

  const std::vector<uint32_t>& get_tolls() const { return tolls_; }

  /// The result of `solve()`, a std::shared_ptr<const OnwardRoutes>, on the first call with these keys.
  std::shared_ptr<const OnwardRoutes> ensure_routes(uint64_t destination_key, const ClosureState& state,
                                                    auto&& solve) const {
    std::unique_lock map_lock(mutex_);
    Entry& entry = entries_[{destination_key, &state}];
    map_lock.unlock();
    const std::scoped_lock lock(entry.mutex);
    if (entry.routes == nullptr) entry.routes = solve();
    return entry.routes;
  }

 private:
  struct Entry {
    std::mutex mutex;
    std::shared_ptr<const OnwardRoutes> routes;
  };

  std::vector<uint32_t> tolls_;
  mutable std::mutex mutex_;
  mutable std::map<std::pair<uint64_t, const ClosureState*>, Entry> entries_;
};

}  // namespace throng
