#include "routing/router.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "routing/route_decision.h"
#include "routing/zone_position.h"

namespace throng {
namespace {

/// The interval doubles for each of these that its free speed in mm/s exceeds its step in mm by: below 45%,
/// 23% and 11% of its free speed.
constexpr std::array<int32_t, 3> kSlowSpeedRatios = {22, 44, 88};
/// The longest interval of a stalled pedestrian.
constexpr int kStalledIntervalExponent = 4;

/// The neighbour count at which each level of RouteState::crowding begins.
constexpr std::array<uint32_t, 4> kCrowdingThresholds = {0, 4, 10, 20};
/// The neighbour counts at which RouteState::is_enclosed ends and begins.
constexpr std::array<uint32_t, 2> kEnclosedCounts = {55, 70};
/// With fewer neighbours, a queueing pedestrian is at the edge of its queue.
constexpr uint32_t kEdgeNeighborCount = 75;

/// `tick_exponent` is the greatest interval exponent that is due. Free of branches, which would be
/// unpredictable.
bool is_revision_due(const Entity& agent, int tick_exponent) {
  const int64_t squared_speed = compute_squared_speed(agent);
  int exponent = static_cast<int>(get_route_state(agent).interval_exponent);
  for (const int32_t ratio : kSlowSpeedRatios) {
    exponent += static_cast<int>(squared_speed * ratio * ratio < int64_t{agent.speed} * agent.speed);
  }
  const int max_exponent = agent.stall >= kRevisionStall ? kStalledIntervalExponent : kMaxIntervalExponent;
  return std::min(exponent, max_exponent) <= tick_exponent;
}

/// Whether `agent`, which has a pending zone, has just entered it or has run out of time.
bool is_zone_status_changed(const World& world, Tick tick, const Entity& agent) {
  const Population& population = world.get_population();
  const Via& via = population.get_vias(population.cohorts[agent.cohort])[agent.stage];
  return tick >= via.until ||
         (get_route_state(agent).is_in_zone == 0 &&
          is_in_area(world.get_mesh(), agent.location, world.get_closables().exit_count + via.zone));
}

}  // namespace

struct RouteWorkspace::Caches {
  /// By phase modulo 2, since an event's step reads two phases, and a thread may alternate between ticks.
  std::array<RouteView, 2> views;

  RouteView& select_view(RouteCache& cache, uint32_t phase, Tick tick) {
    views[(phase + 1) % 2].release_if_expired(tick);
    views[phase % 2].select_phase(cache, phase, tick);
    return views[phase % 2];
  }
};

RouteWorkspace::RouteWorkspace() : caches_(std::make_unique<Caches>()) {}
RouteWorkspace::RouteWorkspace(RouteWorkspace&&) noexcept = default;
RouteWorkspace::~RouteWorkspace() = default;

Router::Router(std::shared_ptr<const World> world, const RunDefinition& definition)
    : world_(std::move(world)),
      seed_(definition.seed),
      cache_(std::make_unique<RouteCache>(*world_, definition)) {
  for (const Via& via : world_->get_population().vias) expiry_ticks_.push_back(via.until);
  std::ranges::sort(expiry_ticks_);
}

Router::~Router() = default;

void Router::steer_agents(Tick tick, std::span<Entity> entities, RouteWorkspace& workspace) const {
  RouteWorkspace::Caches& caches = workspace.get_caches();
  const uint32_t phase = cache_->get_schedule().find_phase(tick);
  const bool is_event_tick = phase > 0 && cache_->get_schedule().get_phases()[phase].first_tick == tick;
  const bool is_expiry_tick = std::ranges::binary_search(expiry_ticks_, tick);
  RouteView& view = caches.select_view(*cache_, phase, tick);
  RouteView& previous_view = is_event_tick ? caches.select_view(*cache_, phase - 1, tick) : view;
  const int tick_exponent = std::countr_zero(tick);
  // Most agents fail the first test below, which needs only their route state.
  const uint32_t max_exponent = is_event_tick || is_expiry_tick || tick_exponent >= kStalledIntervalExponent
                                    ? kMaxIntervalExponent
                                    : tick_exponent;
  for (Entity& agent : entities) {
    const RouteState state = get_route_state(agent);
    if (state.interval_exponent > max_exponent && state.has_zone == state.is_in_zone) [[likely]]
      continue;
    if (agent.get_kind() != EntityKind::kPedestrian) continue;
    const bool is_due = !state.is_initialized() || is_revision_due(agent, tick_exponent) ||
                        (state.has_zone != 0 && (is_expiry_tick || state.is_in_zone == 0) &&
                         is_zone_status_changed(*world_, tick, agent));
    if (!is_due && !is_event_tick) continue;
    RouteDecision decision(view, seed_, tick, agent);
    // An event leaves those whose routes it does not change exactly as they would be without it.
    const bool is_rerouted =
        is_event_tick && state.is_initialized() && decision.is_route_changed(previous_view);
    if (is_rerouted) decision.drop_detour();
    if (is_due || is_rerouted) decision.revise_route();
  }
}

void Router::record_crowding(Entity& agent, uint32_t neighbor_count, bool is_opposed) {
  constexpr uint32_t kHysteresisFactor = 3;
  RouteState state = get_route_state(agent);
  while (state.crowding < RouteState::kMaxCrowding &&
         neighbor_count >= kCrowdingThresholds[state.crowding + 1])
    ++state.crowding;
  if (neighbor_count * kHysteresisFactor < kCrowdingThresholds[state.crowding]) --state.crowding;
  state.is_enclosed =
      neighbor_count >= (state.is_enclosed != 0 ? kEnclosedCounts[0] : kEnclosedCounts[1]) ? 1 : 0;
  if (is_opposed && state.variant != 0) {
    // Mixed streams block each other in a dense crowd, and those who share variant 0 never oppose each other.
    state.variant = 0;
    state.delay = RouteState::kLongDelay;
    state.interval_exponent = kMinIntervalExponent;
  } else if (!is_opposed && state.delay == RouteState::kLongDelay && neighbor_count < kEdgeNeighborCount) {
    ++state.delay;
    state.interval_exponent = kMinIntervalExponent;
  }
  set_route_state(agent, state);
}

uint32_t Router::find_reached_exit(Tick tick, const Entity& agent) const {
  const RouteState state = get_route_state(agent);
  if (state.has_zone != 0 || !state.is_initialized()) return kNoIndex;
  const uint32_t exit_set =
      state.is_fallback != 0 ? 0 : world_->get_population().cohorts[agent.cohort].exit_set;
  return find_open_exit(*world_, cache_->get_schedule().get_state(tick), agent.location, exit_set);
}

uint32_t Router::compute_remaining_distance(Tick tick, const Entity& agent, RouteWorkspace& workspace) const {
  RouteView& view =
      workspace.get_caches().select_view(*cache_, cache_->get_schedule().find_phase(tick), tick);
  Entity copy = agent;
  const uint32_t cost = RouteDecision(view, seed_, tick, copy).compute_remaining_cost();
  return cost == kInfiniteCost ? kNoIndex : cost;
}

}  // namespace throng
