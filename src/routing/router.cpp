#include "routing/router.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "entity/congestion_schedule.h"
#include "routing/due_pedestrians.h"
#include "routing/route_decision.h"
#include "routing/route_readers.h"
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

static_assert(kPassageCheckTicks == 1 << kStalledIntervalExponent);
/// At one in this many checks of its passage, a pedestrian reviews it: as often as it is always revised.
constexpr uint32_t kChecksPerReview = (1 << kMaxIntervalExponent) / kPassageCheckTicks;
/// In a world with so many agents, pedestrians take only one in kThinningFactor of the samples, and in a
/// dense crowd of the reviews. Queues there hold thousands and last for minutes. Lone walkers do from
/// kMinLargeAgentCount on. The factor is a power of two.
constexpr uint32_t kMinThinnedAgentCount = 500000;
constexpr uint32_t kThinningFactor = 4;
/// It joins a queue this long before its pre-movement ends.
constexpr Tick kQueueLeadTicks = 300;
static_assert(kWakingLeadTicks >= kQueueLeadTicks + (1 << kMaxIntervalExponent) + Router::kCrowdingInterval,
              "a pedestrian counts its neighbours and is revised before it joins a queue");
/// The tolls change as often as the searches of a whole cluster visit at most this many anchors per table, or
/// kSolvedAnchorsPerAgent for each agent, and no single node more than kMaxAnchorsPerSolver: about 10 ms.
constexpr uint64_t kMinAnchorsPerTable = 2 << 20;
constexpr uint64_t kSolvedAnchorsPerAgent = 2;
constexpr uint64_t kMaxAnchorsPerSolver = 200'000;
/// Tolls that changed less often would be too old to use, so such a world has none.
constexpr uint32_t kMaxTollPeriod = 32;
/// Fewer destinations than this are solved side by side at the start of a period, with all of it to spare.
constexpr size_t kMinStaggeredCount = 16;
/// A destination is solved in advance if a step has read it this long before a table takes effect.
constexpr Tick kRecentUseTicks = 12 * kCongestionLagTicks;

/// Every process predicts the initial queues by itself, so it does only up to this many pedestrians and
/// anchors.
constexpr uint64_t kMaxPredictedAgentCount = 20000;
constexpr uint64_t kMaxPredictedAnchorCount = 250000;
constexpr uint32_t kInitialRoundCount = 8;

const QueueTable kEmptyTable;

/// Whether `agent` is a pedestrian that walks to a passage, or soon will.
bool is_heading_for_passage(const Entity& agent, Tick tick) {
  const RouteState state = get_route_state(agent);
  return agent.get_kind() == EntityKind::kPedestrian && state.is_in_zone == 0 && state.option != 0 &&
         has_started(agent, tick + kQueueLeadTicks);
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

/// Whether `agent` reviews its passage at the check in its own tick `own_tick`. The reviews are staggered by
/// ID, so that a queue changes gradually. Outside the dense crowds of a large world they coincide with a
/// revision instead, which reads the same routes.
bool is_review_due(const World& world, const Entity& agent, Tick own_tick) {
  const uint32_t check = own_tick / kPassageCheckTicks;
  const bool is_dense = get_route_state(agent).crowding == RouteState::kMaxCrowding;
  if (!is_dense && is_large_world(world)) return check % kChecksPerReview == 0;
  const uint32_t thinning = world.get_population().agent_count >= kMinThinnedAgentCount ? kThinningFactor : 1;
  return ((check + agent.id) & (kChecksPerReview * thinning - 1)) == 0;
}

/// `agent` takes part in one in this many samples.
uint32_t get_sample_thinning(const World& world, const Entity& agent) {
  const uint32_t min_agent_count =
      get_route_state(agent).crowding == 0 ? kMinLargeAgentCount : kMinThinnedAgentCount;
  return world.get_population().agent_count >= min_agent_count ? kThinningFactor : 1;
}

/// Whether `agent`, which has a pending zone, has just entered it or has run out of time.
bool is_zone_status_changed(const World& world, Tick tick, const Entity& agent) {
  const Population& population = world.get_population();
  const Via& via = population.get_vias(population.cohorts[agent.cohort])[agent.stage];
  return tick >= via.until ||
         (get_route_state(agent).is_in_zone == 0 &&
          is_in_area(world.get_mesh(), agent.location, world.get_closables().exit_count + via.zone));
}

DueWork find_due_work(const RouteView& view, Tick tick, bool is_expiry_tick, const Entity& agent) {
  const RouteState state = get_route_state(agent);
  const Tick own_tick = get_own_tick(view.get_world(), agent, tick);
  const bool is_checked = own_tick % kPassageCheckTicks == 0 && is_heading_for_passage(agent, tick);
  const Point2 position = {agent.position.x, agent.position.y};
  const RouteGraph& graph = view.get_graph();
  const bool has_crossed =
      is_checked &&
      is_past_passage(view.get_mesh(), graph, find_passage(graph, state, position), agent.location, position);
  // The tick of an event or an expiry must change nothing for a dormant pedestrian that it does not concern.
  const bool is_awake = !is_dormant(agent, tick);
  const bool may_enter_zone = is_awake && state.has_zone != 0 && state.is_in_zone == 0 &&
                              view.get_mesh().cells[agent.location].area_set != 0;
  return {has_crossed || !state.is_initialized() ||
              (is_awake && is_revision_due(agent, std::countr_zero(own_tick))) ||
              ((may_enter_zone || (is_expiry_tick && state.has_zone != 0)) &&
               is_zone_status_changed(view.get_world(), tick, agent)),
          is_checked && !has_crossed && is_review_due(view.get_world(), agent, own_tick)};
}

}  // namespace

struct RouteWorkspace::Caches {
  AlignedVector<int32_t> due_indices;
  std::vector<RouteReader> readers;
  /// An event's step reads two closure states, and a thread may alternate between ticks.
  std::array<RouteView, 2> views;
  size_t last_index = 0;

  /// Leaves the view of the last call valid, unless it has the same `state`.
  RouteView& select_view(RouteCache& cache, const ClosureState& state, const QueueTable& table, Tick tick) {
    if (!views[last_index].is_view_of(cache, state)) last_index = 1 - last_index;
    views[1 - last_index].release_if_expired(tick);
    views[last_index].select_step(cache, state, table, tick);
    return views[last_index];
  }
};

RouteWorkspace::RouteWorkspace() : caches_(std::make_unique<Caches>()) {}
RouteWorkspace::RouteWorkspace(RouteWorkspace&&) noexcept = default;
RouteWorkspace::~RouteWorkspace() = default;

Router::Router(std::shared_ptr<const World> world, const RunDefinition& definition)
    : world_(std::move(world)),
      doors_(world_->get_file()),
      seed_(definition.seed),
      schedule_(definition),
      cache_(std::make_shared<RouteCache>(*world_)) {
  const uint64_t anchors_per_table =
      std::max(kMinAnchorsPerTable, kSolvedAnchorsPerAgent * world_->get_population().agent_count);
  toll_period_ += std::max(count_solved_anchors() / anchors_per_table,
                           cache_->get_graph().anchors.size() / kMaxAnchorsPerSolver);
  for (const Via& via : world_->get_population().vias) expiry_ticks_.push_back(via.until);
  std::ranges::sort(expiry_ticks_);
}

Router::Router(const Router& base, const RunDefinition& definition) : Router(base) {
  schedule_ = ClosureSchedule(definition);
}

Router::~Router() = default;

uint64_t Router::count_solved_anchors() const {
  return sum_area_counts(*world_, get_destinations(), cache_->get_graph().anchors.size());
}

std::span<const UsualDestination> Router::get_destinations() const {
  return cache_->get_destinations();
}

const FieldContext& Router::get_field_context() const {
  return cache_->get_field_context();
}

void Router::share_searches() const {
  cache_->has_shared_searches = true;
}

void Router::review_initial_passages(uint32_t round, const QueueTable& table, std::span<Entity> entities,
                                     RouteWorkspace& workspace) const {
  RouteView& view = workspace.get_caches().select_view(*cache_, schedule_.get_state(0), table, 0);
  for (Entity& agent : entities) {
    // These counters are no ticks, which later reviews use.
    if (is_heading_for_passage(agent, 0)) RouteDecision(view, seed_, 0, agent).review_passage(~round);
  }
}

QueueTable Router::predict_initial_table(const std::function<std::vector<Entity>()>& create_entities) const {
  uint64_t agent_count = 0;
  for (const Cohort& cohort : world_->get_population().cohorts)
    agent_count += cohort.kind == Cohort::Kind::kGroup ? cohort.count : 0;
  if (agent_count > kMaxPredictedAgentCount ||
      count_destinations(*world_) * cache_->get_graph().anchors.size() > kMaxPredictedAnchorCount)
    return {};
  std::vector<Entity> entities = create_entities();
  RouteWorkspace workspace;
  ThreadPool pool(1);
  steer_agents(0, kEmptyTable, entities, workspace);
  std::vector<QueueTable> rounds;
  for (;;) {
    KeyedSums sums;
    sample_queues(0, entities, workspace, sums);
    QueueTable table = load_table(0, encode_table(0, sums.combine_terms(), {}), pool);
    if (table.is_empty() || rounds.size() == kInitialRoundCount) {
      table.initial_rounds = std::move(rounds);
      return table;
    }
    review_initial_passages(rounds.size(), table, entities, workspace);
    rounds.push_back(std::move(table));
  }
}

void Router::steer_agents(Tick tick, const QueueTable& table, std::span<Entity> entities,
                          RouteWorkspace& workspace) const {
  if (tick == 0 && !table.initial_rounds.empty()) {
    steer_agents(0, kEmptyTable, entities, workspace);
    for (uint32_t round = 0; round < table.initial_rounds.size(); ++round)
      review_initial_passages(round, table.initial_rounds[round], entities, workspace);
  }
  RouteWorkspace::Caches& caches = workspace.get_caches();
  const uint32_t phase = schedule_.find_phase(tick);
  const bool is_event_tick = phase > 0 && schedule_.get_phases()[phase].first_tick == tick;
  const bool is_expiry_tick = std::ranges::binary_search(expiry_ticks_, tick);
  RouteView& previous_view =
      caches.select_view(*cache_, schedule_.get_state(is_event_tick ? tick - 1 : tick), table, tick);
  RouteView& view =
      is_event_tick ? caches.select_view(*cache_, schedule_.get_state(tick), table, tick) : previous_view;
  caches.readers.clear();
  const auto add_reader = [&](uint32_t index) {
    const DueWork work = find_due_work(view, tick, is_expiry_tick, entities[index]);
    if (work.is_revision_due || work.is_review_due || is_event_tick)
      caches.readers.push_back({entities[index].location, index, work});
  };
  if (is_event_tick || is_expiry_tick) {
    for (uint32_t index = 0; index < entities.size(); ++index) {
      if (entities[index].get_kind() == EntityKind::kPedestrian) add_reader(index);
    }
  } else {
    constexpr size_t kPrefetchDistance = 8;
    const std::span<const int32_t> indices =
        list_due_pedestrians(*world_, tick, entities, caches.due_indices);
    for (size_t row = 0; row < indices.size(); ++row) {
      const auto get_later = [&](size_t stage) -> const Entity& {
        return entities[indices[std::min(row + stage * kPrefetchDistance, indices.size() - 1)]];
      };
      __builtin_prefetch(&view.get_graph().cell_slots[get_later(2).location]);
      const Entity& later = get_later(1);
      __builtin_prefetch(&view.get_graph().get_cell_patch(later.location).room);
      // The address only, since the option may be no passage.
      const std::span<const Passage> passages = view.get_graph().passages;
      prefetch_bytes(passages.data() + std::min<size_t>(get_route_state(later).get_option(), passages.size()),
                     offsetof(Passage, first_anchor));
      add_reader(indices[row]);
    }
  }
  visit_route_readers(view, entities, caches.readers, [&](const RouteReader& reader) {
    Entity& agent = entities[reader.index];
    const RouteState state = get_route_state(agent);
    const Tick own_tick = get_own_tick(*world_, agent, tick);
    bool is_due = reader.work.is_revision_due;
    RouteDecision decision(view, seed_, tick, agent);
    // An event leaves those whose routes it does not change exactly as they would be without it.
    if (is_event_tick && state.is_initialized() &&
        (decision.restore_skipped_zone(previous_view) || decision.is_route_changed(previous_view))) {
      decision.drop_passage();
      is_due = true;
    } else if (reader.work.is_review_due &&
               (decision.review_passage(tick) || get_own_tick(*world_, agent, tick) != own_tick)) {
      is_due = true;
    }
    if (is_due) {
      decision.revise_route();
    } else if (is_event_tick) {
      decision.update_trapped_flag_in_zone();
    }
  });
}

void Router::sample_queues(Tick tick, std::span<const Entity> entities, RouteWorkspace& workspace,
                           KeyedSums& sums) const {
  RouteWorkspace::Caches& caches = workspace.get_caches();
  RouteView& view = caches.select_view(*cache_, schedule_.get_state(tick), kEmptyTable, tick);
  caches.readers.clear();
  for (uint32_t index = 0; index < entities.size(); ++index) {
    const Entity& agent = entities[index];
    if (((agent.id + tick / kCongestionIntervalTicks) & (get_sample_thinning(*world_, agent) - 1)) == 0 &&
        is_heading_for_passage(agent, tick))
      caches.readers.push_back({agent.location, index});
  }
  visit_route_readers(view, entities, caches.readers, [&](const RouteReader& reader) {
    Entity agent = entities[reader.index];
    RouteDecision(view, seed_, tick, agent).sample_queue(get_sample_thinning(*world_, agent), sums);
  });
}

Bytes Router::encode_table(uint32_t index, std::span<const KeyedSums::Entry> sums,
                           ByteSpan previous_bytes) const {
  const ClosureState& state = cache_->intern_state(schedule_.get_state(index * kCongestionIntervalTicks));
  const TollUpdate periodic_update =
      index % toll_period_ == 0 && toll_period_ <= kMaxTollPeriod ? TollUpdate::kAnnounce : TollUpdate::kKeep;
  return encode_queue_table(sums, *cache_->get_capacities(state), previous_bytes,
                            toll_period_ == 1 ? TollUpdate::kReplace : periodic_update);
}

QueueTable Router::load_table(Tick first_tick, ByteSpan bytes, ThreadPool& pool) const {
  QueueTable table(bytes, cache_->get_graph().passages.size());
  table.routes = cache_->share_tolled_routes(table.toll_bytes);
  if (table.routes != nullptr) table.tolls = table.routes->get_tolls();
  table.announced_routes = cache_->share_tolled_routes(table.announced_toll_bytes);
  const std::vector<FieldKind> kinds = list_field_kinds(table, first_tick);
  for (const FieldKind& kind : kinds) {
    if (!table.is_empty() && !kind.is_announced) cache_->get_capacities(*kind.state);
  }
  std::vector<std::shared_ptr<const OnwardRoutes>> used_routes;
  for (const RouteCache::Use& use : cache_->list_uses(first_tick - std::min(first_tick, kRecentUseTicks))) {
    if (cache_->has_shared_searches && !use.destination.is_squeezing) continue;
    for (const FieldKind& kind : kinds) {
      if ((use.has_tolls || kind.routes == nullptr) && is_field_due(kind, use.destination, first_tick))
        used_routes.push_back(
            cache_->get_onward_routes(use.destination, kind.routes, *kind.state, first_tick));
    }
  }
  pool.run_loop(used_routes.size(),
                [&](size_t index, size_t) { used_routes[index]->get_costs().solve_area(); });
  return table;
}

std::vector<Router::FieldKind> Router::list_field_kinds(const QueueTable& table, Tick first_tick) const {
  std::vector<FieldKind> kinds;
  const auto add_kind = [&](const TolledRoutes* routes, Tick state_tick, Tick read_tick, bool is_announced) {
    kinds.push_back(
        {routes, &cache_->intern_state(schedule_.get_state(state_tick)), read_tick, is_announced});
  };
  const std::vector<ClosureSchedule::Phase>& phases = schedule_.get_phases();
  const uint32_t first_phase = schedule_.find_phase(first_tick);
  // The step of an event compares its routes with those of the previous state.
  if (first_phase > 0 && phases[first_phase].first_tick == first_tick)
    add_kind(nullptr, first_tick - 1, first_tick, false);
  const uint32_t last_phase = schedule_.find_phase(get_table_end_tick(first_tick) - 1);
  for (uint32_t phase = first_phase; phase <= last_phase; ++phase) {
    const Tick tick = std::max(first_tick, phases[phase].first_tick);
    add_kind(nullptr, tick, tick, false);
    if (table.routes != nullptr) add_kind(table.routes.get(), tick, tick, false);
  }
  if (table.announced_routes != nullptr) {
    const Tick tick = first_tick + (toll_period_ - get_period_offset(first_tick)) * kCongestionIntervalTicks;
    add_kind(nullptr, tick, tick, true);
    add_kind(table.announced_routes.get(), tick, tick, true);
  }
  return kinds;
}

uint32_t Router::get_period_offset(Tick first_tick) const {
  return (count_effective_tables(first_tick) - 1) % toll_period_;
}

bool Router::is_field_due(const FieldKind& kind, const RouteTarget& destination, Tick first_tick) const {
  const size_t table_count =
      std::min<size_t>(1 + get_destinations().size() / kMinStaggeredCount, toll_period_);
  return !kind.is_announced || destination.index % table_count == get_period_offset(first_tick);
}

std::vector<TableField> Router::list_fields(const QueueTable& table, Tick first_tick) const {
  std::vector<TableField> fields;
  const std::span<const UsualDestination> destinations = get_destinations();
  for (const FieldKind& kind : list_field_kinds(table, first_tick)) {
    for (uint32_t index = 0; index < destinations.size(); ++index) {
      if (!is_field_due(kind, destinations[index].target, first_tick)) continue;
      const auto routes =
          cache_->get_onward_routes(destinations[index].target, kind.routes, *kind.state, first_tick);
      fields.push_back({index, kind.first_tick, {routes, &routes->get_costs()}});
    }
  }
  return fields;
}

void Router::record_crowding(Entity& agent, uint32_t neighbor_count) {
  constexpr uint32_t kHysteresisFactor = 3;
  RouteState state = get_route_state(agent);
  while (state.crowding < RouteState::kMaxCrowding &&
         neighbor_count >= kCrowdingThresholds[state.crowding + 1])
    ++state.crowding;
  if (neighbor_count * kHysteresisFactor < kCrowdingThresholds[state.crowding]) --state.crowding;
  state.is_enclosed =
      neighbor_count >= (state.is_enclosed != 0 ? kEnclosedCounts[0] : kEnclosedCounts[1]) ? 1 : 0;
  set_route_state(agent, state);
}

uint32_t Router::find_reached_exit(Tick tick, const Entity& agent) const {
  const RouteState state = get_route_state(agent);
  if (state.has_zone != 0 || !state.is_initialized()) return kNoIndex;
  const uint32_t exit_set =
      state.is_fallback != 0 ? 0 : world_->get_population().cohorts[agent.cohort].exit_set;
  return find_open_exit(*world_, doors_, schedule_.get_state(tick), agent.location,
                        {agent.position.x, agent.position.y}, exit_set);
}

uint32_t Router::compute_remaining_distance(Tick tick, const Entity& agent, RouteWorkspace& workspace) const {
  RouteView& view = workspace.get_caches().select_view(*cache_, schedule_.get_state(tick), kEmptyTable, tick);
  Entity copy = agent;
  const uint32_t cost = RouteDecision(view, seed_, tick, copy).compute_remaining_cost();
  return cost == kInfiniteCost ? kNoIndex : cost;
}

}  // namespace throng
