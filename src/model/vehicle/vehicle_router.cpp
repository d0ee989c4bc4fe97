#include "model/vehicle/vehicle_router.h"

#include <algorithm>
#include <map>
#include <set>

#include "entity/congestion_schedule.h"
#include "model/vehicle/road_queues.h"

namespace throng {

VehicleRouter::VehicleRouter(const World& world, const RunDefinition& definition)
    : network_(view_road_network(world.get_file())),
      first_cohort_(world.get_population().first_vehicle_cohort),
      seed_(definition.seed),
      schedule_(definition) {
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
}

const RouteSearchGraph& VehicleRouter::ensure_graph() const {
  return *graph_.ensure_value([&] { return std::make_unique<RouteSearchGraph>(network_); });
}

const RoadDelayRules& VehicleRouter::ensure_delay_rules() const {
  return *delay_rules_.ensure_value([&] { return std::make_unique<RoadDelayRules>(network_); });
}

VehicleRoutes::VehicleRoutes(const VehicleRouter& router, Tick first_tick, ByteSpan bytes,
                             const VehicleRoutes* recent_routes, ThreadPool& pool)
    : router_(router) {
  const uint32_t first_state = router.find_state(first_tick);
  RoadQueueSection section(bytes);
  blocked_lanes_ = std::move(section.blocked_lanes);
  // A change of the first state frees the solutions of the earlier ones.
  if (recent_routes != nullptr && recent_routes->solutions_->first_state == first_state &&
      std::ranges::equal(recent_routes->solutions_->queue_bytes, section.queue_bytes)) {
    solutions_ = recent_routes->solutions_;
  } else {
    const auto solutions = std::make_shared<Solutions>();
    solutions->first_state = first_state;
    solutions->queue_bytes.assign(section.queue_bytes.begin(), section.queue_bytes.end());
    if (!section.queue_bytes.empty())
      solutions->delays = router.ensure_delay_rules().compute_delays(
          decode_lane_queues(router.get_network(), section.queue_bytes));
    solutions->states = std::vector<LazyPointer<RouteSolutions>>(router.get_state_count());
    solutions_ = solutions;
  }
  // Every model has the initial table, also one that never steps.
  if (first_tick == 0) return;
  for (Tick tick = first_tick; tick < first_tick + kCongestionIntervalTicks; ++tick) {
    const uint32_t state = router.find_state(tick);
    solutions_->states[state].ensure_value([&] {
      return std::make_unique<RouteSolutions>(router.ensure_graph(), router.get_closures(state), get_delays(),
                                              pool);
    });
  }
}

const RouteSolutions& VehicleRoutes::ensure_solutions(uint32_t state) const {
  return *solutions_->states[state].ensure_value([&] {
    ThreadPool pool(1);
    return std::make_unique<RouteSolutions>(router_.ensure_graph(), router_.get_closures(state), get_delays(),
                                            pool);
  });
}

}  // namespace throng
