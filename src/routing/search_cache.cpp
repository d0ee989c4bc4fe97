#include "routing/search_cache.h"

#include <algorithm>
#include <utility>

namespace throng {
namespace {

/// An unused search is kept for the first of these, and longer the more work it holds.
constexpr Tick kMinSearchLifetimeTicks = 128;
constexpr size_t kSearchBytesPerLifetimeTick = 1024;
constexpr int kPatchCountAhead = 8;
/// A detour leads to a bottleneck within about 100 m, so a much longer route to one is never taken.
constexpr uint32_t kMaxDetourCost = 200000;

void append_area_ports(const RouteGraph& graph, uint32_t area, std::vector<uint32_t>& ports) {
  for (const uint32_t area_patch : graph.get_area_patches(area)) {
    const Patch& patch = graph.patches[area_patch];
    for (uint32_t index = 0; index < patch.port_count; ++index) ports.push_back(patch.first_port + index);
  }
}

}  // namespace

SearchCache::SearchCache(const World& world, const RouteGraph& graph, const RunDefinition& definition,
                         SearchLimits limits)
    : world_(world), graph_(graph), limits_(limits) {
  for (const Event& event : definition.events) changing_closables_.push_back(event.closable);
  std::ranges::sort(changing_closables_);
  changing_closables_.erase(std::ranges::unique(changing_closables_).begin(), changing_closables_.end());
}

SearchCache::ExitCosts SearchCache::find_exit_costs(const RouteTarget& destination, const RoutesKey& key,
                                                    const ClosureState& state, Tick tick) {
  const RoutesKey any_phase_key = {destination.get_key(), key.patch};
  const std::shared_ptr<const ExitCosts> known = costs_ahead_.find_value(any_phase_key, tick);
  if (known != nullptr && known->dependencies.is_valid_in(state)) return *known;

  const std::shared_ptr<SharedSearch> shared = get_search(key.destination, tick);
  const std::scoped_lock lock(shared->mutex);
  std::unique_ptr<PortSearch>& search = shared->search;
  if (search == nullptr || !search->get_dependencies().is_valid_in(state)) {
    search = start_search(destination, state);
  }
  search->get_dependencies().set_state(state);
  ExitCosts result = {search->find_exit_costs(key.patch), search->get_dependencies()};
  if (search->get_expansion_count() > limits_.long_expansion_count && is_over_budget_)
    store_costs_ahead(*search, any_phase_key, tick);
  record_search_size(key.destination, search->estimate_size_bytes());
  return result;
}

void SearchCache::store_costs_ahead(PortSearch& search, RoutesKey key, Tick tick) {
  for (int step = 0; step < kPatchCountAhead; ++step) {
    const std::vector<uint32_t> costs = search.find_exit_costs(key.patch);
    const std::span<const Port> ports = graph_.get_ports(graph_.patches[key.patch]);
    const auto best = std::ranges::min_element(costs);
    if (best == costs.end() || *best == kInfiniteCost) return;
    uint32_t neighbor = kNoIndex;
    for (size_t index = 0; index < ports.size(); ++index) {
      const uint32_t patch = graph_.ports[ports[index].twin].patch;
      if (costs[index] == kInfiniteCost || std::exchange(neighbor, patch) == patch) continue;
      costs_ahead_.set_value(
          {key.destination, patch},
          std::make_shared<ExitCosts>(ExitCosts{search.find_exit_costs(patch), search.get_dependencies()}),
          tick);
    }
    key.patch = graph_.ports[ports[best - costs.begin()].twin].patch;
  }
}

std::unique_ptr<PortSearch> SearchCache::start_search(const RouteTarget& destination,
                                                      const ClosureState& state) const {
  ClosureDependencies dependencies(state, changing_closables_);
  std::vector<uint32_t> ports;
  SearchScope scope;
  switch (destination.kind) {
    case RouteTarget::Kind::kExitSet:
      for (const uint32_t exit : world_.get_population().get_exits(destination.index)) {
        if (dependencies.read_is_closed(world_.get_closables().get_exit_closable(exit))) continue;
        append_area_ports(graph_, exit, ports);
      }
      break;
    case RouteTarget::Kind::kZone:
      append_area_ports(graph_, world_.get_closables().exit_count + destination.index, ports);
      break;
    case RouteTarget::Kind::kBottleneck:
      for (const Port& port : graph_.get_ports(graph_.bottlenecks[destination.index]))
        ports.push_back(port.twin);
      scope = {graph_.patches[graph_.ports[graph_.bottlenecks[destination.index].first_port].patch].room,
               kMaxDetourCost};
      break;
  }
  return std::make_unique<PortSearch>(graph_, ports, destination, scope, std::move(dependencies));
}

std::shared_ptr<SearchCache::SharedSearch> SearchCache::get_search(uint64_t key, Tick tick) {
  const std::scoped_lock lock(searches_mutex_);
  if (is_expired(last_search_sweep_, tick, kMinSearchLifetimeTicks / 4)) {
    last_search_sweep_ = tick;
    std::erase_if(searches_, [&](const auto& item) {
      const SharedSearch& search = *item.second;
      const bool is_evicted = is_expired(
          search.last_tick, tick, kMinSearchLifetimeTicks + search.size_bytes / kSearchBytesPerLifetimeTick);
      search_bytes_ -= is_evicted ? search.size_bytes : 0;
      return is_evicted;
    });
  }
  std::shared_ptr<SharedSearch>& shared = searches_[key];
  if (shared == nullptr) shared = std::make_shared<SharedSearch>();
  shared->last_use = ++search_use_count_;
  shared->last_tick = tick;
  return shared;
}

void SearchCache::record_search_size(uint64_t key, size_t size_bytes) {
  const std::scoped_lock lock(searches_mutex_);
  const auto found = searches_.find(key);
  if (found == searches_.end()) return;
  search_bytes_ += size_bytes - found->second->size_bytes;
  found->second->size_bytes = size_bytes;
  while (search_bytes_ > limits_.budget_bytes && searches_.size() > 1) {
    is_over_budget_ = true;
    const auto oldest =
        std::ranges::min_element(searches_, {}, [](const auto& item) { return item.second->last_use; });
    search_bytes_ -= oldest->second->size_bytes;
    searches_.erase(oldest);
  }
}

}  // namespace throng
