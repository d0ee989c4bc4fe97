#include "model/vehicle/vehicle_router.h"

#include <algorithm>
#include <map>
#include <set>

#include "model/vehicle/road_queues.h"

namespace throng {
namespace {

/// A destination counts as used for one to two times this long after a query.
constexpr Tick kUsePeriodTicks = 400;
/// A node that takes over a busy road meets hundreds of destinations at once, and a whole cluster would wait
/// for their searches. So in a network of up to kMaxPresolvedSearchSize streets times destinations, each
/// table also solves unused destinations, as many as kPresolvedSizePerTable allows.
constexpr uint64_t kMaxPresolvedSearchSize = uint64_t{1} << 26;
constexpr uint64_t kPresolvedSizePerTable = uint64_t{1} << 22;

}  // namespace

VehicleRouter::VehicleRouter(const World& world, const RunDefinition& definition)
    : network_(view_road_network(world.get_file())),
      first_cohort_(world.get_population().first_vehicle_cohort),
      seed_(definition.seed),
      schedule_(definition),
      use_end_ticks_(network_.destinations.size()) {
  std::set<uint32_t> road_closables(network_.closables.begin(), network_.closables.end());
  for (const StopLine& line : network_.stop_lines) road_closables.insert(line.closable);
  std::map<std::vector<uint32_t>, uint32_t> state_indices;
  for (const ClosureState& state : schedule_.get_states()) {
    std::vector<uint32_t> closed = state.list_closed();
    std::erase_if(closed, [&](uint32_t closable) { return !road_closables.contains(closable); });
    const auto [entry, is_new] = state_indices.try_emplace(closed, states_.size());
    phase_states_.push_back(entry->second);
    if (!is_new) continue;
    ClosureState& closures = states_.emplace_back();
    for (const uint32_t closable : closed) closures.set_closed(closable, true);
  }
  free_routes_.resize(states_.size());
}

bool VehicleRouter::is_state_constant(Tick first_tick, Tick last_tick) const {
  const auto phases = std::span(schedule_.get_phases()).first(schedule_.find_phase(last_tick) + 1);
  const uint32_t state = find_state(first_tick);
  return std::ranges::all_of(
      phases.subspan(schedule_.find_phase(first_tick)),
      [&](const ClosureSchedule::Phase& phase) { return phase_states_[phase.state_index] == state; });
}

std::shared_ptr<const FreeRouteCache> VehicleRouter::share_free_routes(uint32_t state) const {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<const FreeRouteCache> cache = free_routes_[state].lock();
  if (cache == nullptr)
    free_routes_[state] = cache = std::make_shared<const FreeRouteCache>(network_, states_[state]);
  return cache;
}

void VehicleRouter::record_use(uint32_t destination, Tick tick) const {
  std::atomic<Tick>& end_tick = use_end_ticks_[destination];
  if (end_tick.load(std::memory_order_relaxed) < tick + kUsePeriodTicks)
    end_tick.store(tick + 2 * kUsePeriodTicks, std::memory_order_relaxed);
}

std::vector<uint32_t> VehicleRouter::list_presolved_destinations(Tick tick, uint32_t table_count) const {
  const uint64_t street_count = network_.streets.size();
  const uint64_t presolved_size = street_count * use_end_ticks_.size() <= kMaxPresolvedSearchSize
                                      ? table_count * kPresolvedSizePerTable
                                      : 0;
  std::vector<uint32_t> destinations;
  for (uint32_t destination = 0; destination < use_end_ticks_.size(); ++destination) {
    if (destination * street_count < presolved_size ||
        use_end_ticks_[destination].load(std::memory_order_relaxed) > tick)
      destinations.push_back(destination);
  }
  return destinations;
}

std::shared_ptr<const VehicleRoutes> VehicleRoutes::load_routes(
    const VehicleRouter& router, Tick first_tick, ByteSpan bytes,
    const std::shared_ptr<const VehicleRoutes>& recent_routes, ThreadPool& pool) {
  const uint32_t state = router.find_state(first_tick);
  RoadQueueSection section(bytes);
  const auto routes = std::make_shared<VehicleRoutes>(router);
  routes->blocked_lanes_ = std::move(section.blocked_lanes);
  if (recent_routes != nullptr && recent_routes->solutions_->first_state == state &&
      std::ranges::equal(recent_routes->solutions_->queue_bytes, section.queue_bytes)) {
    routes->solutions_ = recent_routes->solutions_;
  } else {
    const auto solutions = std::make_shared<Solutions>();
    solutions->first_state = state;
    solutions->queue_bytes.assign(section.queue_bytes.begin(), section.queue_bytes.end());
    solutions->delays = compute_road_delays(router.get_network(), section.queue_bytes);
    solutions->states = std::vector<LazyPointer<StateSolutions>>(router.get_state_count());
    routes->solutions_ = solutions;
  }
  // Keeps the free routes of the recent table alive, even if no destination is presolved.
  routes->ensure_state(state);
  const std::vector<uint32_t> destinations =
      router.list_presolved_destinations(first_tick, ++routes->solutions_->table_count);
  pool.run_loop(destinations.size(),
                [&](size_t index, size_t) { routes->ensure_routes(state, destinations[index]); });
  return routes;
}

const VehicleRoutes::StateSolutions& VehicleRoutes::ensure_state(uint32_t state) const {
  return *solutions_->states[state].ensure_value([&] {
    return std::make_unique<StateSolutions>(
        router_.share_free_routes(state),
        std::vector<LazyPointer<DestinationRoutes>>(router_.get_network().destinations.size()));
  });
}

const DestinationRoutes& VehicleRoutes::ensure_routes(uint32_t state, uint32_t destination) const {
  const StateSolutions& solutions = ensure_state(state);
  return *solutions.destinations[destination].ensure_value([&] {
    auto routes = std::make_unique<DestinationRoutes>();
    routes->free_routes = &solutions.free_routes->ensure_routes(destination);
    if (!get_delays().is_empty()) {
      routes->delayed_routes = solve_delayed_routes(router_.get_network(), router_.get_closures(state),
                                                    destination, *routes->free_routes, get_delays());
    }
    return routes;
  });
}

}  // namespace throng
