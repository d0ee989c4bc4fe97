#include "routing/route_cache.h"

#include <algorithm>
#include <atomic>
#include <utility>

namespace throng {
namespace {

constexpr size_t kSearchBudgetBytes = size_t{256} << 20;

uint64_t allocate_cache_id() {
  static std::atomic<uint64_t> last_id = 0;
  return ++last_id;
}

void append_area_ports(const RouteGraph& graph, uint32_t area, std::vector<uint32_t>& ports) {
  for (const AreaCell& area_cell : graph.get_area_cells(area)) {
    const CellSlot slot = graph.cell_slots[area_cell.cell];
    if (slot.index != 0) continue;
    const Patch& patch = graph.patches[slot.patch];
    for (uint32_t index = 0; index < patch.port_count; ++index) ports.push_back(patch.first_port + index);
  }
}

}  // namespace

RouteCache::RouteCache(const World& world, const RunDefinition& definition)
    : id_(allocate_cache_id()),
      world_(world),
      graph_(read_route_graph(world.get_file())),
      schedule_(definition) {
  for (const Event& event : definition.events) changing_closables_.push_back(event.closable);
  std::ranges::sort(changing_closables_);
  changing_closables_.erase(std::ranges::unique(changing_closables_).begin(), changing_closables_.end());
}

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

  const std::shared_ptr<SharedSearch> shared = get_search(key.destination);
  std::unique_lock lock(shared->mutex);
  std::unique_ptr<PortSearch>& search = shared->search;
  if (search == nullptr || !search->get_dependencies().is_valid_in(state)) {
    search = start_search(destination, state);
  }
  search->get_dependencies().set_state(state);
  const std::vector<uint32_t> exit_costs = search->find_exit_costs(patch);
  ClosureDependencies dependencies = search->get_dependencies();
  const size_t size_bytes = search->estimate_size_bytes();
  lock.unlock();
  record_search_size(key.destination, size_bytes);

  auto routes = std::make_shared<PatchRoutes>(world_.get_mesh(), graph_, patch, std::move(layout), exit_costs,
                                              std::move(dependencies));
  routes_.set_value(key, routes, tick);
  return routes;
}

std::unique_ptr<PortSearch> RouteCache::start_search(const RouteTarget& destination,
                                                     const ClosureState& state) const {
  ClosureDependencies dependencies(state, changing_closables_);
  std::vector<uint32_t> ports;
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
      break;
  }
  return std::make_unique<PortSearch>(graph_, ports, destination.min_gap_mm, std::move(dependencies));
}

std::shared_ptr<RouteCache::SharedSearch> RouteCache::get_search(uint64_t key) {
  const std::scoped_lock lock(searches_mutex_);
  std::shared_ptr<SharedSearch>& shared = searches_[key];
  if (shared == nullptr) shared = std::make_shared<SharedSearch>();
  shared->last_use = ++search_use_count_;
  return shared;
}

void RouteCache::record_search_size(uint64_t key, size_t size_bytes) {
  const std::scoped_lock lock(searches_mutex_);
  const auto found = searches_.find(key);
  if (found == searches_.end()) return;
  search_bytes_ += size_bytes - found->second->size_bytes;
  found->second->size_bytes = size_bytes;
  while (search_bytes_ > kSearchBudgetBytes && searches_.size() > 1) {
    const auto oldest =
        std::ranges::min_element(searches_, {}, [](const auto& item) { return item.second->last_use; });
    search_bytes_ -= oldest->second->size_bytes;
    searches_.erase(oldest);
  }
}

void RouteView::select_phase(RouteCache& cache, uint32_t phase, Tick tick) {
  evicted_.clear();
  tick_ = tick;
  if (cache_id_ == cache.get_id() && phase_ == phase) return;
  cache_ = &cache;
  cache_id_ = cache.get_id();
  state_ = &cache.get_state(phase);
  phase_ = phase;
  slots_.assign(size_t{1} << kSlotBits, {});
  cell_slots_.assign(size_t{1} << kSlotBits, {});
}

void RouteView::load_slot(Slot& slot, const RouteTarget& destination, uint32_t patch) {
  evicted_.push_back(std::exchange(slot.routes, cache_->get_routes(destination, patch, phase_, tick_)));
  slot.key = {destination.get_key(), patch};
}

void RouteView::load_cell_slot(CellRoutes& slot, const RouteTarget& destination, uint32_t cell) {
  const CellSlot patch_slot = get_graph().cell_slots[cell];
  evicted_.push_back(
      std::exchange(slot.routes, cache_->get_routes(destination, patch_slot.patch, phase_, tick_)));
  slot.key = {destination.get_key(), cell};
  if (!slot.routes->has_route()) return;
  slot.selector.load_candidates(*slot.routes, patch_slot.index);
  const PatchLayout& layout = slot.routes->get_layout();
  slot.corners.clear();
  for (const uint32_t corner : layout.cell_corners[patch_slot.index])
    slot.corners.push_back(layout.vertices[corner]);
}

}  // namespace throng
