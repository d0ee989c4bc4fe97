#include "routing/route_cache.h"

#include <atomic>
#include <utility>

namespace throng {
namespace {

uint64_t allocate_cache_id() {
  static std::atomic<uint64_t> last_id = 0;
  return ++last_id;
}

}  // namespace

RouteCache::RouteCache(const World& world, const RunDefinition& definition, SearchLimits limits)
    : id_(allocate_cache_id()),
      world_(world),
      graph_(read_route_graph(world.get_file())),
      schedule_(definition),
      searches_(world, graph_, definition, limits) {}

std::shared_ptr<const PatchRoutes> RouteCache::get_routes(const RouteTarget& destination, uint32_t patch,
                                                          uint32_t phase, Tick tick) {
  // The step at an event reads two consecutive phases, so they have separate entries.
  const RoutesKey key = {destination.get_key() | phase % 2, patch};
  const ClosureState& state = get_state(phase);
  for (const RoutesKey& candidate : {key, RoutesKey{key.destination ^ 1, patch}}) {
    std::shared_ptr<const PatchRoutes> routes = routes_.find_value(candidate, tick);
    if (routes != nullptr && routes->get_dependencies().is_valid_in(state)) return routes;
  }

  std::shared_ptr<const PatchLayout> layout = layouts_.find_value({.patch = patch}, tick);
  if (layout == nullptr) {
    layout = std::make_shared<PatchLayout>(world_.get_mesh(), graph_, patch);
    layouts_.set_value({.patch = patch}, layout, tick);
  }

  SearchCache::ExitCosts exits = searches_.find_exit_costs(destination, key, state, tick);
  auto routes = std::make_shared<PatchRoutes>(graph_, patch, std::move(layout), exits.costs,
                                              std::move(exits.dependencies));
  routes_.set_value(key, routes, tick);
  return routes;
}

}  // namespace throng
