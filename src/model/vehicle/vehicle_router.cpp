#include "model/vehicle/vehicle_router.h"

#include <algorithm>

#include "entity/congestion_schedule.h"
#include "model/vehicle/road_queues.h"

namespace throng {

VehicleRouter::VehicleRouter(const World& world, const RunDefinition& definition,
                             const ContraflowChange& change)
    : roads_(std::make_shared<const SharedRoads>(
          view_road_network(world.get_file()).select_network(change.network))),
      network_(roads_->network),
      population_(&world.get_population()),
      seed_(definition.seed),
      change_tick_(change.tick),
      events_(definition.events),
      schedule_(definition) {
  list_states();
}

std::shared_ptr<const VehicleRouter> VehicleRouter::add_closures(std::span<const Event> closures) const {
  RunDefinition definition = {.events = events_};
  for (const Event& closure : closures) definition.override_events(closure);
  const auto router = std::make_shared<VehicleRouter>(*this);
  router->schedule_ = ClosureSchedule(definition);
  router->events_ = std::move(definition.events);
  router->list_states();
  return router;
}

void VehicleRouter::list_states() {
  phase_states_.clear();
  states_.clear();
  const ClosureState road_closables = network_.collect_own_closables();
  for (const ClosureState& state : schedule_.get_states()) {
    ClosureState closures = state.get_intersection(road_closables);
    phase_states_.push_back(std::ranges::find(states_, closures) - states_.begin());
    if (phase_states_.back() == states_.size()) states_.push_back(std::move(closures));
  }
}

const RouteSearchGraph& VehicleRouter::ensure_graph() const {
  return *roads_->graph.ensure_value([&] { return std::make_unique<RouteSearchGraph>(network_); });
}

const RoadDelayRules& VehicleRouter::ensure_delay_rules() const {
  return *roads_->delay_rules.ensure_value([&] { return std::make_unique<RoadDelayRules>(network_); });
}

std::shared_ptr<const VehicleRouter> VehicleRoutes::make_table_router(
    const VehicleRoutes* recent_routes) const {
  if (full_exits_.empty()) return nullptr;
  const bool is_same = recent_routes != nullptr && &recent_routes->run_router_ == &run_router_ &&
                       recent_routes->full_exits_ == full_exits_;
  return is_same ? recent_routes->table_router_ : run_router_.add_closures(full_exits_);
}

VehicleRoutes::VehicleRoutes(const VehicleRouter& router, Tick first_tick, ByteSpan bytes,
                             std::span<const Event> full_exits, const VehicleRoutes* recent_routes,
                             ThreadPool& pool)
    : run_router_(router),
      full_exits_(full_exits.begin(), full_exits.end()),
      table_router_(make_table_router(recent_routes)),
      router_(table_router_ ? *table_router_ : router) {
  const uint32_t first_state = router_.find_state(first_tick);
  RoadQueueSection section(bytes);
  blocked_lanes_ = std::move(section.blocked_lanes);
  // A change of the first state frees the solutions of the earlier ones.
  if (recent_routes != nullptr && &recent_routes->router_ == &router_ &&
      recent_routes->solutions_->first_state == first_state &&
      std::ranges::equal(recent_routes->solutions_->queue_bytes, section.queue_bytes)) {
    solutions_ = recent_routes->solutions_;
  } else {
    const auto solutions = std::make_shared<Solutions>();
    solutions->first_state = first_state;
    solutions->queue_bytes.assign(section.queue_bytes.begin(), section.queue_bytes.end());
    if (!section.queue_bytes.empty())
      solutions->delays = router_.ensure_delay_rules().compute_delays(
          decode_lane_queues(router_.get_network(), section.queue_bytes));
    solutions->states = std::vector<LazyPointer<RouteSolutions>>(router_.get_state_count());
    solutions_ = solutions;
  }
  // Every model has the initial table, also one that never steps.
  if (first_tick == 0) return;
  for (Tick tick = first_tick; tick < first_tick + kCongestionIntervalTicks; ++tick) {
    const uint32_t state = router_.find_state(tick);
    solutions_->states[state].ensure_value([&] {
      return std::make_unique<RouteSolutions>(router_.ensure_graph(), router_.get_closures(state),
                                              get_delays(), pool);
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
