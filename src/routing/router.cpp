#include "routing/router.h"

#include <algorithm>
#include <array>
#include <utility>

#include "routing/detour.h"
#include "routing/route_state.h"
#include "routing/zone_position.h"
#include "world/random.h"

namespace throng {
namespace {

constexpr RandomPurpose kTraitsPurpose = offset_purpose(RandomPurpose::kRoutingRules, 0);
constexpr RandomPurpose kZonePurpose = offset_purpose(RandomPurpose::kRoutingRules, 1);
constexpr RandomPurpose kDetourPurpose = offset_purpose(RandomPurpose::kRoutingRules, 2);

/// Ticks between revisions, by Pace and then by how many of kSpeedClassesMmPerTick the pedestrian exceeds.
constexpr std::array<std::array<Tick, 3>, 4> kRevisionIntervals = {
    {{8, 4, 2}, {16, 8, 4}, {32, 32, 16}, {64, 64, 64}}};
constexpr std::array<int32_t, 2> kSpeedClassesMmPerTick = {20, 60};
/// The free walking time to a turn from which each Pace after the first applies.
constexpr std::array<float, 3> kPaceSeconds = {1.0F, 3.2F, 9.0F};
/// Every heading is revised at multiples of this.
constexpr Tick kMaxRevisionInterval = 64;
/// A pedestrian with a positive Entity::stall is revised at least this often.
constexpr Tick kStalledRevisionInterval = 16;

/// The neighbour count at which each level of RouteState::crowding begins.
constexpr std::array<uint32_t, 4> kCrowdingThresholds = {0, 4, 10, 20};
/// The neighbour counts at which RouteState::is_enclosed ends and begins.
constexpr std::array<uint32_t, 2> kEnclosedCounts = {55, 70};
/// By crowding: the share of a passage's spare width over which lanes are distributed.
constexpr std::array<float, 4> kLaneShares = {0, 0.45F, 0.75F, 0.85F};
/// By crowding: Walker::street_scale.
constexpr std::array<float, 4> kStreetScales = {0, 0.6F, 0.8F, 0.9F};
constexpr float kEnclosedStreetScale = 0.95F;
/// By crowding: the error of the heading that is left uncorrected.
constexpr std::array<Angle, 4> kHeadingTolerances = {200, 400, 600, 700};
/// From this Entity::stall on, a pedestrian gives up its lane.
constexpr uint8_t kLaneStall = 40;

/// A queueing pedestrian considers a detour every kMaxRevisionInterval ticks, or once in this many during
/// one.
constexpr uint32_t kDetourReviewPeriod = 5;

/// A pedestrian stops this near its position in a zone, and farther from it the longer it is stalled.
constexpr float kZoneArrivalMm = 500;
constexpr float kZoneArrivalMmPerStall = 300;

/// The destinations to try, in order: whether through gaps that the body only just fits, and whether to any
/// exit.
constexpr std::array<std::pair<bool, bool>, 4> kExitChoices = {
    {{false, false}, {false, true}, {true, false}, {true, true}}};

int32_t compute_squared_speed(const Entity& agent) {
  return agent.vx * agent.vx + agent.vy * agent.vy;
}

bool is_revision_due(const Entity& agent, Tick tick) {
  const int32_t squared_speed = compute_squared_speed(agent);
  int speed_class = 0;
  for (const int32_t speed : kSpeedClassesMmPerTick) speed_class += squared_speed > speed * speed ? 1 : 0;
  const Tick interval = kRevisionIntervals[get_route_state(agent).pace][speed_class];
  return (tick & (interval - 1) & (agent.stall > 0 ? kStalledRevisionInterval - 1 : kNoTick)) == 0;
}

/// Bit i is set when some pedestrian with Pace i may be due at `tick`.
uint32_t find_due_paces(Tick tick) {
  uint32_t paces = 0;
  for (size_t pace = 0; pace < kRevisionIntervals.size(); ++pace) {
    paces |= (tick & (std::min(kRevisionIntervals[pace].back(), kStalledRevisionInterval) - 1)) == 0
                 ? 1U << pace
                 : 0;
  }
  return paces;
}

float convert_to_share(uint64_t bits) {
  return static_cast<float>(static_cast<uint16_t>(bits)) / 65535;
}

/// The first open exit of `exit_set` that contains `cell`, or kNoIndex.
uint32_t find_open_exit(const World& world, const ClosureState& state, uint32_t cell, uint32_t exit_set) {
  for (const uint32_t area : world.get_mesh().get_areas(cell)) {
    if (area < world.get_closables().exit_count &&
        !state.is_closed(world.get_closables().get_exit_closable(area)) &&
        std::ranges::binary_search(world.get_population().get_exits(exit_set), area)) {
      return area;
    }
  }
  return kNoIndex;
}

/// The decisions of one pedestrian in one step.
class Decision {
 public:
  Decision(RouteView& view, uint64_t seed, Tick tick, Entity& agent)
      : view_(view),
        world_(view.get_world()),
        cohort_(world_.get_population().cohorts[agent.cohort]),
        seed_(seed),
        tick_(tick),
        agent_(agent),
        state_(get_route_state(agent)),
        traits_(draw_random_bits(seed, agent.id, kTraitsPurpose)) {
    walker_ = {
        .position = {agent.position.x, agent.position.y},
        .cell = agent.location,
        .heading = agent.heading * kAnglePerHeading,
        .radius_mm = static_cast<float>(cohort_.max_radius_mm),
        .lane = convert_to_share(traits_),
        .spread = kLaneShares[state_.crowding],
        .is_enclosed = state_.is_enclosed != 0,
        .street_scale = state_.is_enclosed != 0 ? kEnclosedStreetScale : kStreetScales[state_.crowding]};
    if (agent.stall >= kLaneStall) walker_.drop_lane();
  }

  void revise_route() {
    const std::span<const Via> vias = world_.get_population().get_vias(cohort_);
    while (agent_.stage < vias.size() && !pursue_zone(vias[agent_.stage])) {
      ++agent_.stage;
      state_.is_in_zone = 0;
      state_.set_option(kNoIndex);
    }
    state_.has_zone = agent_.stage < vias.size() ? 1 : 0;
    bool has_route = state_.has_zone != 0;
    for (const auto& [is_squeezing, is_fallback] : kExitChoices) {
      if (has_route) break;
      state_.is_fallback = is_fallback ? 1 : 0;
      has_route = pursue_exits(get_destination(is_fallback, is_squeezing));
    }
    if (!has_route) stop_walking();
    agent_.flags = has_route ? agent_.flags & ~Entity::kTrappedFlag : agent_.flags | Entity::kTrappedFlag;
    state_.is_initialized = 1;
    set_route_state(agent_, state_);
  }

  /// Whether the closures of this step, against those of `previous`, change a route that the pedestrian uses.
  bool is_route_changed(RouteView& previous) {
    const auto is_changed = [&](auto&& compute_value) {
      constexpr int64_t kRoundingMm = 2;
      return std::abs(int64_t{compute_value(previous)} - compute_value(view_)) > kRoundingMm;
    };
    if (state_.is_in_zone != 0) return false;
    const RouteTarget usual = get_destination(false, false);
    const uint32_t patch = view_.get_graph().cell_slots[walker_.cell].patch;
    const PatchRoutes& routes = view_.get_routes(usual, patch);
    if (&routes == &previous.get_routes(usual, patch) && routes.has_route() &&
        state_.get_option() == kNoIndex)
      return false;
    const RouteTarget destination = select_destination(view_).first;
    if (destination.get_key() != select_destination(previous).first.get_key() ||
        is_changed([&](RouteView& view) { return compute_cost(view, destination); })) {
      return true;
    }
    const uint32_t detour = state_.get_option();
    return detour != kNoIndex &&
           (is_changed([&](RouteView& view) {
              return compute_cost(view, make_detour_destination(destination, detour));
            }) ||
            is_changed([&](RouteView& view) { return compute_onward_cost(view, destination, detour); }));
  }

  void drop_detour() { state_.set_option(kNoIndex); }

  uint32_t compute_remaining_cost() { return select_destination(view_).second; }

 private:
  /// A crowd can push a body through a gap that no route uses; `is_squeezing` allows the way back.
  RouteTarget make_destination(RouteTarget::Kind kind, uint32_t index, bool is_squeezing) const {
    constexpr int32_t kRoundingMm = 3;
    const uint32_t min_gap_mm =
        is_squeezing ? 2 * world_.get_population().draw_radius_mm(cohort_, seed_, agent_.id) - kRoundingMm
                     : compute_min_gap_mm(cohort_.max_radius_mm);
    return {index, static_cast<uint16_t>(min_gap_mm), kind};
  }

  RouteTarget get_destination(bool is_fallback, bool is_squeezing) const {
    const std::span<const Via> vias = world_.get_population().get_vias(cohort_);
    return agent_.stage < vias.size()
               ? make_destination(RouteTarget::Kind::kZone, vias[agent_.stage].zone, is_squeezing)
               : make_destination(RouteTarget::Kind::kExitSet, is_fallback ? 0 : cohort_.exit_set,
                                  is_squeezing);
  }

  /// The first destination of the present stage that has a route in `view`, with its cost.
  std::pair<RouteTarget, uint32_t> select_destination(RouteView& view) const {
    std::pair<RouteTarget, uint32_t> result;
    for (const auto& [is_squeezing, is_fallback] : kExitChoices) {
      result.first = get_destination(is_fallback, is_squeezing);
      result.second = compute_cost(view, result.first);
      if (result.second != kInfiniteCost) break;
    }
    return result;
  }

  bool is_inside(const RouteView& view, const RouteTarget& destination) const {
    switch (destination.kind) {
      case RouteTarget::Kind::kExitSet:
        return find_open_exit(world_, view.get_state(), walker_.cell, destination.index) != kNoIndex;
      case RouteTarget::Kind::kZone:
        return is_in_area(world_.get_mesh(), walker_.cell,
                          world_.get_closables().exit_count + destination.index);
      case RouteTarget::Kind::kBottleneck: {
        const RouteGraph& graph = view.get_graph();
        const Port& port = graph.ports[graph.bottlenecks[destination.index].first_port];
        return graph.get_cell_patch(walker_.cell).room != graph.patches[port.patch].room;
      }
    }
    return false;
  }

  uint32_t compute_cost(RouteView& view, const RouteTarget& destination) const {
    return is_inside(view, destination) ? 0 : compute_route_cost(view, destination, walker_);
  }

  /// Returns false when the pedestrian is done with `via`.
  bool pursue_zone(const Via& via) {
    const RouteTarget destination = get_destination(false, false);
    if (tick_ >= via.until) return false;
    if (is_inside(view_, destination)) {
      if (via.until != kNoTick) wait_in_zone(via.zone);
      return via.until != kNoTick;
    }
    if (state_.is_in_zone != 0) state_.set_option(kNoIndex);
    state_.is_in_zone = 0;
    return walk_to(destination) || walk_to(get_destination(false, true));
  }

  /// Returns false when there is no route.
  bool pursue_exits(const RouteTarget& destination) {
    if (!is_inside(view_, destination)) return walk_to(destination);
    stop_walking();
    return true;
  }

  bool walk_to(const RouteTarget& destination) {
    if (is_considering_detour()) {
      const uint64_t bits = draw_random_bits(seed_, agent_.id, kDetourPurpose, tick_ + 1);
      const DetourAttitude attitude = {convert_to_share(traits_ >> 16), state_.is_enclosed != 0};
      state_.set_option(choose_detour(view_, destination, walker_, state_.get_option(), attitude, bits));
    }
    std::optional<Steering> steering;
    if (state_.get_option() != kNoIndex) {
      // A detour is valid only while the destination that it was chosen for has a route.
      if (compute_route_cost(view_, destination, walker_) == kInfiniteCost) return false;
      const RouteTarget detour = make_detour_destination(destination, state_.get_option());
      if (!is_inside(view_, detour)) steering = compute_steering(view_, detour, walker_);
      if (!steering) drop_detour();
    }
    if (!steering) steering = compute_steering(view_, destination, walker_);
    if (steering) apply_steering(*steering);
    return steering.has_value();
  }

  bool is_considering_detour() const {
    constexpr int32_t kQueueSpeedDivisor = 3 * kTicksPerSecond;
    const int32_t queue_speed = agent_.speed / kQueueSpeedDivisor;
    if (tick_ % kMaxRevisionInterval != 0 || state_.crowding < 3 ||
        compute_squared_speed(agent_) > queue_speed * queue_speed) {
      return false;
    }
    // It is queueing only once it has been free to move for a while.
    return tick_ >=
               world_.get_population().draw_start_delay(cohort_, seed_, agent_.id) + kMaxRevisionInterval &&
           (state_.get_option() == kNoIndex ||
            reduce_random_bits(draw_random_bits(seed_, agent_.id, kDetourPurpose, tick_),
                               kDetourReviewPeriod) == 0);
  }

  void wait_in_zone(uint32_t zone) {
    if (state_.is_in_zone != 0 && state_.is_walking == 0) return;
    const ZonePositions positions(view_, world_.get_closables().exit_count + zone, walker_,
                                  draw_random_bits(seed_, agent_.id, kZonePurpose, agent_.stage));
    uint32_t candidate = state_.is_in_zone != 0 ? state_.get_option() : kNoIndex;
    const uint32_t trial = mix_bits(traits_ + tick_) % ZonePositions::kCandidateCount;
    if (candidate == kNoIndex ||
        (candidate != ZonePositions::kOwnCell && !positions.is_reachable(candidate))) {
      candidate = positions.find_first_reachable();
    } else if (trial < candidate && positions.is_reachable(trial)) {
      candidate = trial;
    }
    state_.is_in_zone = 1;
    const FloatVector offset = compute_offset(walker_.position, positions.compute_position(candidate));
    const float distance_mm = compute_length(offset);
    if (distance_mm < kZoneArrivalMm + kZoneArrivalMmPerStall * static_cast<float>(agent_.stall)) {
      stop_walking();
      return;
    }
    state_.set_option(candidate);
    apply_steering({compute_angle(offset), distance_mm});
  }

  void stop_walking() {
    state_.is_walking = 0;
    state_.pace = static_cast<uint32_t>(Pace::kLongStraight);
    state_.set_option(kNoIndex);
  }

  void apply_steering(const Steering& steering) {
    if (state_.is_walking == 0 ||
        std::abs(wrap_angle(steering.direction - walker_.heading)) > kHeadingTolerances[state_.crowding]) {
      agent_.heading = round_to_heading(steering.direction);
    }
    state_.is_walking = 1;
    state_.pace = std::ranges::count_if(kPaceSeconds, [&](float seconds) {
      return steering.straight_distance_mm > seconds * static_cast<float>(agent_.speed);
    });
  }

  RouteView& view_;
  const World& world_;
  const Cohort& cohort_;
  uint64_t seed_;
  Tick tick_;
  Entity& agent_;
  RouteState state_;
  /// Constant for the pedestrian: its lane in the low 16 bits, then its tolerance of detours.
  uint64_t traits_;
  Walker walker_;
};

/// Tells whether pedestrians with a pending zone have entered or left it or have run out of time. Consecutive
/// pedestrians usually share the answer.
class ZoneMonitor {
 public:
  ZoneMonitor(const World& world, Tick tick) : world_(world), tick_(tick) {}

  bool is_status_changed(const Entity& agent) {
    const uint64_t key = uint64_t{agent.location} << 32 | uint64_t{agent.cohort} << 8 | agent.stage;
    if (key != std::exchange(key_, key)) {
      const Population& population = world_.get_population();
      const Via& via = population.get_vias(population.cohorts[agent.cohort])[agent.stage];
      is_expired_ = tick_ >= via.until;
      is_inside_ =
          is_in_area(world_.get_mesh(), agent.location, world_.get_closables().exit_count + via.zone);
    }
    return is_expired_ || is_inside_ != (get_route_state(agent).is_in_zone != 0);
  }

 private:
  const World& world_;
  Tick tick_;
  uint64_t key_ = UINT64_MAX;
  bool is_expired_ = false;
  bool is_inside_ = false;
};

}  // namespace

struct RouteWorkspace::Caches {
  RouteView view;
  /// The routes before the events of the step.
  RouteView previous_view;
};

RouteWorkspace::RouteWorkspace() : caches_(std::make_unique<Caches>()) {}
RouteWorkspace::RouteWorkspace(RouteWorkspace&&) noexcept = default;
RouteWorkspace::~RouteWorkspace() = default;

Router::Router(std::shared_ptr<const World> world, const RunDefinition& definition)
    : world_(std::move(world)),
      seed_(definition.seed),
      cache_(std::make_unique<RouteCache>(*world_, definition)) {}

Router::~Router() = default;

void Router::steer_agents(Tick tick, std::span<Entity> entities, RouteWorkspace& workspace) const {
  RouteWorkspace::Caches& caches = workspace.get_caches();
  const uint32_t phase = cache_->get_schedule().find_phase(tick);
  const bool is_event_tick = phase > 0 && cache_->get_schedule().get_phases()[phase].first_tick == tick;
  caches.view.select_phase(*cache_, phase, tick);
  if (is_event_tick) caches.previous_view.select_phase(*cache_, phase - 1, tick);
  ZoneMonitor zones(*world_, tick);
  const uint32_t due_paces = find_due_paces(tick);
  for (Entity& agent : entities) {
    if (agent.get_kind() != EntityKind::kPedestrian) continue;
    const RouteState state = get_route_state(agent);
    const bool is_due = state.is_initialized == 0 ||
                        (((due_paces >> state.pace) & 1) != 0 && is_revision_due(agent, tick)) ||
                        (state.has_zone != 0 && zones.is_status_changed(agent));
    if (!is_due && !is_event_tick) [[likely]]
      continue;
    Decision decision(caches.view, seed_, tick, agent);
    // An event leaves those whose routes it does not change exactly as they would be without it.
    const bool is_rerouted =
        is_event_tick && state.is_initialized != 0 && decision.is_route_changed(caches.previous_view);
    if (is_rerouted) decision.drop_detour();
    if (is_due || is_rerouted) decision.revise_route();
  }
}

void Router::record_crowding(Entity& agent, uint32_t neighbor_count) {
  constexpr uint32_t kHysteresisFactor = 3;
  RouteState state = get_route_state(agent);
  while (state.crowding < 3 && neighbor_count >= kCrowdingThresholds[state.crowding + 1]) ++state.crowding;
  if (neighbor_count * kHysteresisFactor < kCrowdingThresholds[state.crowding]) --state.crowding;
  state.is_enclosed =
      neighbor_count >= (state.is_enclosed != 0 ? kEnclosedCounts[0] : kEnclosedCounts[1]) ? 1 : 0;
  set_route_state(agent, state);
}

uint32_t Router::find_reached_exit(Tick tick, const Entity& agent) const {
  const RouteState state = get_route_state(agent);
  if (state.has_zone != 0 || state.is_initialized == 0) return kNoIndex;
  const uint32_t exit_set =
      state.is_fallback != 0 ? 0 : world_->get_population().cohorts[agent.cohort].exit_set;
  return find_open_exit(*world_, cache_->get_schedule().get_state(tick), agent.location, exit_set);
}

uint32_t Router::compute_remaining_distance(Tick tick, const Entity& agent, RouteWorkspace& workspace) const {
  RouteView& view = workspace.get_caches().view;
  view.select_phase(*cache_, cache_->get_schedule().find_phase(tick), tick);
  Entity copy = agent;
  const uint32_t cost = Decision(view, seed_, tick, copy).compute_remaining_cost();
  return cost == kInfiniteCost ? kNoIndex : cost;
}

}  // namespace throng
