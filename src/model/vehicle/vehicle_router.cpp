#include "model/vehicle/vehicle_router.h"

#include <algorithm>
#include <set>

#include "model/vehicle/road_queues.h"

namespace throng {
namespace {

constexpr size_t kMaxCachedComponentStateCount = 4;
/// A destination counts as used for one to two times this long after a query.
constexpr Tick kUsePeriodTicks = 400;
/// A node that takes over a busy road meets hundreds of destinations at once, and a whole cluster would wait
/// for their searches. So in a network of up to kMaxPresolvedSearchSize links times destinations, each table
/// also solves unused destinations, as many as kPresolvedSizePerTable allows.
constexpr uint64_t kMaxPresolvedSearchSize = uint64_t{1} << 26;
constexpr uint64_t kPresolvedSizePerTable = uint64_t{1} << 22;

}  // namespace

VehicleRouter::VehicleRouter(const RoadNetwork& network, const ClosableLayout& closables,
                             const RunDefinition& definition)
    : schedule_(definition), use_end_ticks_(network.destinations.size()) {
  std::vector<bool> is_road_exit(closables.exit_count);
  for (const Arrival& arrival : network.arrivals) {
    if (arrival.exit != kNoIndex) is_road_exit[arrival.exit] = true;
  }
  std::set<uint32_t> road_doors;
  for (const uint32_t road : network.entered_roads) {
    if (road >= closables.road_count) road_doors.insert(road - closables.road_count);
  }
  for (const DoorStop& stop : network.door_stops) road_doors.insert(stop.door - closables.road_count);
  for (const ArrivalDoor& entry : network.arrival_doors) road_doors.insert(entry.door - closables.road_count);
  std::map<ClosedObjects, uint32_t> state_indices;
  for (const ClosureState& state : schedule_.get_states()) {
    ClosedObjects closed;
    for (const uint32_t closable : state.list_closed()) {
      if (closable < closables.exit_count && is_road_exit[closable]) closed.exits.push_back(closable);
      if (closable >= closables.get_road_closable(0))
        closed.roads.push_back(closable - closables.get_road_closable(0));
    }
    for (const uint32_t door : road_doors) {
      if (state.is_closed(closables.get_door_closable(door)))
        closed.roads.push_back(closables.road_count + door);
    }
    const auto [entry, is_new] = state_indices.try_emplace(closed, states_.size());
    if (is_new) states_.push_back(std::move(closed));
    phase_states_.push_back(entry->second);
  }
  std::vector<RoadClosures> closures;
  for (uint32_t state = 0; state < states_.size(); ++state) closures.push_back(get_closures(state));
  detours_ = std::make_unique<const RoadDetours>(network, closures);
  door_closures_ = std::make_unique<const DoorClosures>(*detours_, closures);
}

bool VehicleRouter::is_state_constant(Tick first_tick, Tick last_tick) const {
  const auto phases = std::span(schedule_.get_phases()).first(schedule_.find_phase(last_tick) + 1);
  const uint32_t state = find_state(first_tick);
  return std::ranges::all_of(
      phases.subspan(schedule_.find_phase(first_tick)),
      [&](const ClosureSchedule::Phase& phase) { return phase_states_[phase.state_index] == state; });
}

std::shared_ptr<const std::vector<uint32_t>> VehicleRouter::find_components(uint32_t state) const {
  if (states_[state].roads.empty()) return nullptr;
  const std::scoped_lock lock(mutex_);
  if (const auto entry = components_.find(state); entry != components_.end()) return entry->second;
  if (components_.size() == kMaxCachedComponentStateCount) components_.clear();
  return components_[state] = std::make_shared<const std::vector<uint32_t>>(
             find_link_components(get_network(state), get_closures(state)));
}

void VehicleRouter::record_use(uint32_t destination, Tick tick) const {
  std::atomic<Tick>& end_tick = use_end_ticks_[destination];
  if (end_tick.load(std::memory_order_relaxed) < tick + kUsePeriodTicks)
    end_tick.store(tick + 2 * kUsePeriodTicks, std::memory_order_relaxed);
}

std::vector<uint32_t> VehicleRouter::list_presolved_destinations(Tick tick, uint32_t table_count) const {
  const uint64_t link_count = get_network(0).links.size();
  const uint64_t presolved_size = link_count * use_end_ticks_.size() <= kMaxPresolvedSearchSize
                                      ? table_count * kPresolvedSizePerTable
                                      : 0;
  std::vector<uint32_t> destinations;
  for (uint32_t destination = 0; destination < use_end_ticks_.size(); ++destination) {
    if (destination * link_count < presolved_size ||
        use_end_ticks_[destination].load(std::memory_order_relaxed) > tick)
      destinations.push_back(destination);
  }
  return destinations;
}

std::shared_ptr<const VehicleRoutes> VehicleRoutes::load_routes(
    const VehicleRouter& router, Tick first_tick, ByteSpan bytes,
    std::shared_ptr<const VehicleRoutes> recent_routes, ThreadPool& pool) {
  const uint32_t state = router.find_state(first_tick);
  std::shared_ptr<const VehicleRoutes> routes = std::move(recent_routes);
  if (!routes || routes->first_state_ != state || !std::ranges::equal(routes->bytes_, bytes))
    routes = std::make_shared<const VehicleRoutes>(router, state, bytes);
  const std::vector<uint32_t> destinations =
      router.list_presolved_destinations(first_tick, ++routes->table_count_);
  pool.run_loop(destinations.size(), [&](size_t index, size_t) {
    if (!routes->ensure_routes(state, destinations[index]).are_compiled_routes_valid)
      routes->ensure_costs(state, destinations[index]);
    if (routes->has_blocked_links()) routes->ensure_unblocked_costs(state, destinations[index]);
  });
  return routes;
}

VehicleRoutes::VehicleRoutes(const VehicleRouter& router, uint32_t first_state, ByteSpan bytes)
    : router_(router),
      first_state_(first_state),
      bytes_(bytes.begin(), bytes.end()),
      turn_delays_ms_(compute_turn_delays_ms(router.get_network(0), bytes)),
      blocked_links_(decode_blocked_links(router.get_network(0), bytes)),
      routes_(router.get_state_count()) {}

// Queues and closures only add time, so routes that have none are still the fastest.
bool VehicleRoutes::are_compiled_routes_valid(uint32_t state, uint32_t destination) const {
  if (has_blocked_links() || router_.has_changed_network(state)) return false;
  const RoadNetwork& network = router_.get_network(state);
  const RoadClosures closures = router_.get_closures(state);
  const auto is_arrival_open = [&](const Arrival& arrival) { return closures.is_exit_open(arrival.exit); };
  const auto is_turn_free = [&](uint32_t turn) {
    return (turn_delays_ms_.empty() || turn_delays_ms_[turn] == 0) && is_turn_open(network, turn, closures);
  };
  return std::ranges::all_of(network.get_arrivals(destination), is_arrival_open) &&
         std::ranges::all_of(network.get_open_routes(destination), [&](const RouteChoice& choice) {
           return std::ranges::all_of(choice.list_turns(), is_turn_free);
         });
}

const VehicleRoutes::DestinationRoutes& VehicleRoutes::ensure_routes(uint32_t state,
                                                                     uint32_t destination) const {
  const auto* state_routes = routes_[state].ensure_value([&] {
    return std::make_unique<LazyPointer<DestinationRoutes>[]>(router_.get_network(state).destinations.size());
  });
  return *state_routes[destination].ensure_value([&] {
    auto routes = std::make_unique<DestinationRoutes>();
    routes->are_compiled_routes_valid = are_compiled_routes_valid(state, destination);
    return routes;
  });
}

const RouteCosts& VehicleRoutes::ensure_costs(uint32_t state, uint32_t destination) const {
  return *ensure_routes(state, destination).costs.ensure_value([&] {
    return std::make_unique<RouteCosts>(router_.get_network(state), destination, router_.get_closures(state),
                                        turn_delays_ms_);
  });
}

const RouteCosts& VehicleRoutes::ensure_unblocked_costs(uint32_t state, uint32_t destination) const {
  return *ensure_routes(state, destination).unblocked_costs.ensure_value([&] {
    RoadClosures closures = router_.get_closures(state);
    closures.blocked_links = &blocked_links_;
    return std::make_unique<RouteCosts>(router_.get_network(state), destination, closures, turn_delays_ms_);
  });
}

const RouteCosts& VehicleRoutes::select_costs(uint32_t state, uint32_t destination, uint32_t link) const {
  if (has_blocked_links()) {
    const RouteCosts& costs = ensure_unblocked_costs(state, destination);
    if (costs.has_route_from(link, INT32_MAX)) return costs;
  }
  return ensure_costs(state, destination);
}

RouteChoice VehicleRoutes::find_choice(uint32_t state, uint32_t destination, uint32_t link,
                                       uint64_t driver_bits) const {
  if (ensure_routes(state, destination).are_compiled_routes_valid) {
    if (const RouteChoice* choice = router_.get_network(state).find_open_route(destination, link))
      return *choice;
  }
  return select_costs(state, destination, link).choose_turns(link, driver_bits);
}

}  // namespace throng
