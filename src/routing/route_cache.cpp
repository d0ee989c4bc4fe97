#include "routing/route_cache.h"

#include <algorithm>
#include <atomic>
#include <set>
#include <utility>

#include "routing/passage_capacity.h"

namespace throng {
namespace {

uint64_t allocate_cache_id() {
  static std::atomic<uint64_t> last_id = 0;
  return ++last_id;
}

}  // namespace

template <typename Value>
std::shared_ptr<const Value> RouteCache::StateValues<Value>::ensure_value(const ClosureState& state,
                                                                          auto&& create) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [value_state, value] : values_) {
    if (value_state == &state) return value;
  }
  std::shared_ptr<const Value> value = create(values_.front().second);
  std::shift_right(values_.begin(), values_.end(), 1);
  values_.front() = {&state, value};
  return value;
}

RouteCache::RouteCache(const World& world)
    : id_(allocate_cache_id()),
      world_(world),
      graph_(read_route_graph(world.get_file())),
      sidewalks_(world.get_file()) {}

const ClosureState& RouteCache::intern_state(const ClosureState& state) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::find(states_, state);
  return found == states_.end() ? states_.emplace_back(state) : *found;
}

const ClosedDoors& RouteCache::get_closed_doors(const ClosureState& state) {
  const std::scoped_lock lock(mutex_);
  return closed_doors_.try_emplace(&state, world_, graph_, state, closed_patches_).first->second;
}

RouteQuery RouteCache::make_query(const RouteTarget& destination, const ClosureState& state,
                                  std::span<const uint32_t> tolls) {
  const ClosedDoors& closed_doors = get_closed_doors(state);
  return {closed_doors.get_graph(), destination, state, closed_doors, tolls};
}

RouteTarget RouteCache::normalize_gap(RouteTarget destination) {
  const std::vector<uint16_t>& gaps_mm = *gaps_mm_.ensure_value([&] {
    std::set<uint16_t> gaps = {Anchor::kUnlimitedGap};
    for (const Anchor& anchor : graph_.anchors) gaps.insert({anchor.gap_mm, anchor.squeeze_gap_mm});
    const uint32_t max_gap_mm = compute_min_gap_mm(world_.get_header().max_radius_mm);
    for (uint32_t gap_mm = 0; world_.get_closables().door_count > 0 && gap_mm <= max_gap_mm;
         gap_mm += CutGateGraph::kGapStepMm)
      gaps.insert(gap_mm);
    return std::make_unique<std::vector<uint16_t>>(gaps.begin(), gaps.end());
  });
  destination.min_gap_mm = *std::ranges::lower_bound(gaps_mm, destination.min_gap_mm);
  return destination;
}

std::shared_ptr<const EntryCosts> RouteCache::get_free_costs(const RouteTarget& destination,
                                                             const ClosureState& state, Tick tick) {
  return free_costs_.ensure_entry({normalize_gap(destination).get_key()}, tick)
      ->ensure_value(state, [&](const auto&) {
        return std::make_shared<const EntryCosts>(
            solve_entry_costs(world_, make_query(destination, state, {})));
      });
}

std::shared_ptr<const PatchRoutes> RouteCache::get_routes(const RouteTarget& destination, uint32_t patch,
                                                          const ClosureState& state, Tick tick) {
  const auto build_routes = [&](const std::shared_ptr<const PatchRoutes>& last_routes) {
    const RouteQuery query = make_query(destination, state, {});
    std::vector<PortRoute> port_routes =
        destination.kind == RouteTarget::Kind::kPassage
            ? find_routes_to_passage(query, patch)
            : RouteField(query, *get_free_costs(destination, state, tick)).list_port_routes(patch);
    const ClosedPatch* closed = query.closed_doors.find_patch(patch);
    if (last_routes != nullptr && last_routes->get_port_routes() == port_routes &&
        (closed != nullptr ? &last_routes->get_layout() == closed->layout.get()
                           : last_routes->get_layout().closed_doors.empty())) {
      return last_routes;
    }
    std::shared_ptr<const PatchLayout> layout =
        closed != nullptr ? closed->layout : layouts_.find_value({.patch = patch}, tick);
    if (layout == nullptr) {
      layout = std::make_shared<PatchLayout>(world_.get_mesh(), graph_, patch);
      layouts_.set_value({.patch = patch}, layout, tick);
    }
    return std::make_shared<const PatchRoutes>(graph_, patch, std::move(layout), std::move(port_routes));
  };
  return routes_.ensure_entry({normalize_gap(destination).get_key(), patch}, tick)
      ->ensure_value(state, build_routes);
}

std::shared_ptr<const std::vector<float>> RouteCache::get_capacities(const ClosureState& state) {
  return capacities_.ensure_value(state, [&](const auto&) {
    const ClosedDoors& closed_doors = get_closed_doors(state);
    return std::make_shared<const std::vector<float>>(
        compute_passage_capacities(world_, closed_doors.get_graph(), state, closed_doors));
  });
}

std::shared_ptr<const TolledRoutes> RouteCache::share_tolled_routes(const std::vector<uint32_t>& tolls) {
  if (tolls.empty()) return nullptr;
  const std::scoped_lock lock(mutex_);
  std::erase_if(tolled_routes_, [](const auto& pointer) { return pointer.expired(); });
  for (const auto& pointer : tolled_routes_) {
    if (auto routes = pointer.lock(); routes != nullptr && routes->get_tolls() == tolls) return routes;
  }
  auto routes = std::make_shared<const TolledRoutes>(tolls);
  tolled_routes_.push_back(routes);
  return routes;
}

std::shared_ptr<const OnwardRoutes> RouteCache::get_onward_routes(const RouteTarget& destination,
                                                                  const TolledRoutes* routes,
                                                                  const ClosureState& state, Tick tick) {
  const auto solve = [&](std::span<const uint32_t> tolls) {
    return std::make_shared<const OnwardRoutes>(world_, make_query(destination, state, tolls),
                                                get_free_costs(destination, state, tick));
  };
  const uint64_t key = normalize_gap(destination).get_key();
  if (routes != nullptr) return routes->ensure_routes(key, state, [&] { return solve(routes->get_tolls()); });
  return free_onward_routes_.ensure_entry({key}, tick)->ensure_value(state, [&](const auto&) {
    return solve({});
  });
}

void RouteCache::record_use(const RouteTarget& destination, Tick tick) {
  const uint64_t key = normalize_gap(destination).get_key();
  const std::scoped_lock lock(mutex_);
  used_destinations_[key] = {destination, tick};
}

std::vector<RouteTarget> RouteCache::list_used_destinations(Tick first_tick) {
  const std::scoped_lock lock(mutex_);
  std::vector<RouteTarget> destinations;
  for (const auto& [key, use] : used_destinations_) {
    if (use.second >= first_tick) destinations.push_back(use.first);
  }
  return destinations;
}

}  // namespace throng
