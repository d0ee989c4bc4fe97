#include "routing/router.h"

#include <algorithm>
#include <array>
#include <bit>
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
constexpr RandomPurpose kDelayPurpose = offset_purpose(RandomPurpose::kRoutingRules, 3);

/// Bounds on RouteState::interval_exponent. Every heading is revised at multiples of the longest interval.
constexpr int kMinIntervalExponent = 1;
constexpr int kMaxIntervalExponent = 7;
/// The share of Steering::straight_distance_mm that a pedestrian may cover between revisions.
constexpr float kStraightShare = 0.5F;
/// The same in a crowd, below kSteadySpeedPercent of its free speed, after a revision that kept the heading.
constexpr float kSteadyStraightShare = 1;
constexpr int32_t kSteadySpeedPercent = 70;
/// The interval doubles for each of these that its free speed in mm/s exceeds its step in mm by: below 45%,
/// 23% and 11% of its free speed.
constexpr std::array<int32_t, 3> kSlowSpeedRatios = {22, 44, 88};
/// From this Entity::stall on, a pedestrian is revised every 2^kStalledIntervalExponent ticks or sooner.
constexpr uint8_t kRevisionStall = 8;
constexpr int kStalledIntervalExponent = 4;

/// The neighbour count at which each level of RouteState::crowding begins.
constexpr std::array<uint32_t, 4> kCrowdingThresholds = {0, 4, 10, 20};
/// The neighbour counts at which RouteState::is_enclosed ends and begins.
constexpr std::array<uint32_t, 2> kEnclosedCounts = {55, 70};
/// By crowding: the share of a passage's spare width over which lanes are distributed.
constexpr std::array<float, 4> kLaneShares = {0, 0.45F, 0.75F, 1};
/// By crowding: Walker::street_scale, outside dense queues.
constexpr std::array<float, 4> kStreetScales = {0, 0.6F, 0.8F, 0.95F};
/// By crowding: the error of the heading that is left uncorrected.
constexpr std::array<Angle, 4> kHeadingTolerances = {200, 400, 600, 700};
/// From this Entity::stall on, a pedestrian gives up its lane.
constexpr uint8_t kLaneStall = 40;

/// A pedestrian in a crowd queues below this share of its free speed.
constexpr int32_t kQueueSpeedPercent = 60;
/// A queueing pedestrian considers a detour every kDetourInterval ticks, or once in kDetourReviewPeriod such
/// intervals during one.
constexpr Tick kDetourInterval = 64;
constexpr uint32_t kDetourReviewPeriod = 2;

/// At multiples of this, RouteState::delay rises with a probability of a half or falls.
constexpr Tick kDelayInterval = 1 << kMaxIntervalExponent;
/// It tries a variant only below this share of its free speed, and so not once it has passed the bottleneck.
constexpr int32_t kJamSpeedPercent = 30;
/// With fewer neighbours, a queueing pedestrian is at the edge of its queue.
constexpr uint32_t kEdgeNeighborCount = 75;

/// A pedestrian stops this near its position in a zone, and farther from it the longer it is stalled.
constexpr float kZoneArrivalMm = 500;
constexpr float kZoneArrivalMmPerStall = 300;
/// On its way there it tries a better position at most this often.
constexpr Tick kZoneTrialInterval = 16;
/// While it is stalled, it reviews its position only this often.
constexpr Tick kStalledChoiceInterval = 64;

/// The destinations to try, in order: whether through gaps that the body only just fits, and whether to any
/// exit.
constexpr std::array<std::pair<bool, bool>, 4> kExitChoices = {
    {{false, false}, {false, true}, {true, false}, {true, true}}};

int32_t compute_squared_speed(const Entity& agent) {
  return agent.vx * agent.vx + agent.vy * agent.vy;
}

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
    walker_ = {.position = {agent.position.x, agent.position.y},
               .cell = agent.location,
               .heading = agent.heading * kAnglePerHeading,
               .radius_mm = static_cast<float>(cohort_.max_radius_mm),
               .lane = convert_to_share(traits_),
               .spread = kLaneShares[state_.crowding],
               .is_enclosed = state_.is_enclosed != 0,
               .street_scale = state_.is_enclosed != 0 ? 1 : kStreetScales[state_.crowding]};
    if (agent.stall >= kLaneStall) walker_.drop_lane();
  }

  void revise_route() {
    review_delay();
    const std::span<const Via> vias = world_.get_population().get_vias(cohort_);
    while (agent_.stage < vias.size() && !pursue_zone(vias[agent_.stage])) {
      ++agent_.stage;
      state_.is_in_zone = 0;
      state_.variant = 0;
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
    const uint32_t detour = get_detour();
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
    return {index, static_cast<uint16_t>(min_gap_mm), kind, static_cast<uint8_t>(state_.variant),
            is_squeezing};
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
      state_.set_option(choose_detour(view_, destination, walker_, get_detour(), attitude, bits));
    }
    std::optional<Steering> steering;
    if (state_.get_option() != kNoIndex) {
      // A detour is valid only while the destination that it was chosen for has a route.
      if (compute_route_cost(view_, destination, walker_) == kInfiniteCost) return false;
      const RouteTarget detour = make_detour_destination(destination, get_detour());
      if (!is_inside(view_, detour)) steering = compute_steering(view_, detour, walker_);
      if (!steering) drop_detour();
    }
    if (!steering) steering = compute_steering(view_, destination, walker_);
    if (steering) apply_steering(*steering);
    return steering.has_value();
  }

  /// The bottleneck that it goes to instead of its cheapest route, or kNoIndex. Not for use in a zone.
  uint32_t get_detour() const {
    if (state_.get_option() == kNoIndex) return kNoIndex;
    return find_congruent_bottleneck(view_.get_graph(), walker_, state_.get_option(),
                                     RouteState::kOptionCount);
  }

  bool is_slowed_by_crowd(int32_t speed_percent) const {
    const int32_t step_mm = agent_.speed * speed_percent / (100 * kTicksPerSecond);
    return state_.crowding == 3 && compute_squared_speed(agent_) <= step_mm * step_mm;
  }

  bool is_queueing(int32_t speed_percent = kQueueSpeedPercent) const {
    // It is queueing only once it has been free to move for a while.
    return is_slowed_by_crowd(speed_percent) &&
           tick_ >= world_.get_population().draw_start_delay(cohort_, seed_, agent_.id) + kDetourInterval;
  }

  bool is_considering_detour() const {
    return tick_ % kDetourInterval == 0 && is_queueing() &&
           (state_.get_option() == kNoIndex ||
            reduce_random_bits(draw_random_bits(seed_, agent_.id, kDetourPurpose, tick_),
                               kDetourReviewPeriod) == 0);
  }

  /// Counts the time in queues, and tries a random variant of the routes when record_crowding asks for it.
  void review_delay() {
    if (state_.is_walking == 0 || state_.is_in_zone != 0) {
      state_.delay = 0;
    } else if (state_.delay > RouteState::kLongDelay) {
      state_.delay = RouteState::kLongDelay;
      RouteTarget destination = get_destination(state_.is_fallback != 0, false);
      destination.variant =
          reduce_random_bits(draw_random_bits(seed_, agent_.id, kDelayPurpose, tick_), kRouteVariantCount);
      if (destination.variant == state_.variant || !is_queueing(kJamSpeedPercent) ||
          is_inside(view_, destination) || !leads_out_of_queue(view_, destination, walker_)) {
        return;
      }
      state_.variant = destination.variant;
      --state_.delay;
      drop_detour();
    } else if (tick_ % kDelayInterval == 0) {
      if (!is_queueing()) {
        state_.delay -= state_.delay > 0 ? 1 : 0;
      } else if (state_.delay < RouteState::kLongDelay) {
        state_.delay += draw_random_bits(seed_, agent_.id, kDelayPurpose, tick_) & 1;
      }
    }
  }

  void wait_in_zone(uint32_t zone) {
    if (state_.is_in_zone != 0 && state_.is_walking == 0) return;
    const ZonePositions positions(view_, zone, walker_,
                                  draw_random_bits(seed_, agent_.id, kZonePurpose, agent_.stage));
    const uint32_t previous = state_.is_in_zone != 0 ? state_.get_option() : kNoIndex;
    // The frequent revisions of a stalled pedestrian are only for it to give up.
    const bool is_choice_due =
        previous == kNoIndex || agent_.stall < kRevisionStall || tick_ % kStalledChoiceInterval == 0;
    ZonePositions::Choice choice =
        is_choice_due ? positions.choose_position(previous)
                      : ZonePositions::Choice{previous, positions.compute_position(previous)};
    if (is_choice_due && tick_ % kZoneTrialInterval == 0)
      positions.try_candidate(mix_bits(traits_ + tick_) % ZonePositions::kCandidateCount, choice);
    state_.is_in_zone = 1;
    const FloatVector offset = compute_offset(walker_.position, choice.position);
    const float distance_mm = compute_length(offset);
    if (distance_mm < kZoneArrivalMm + kZoneArrivalMmPerStall * static_cast<float>(agent_.stall)) {
      stop_walking();
      return;
    }
    state_.set_option(choice.candidate);
    apply_steering({compute_angle(offset), distance_mm + 2 * kZoneArrivalMm});
  }

  void stop_walking() {
    state_.is_walking = 0;
    state_.interval_exponent = kMaxIntervalExponent;
    state_.set_option(kNoIndex);
  }

  void apply_steering(const Steering& steering) {
    const bool is_steady =
        state_.is_walking != 0 &&
        std::abs(wrap_angle(steering.direction - walker_.heading)) <= kHeadingTolerances[state_.crowding];
    if (!is_steady) agent_.heading = round_to_heading(steering.direction);
    state_.is_walking = 1;
    const float share = is_steady && state_.is_in_zone == 0 && is_slowed_by_crowd(kSteadySpeedPercent)
                            ? kSteadyStraightShare
                            : kStraightShare;
    const auto straight_ticks = static_cast<uint32_t>(
        share * kTicksPerSecond * steering.straight_distance_mm / std::max<float>(agent_.speed, 1));
    state_.interval_exponent = std::clamp(static_cast<int>(std::bit_width(straight_ticks)) - 1,
                                          kMinIntervalExponent, kMaxIntervalExponent);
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
    Decision decision(view, seed_, tick, agent);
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
  while (state.crowding < 3 && neighbor_count >= kCrowdingThresholds[state.crowding + 1]) ++state.crowding;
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
  const uint32_t cost = Decision(view, seed_, tick, copy).compute_remaining_cost();
  return cost == kInfiniteCost ? kNoIndex : cost;
}

}  // namespace throng
