#include "shard/shard.h"

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>
#include <utility>

#include "shard/early_messages.h"
#include "shard/tick_schedule.h"
#include "world/driving_parameters.h"

namespace throng {

struct Shard::State {
  ShardContext context;
  std::function<void()> progress_listener;
  /// Guards the next five members.
  std::mutex mutex;
  EarlyMessages early_messages;
  /// The last tick whose output was taken, if there is one, and then the open ticks.
  std::deque<TickSchedule> ticks;
  /// The index in `ticks` of the first open tick.
  size_t first_open_index = 0;
  Tick sent_tick_count = 0;
  LoadMeter load_meter;
  /// Of the last open tick.
  Tick last_tick = 0;
  std::shared_ptr<const RegionSet> last_targets;
  /// Those whose sources and targets are the targets of the last open tick.
  std::map<ExchangeKind, std::shared_ptr<const TickPlan>> steady_plans;
  /// The first tick of the current map, until its batches have been formed from known entity counts.
  std::optional<Tick> estimated_tick;
  /// Of the first tick's sources, for use until a tick has finished.
  EntityCounts first_entity_counts;
  /// The last member, because its tasks use the others until it is destroyed.
  TaskGraph graph{context.pool, progress_listener};

  TickSchedule* find_tick(Tick tick) {
    const Tick index = ticks.empty() ? 0 : tick - ticks.front().get_computation().get_tick();
    return index < ticks.size() ? &ticks[index] : nullptr;
  }

  void open_tick(Tick tick, TickComputation::Kind kind, const std::shared_ptr<const TickPlan>& plan,
                 CongestionTablePointer table = nullptr) {
    const std::lock_guard lock(mutex);
    if (ticks.empty()) sent_tick_count = tick;
    last_tick = tick;
    last_targets = plan->targets;
    TickSchedule& schedule = ticks.emplace_back(graph, context, tick, kind, plan, std::move(table),
                                                ticks.empty() ? nullptr : &ticks.back());
    early_messages.deliver_messages(tick + 1, [&](const PeerMessage& message) {
      if (message.tick == tick) schedule.add_message(message);
    });
  }

  void open_first_tick(Tick tick, TickComputation::Kind kind, const std::shared_ptr<RegionSet>& sources,
                       const RegionMapPointer& map) {
    THRONG_CHECK(!last_targets);
    for (size_t index = 0; index < sources->regions.size(); ++index)
      first_entity_counts[sources->regions[index].key] = sources->states[index]->entities.size();
    sources->divide_into_batches(first_entity_counts, context.pool.get_thread_count());
    const std::shared_ptr<const RegionSet> targets = make_targets(map, *sources, first_entity_counts);
    if (map != sources->map) estimated_tick = tick;
    open_tick(tick, kind, make_plan(sources, targets, {true, is_decision_tick(tick)}));
  }

  std::shared_ptr<const RegionSet> make_targets(const RegionMapPointer& map, const RegionSet& sources,
                                                const EntityCounts& entity_counts) const {
    const auto targets = std::make_shared<RegionSet>(map, context.node, &sources);
    targets->divide_into_batches(entity_counts, context.pool.get_thread_count());
    targets->add_halo(context.model.get_reach());
    return targets;
  }

  std::shared_ptr<const TickPlan> make_plan(const std::shared_ptr<const RegionSet>& sources,
                                            const std::shared_ptr<const RegionSet>& targets,
                                            ExchangeKind kind) {
    if (sources != targets) {
      steady_plans.clear();
      return std::make_shared<const TickPlan>(context, sources, targets, kind);
    }
    std::shared_ptr<const TickPlan>& plan = steady_plans[kind];
    if (!plan) plan = std::make_shared<const TickPlan>(context, sources, targets, kind);
    return plan;
  }

  ExchangeKind choose_next_kind(const RegionMapPointer& map) const {
    const Tick tick = last_tick + 1;
    return {map != last_targets->map || tick % map->get_intervals().round_ticks == 0, is_decision_tick(tick)};
  }

  /// Whether the batches were formed from estimates, and the entity counts are known now.
  bool has_counted_entities() {
    const std::lock_guard lock(mutex);
    return estimated_tick && first_open_index > 0 &&
           ticks.front().get_computation().get_tick() >= *estimated_tick;
  }

  EntityCounts count_entities() {
    const std::lock_guard lock(mutex);
    return first_open_index > 0 ? ticks.front().get_computation().count_entities() : first_entity_counts;
  }

  /// Returns `sources` itself while the map and the batches stay.
  std::shared_ptr<const RegionSet> choose_targets(Tick tick, std::shared_ptr<const RegionSet> sources,
                                                  const RegionMapPointer& map) {
    if (map == sources->map && !has_counted_entities()) return sources;
    const EntityCounts entity_counts = count_entities();
    estimated_tick = map != sources->map ? std::optional(tick) : std::nullopt;
    if (!estimated_tick && !sources->needs_new_batches(entity_counts, context.pool.get_thread_count()))
      return sources;
    return make_targets(map, *sources, entity_counts);
  }

  /// Requires the lock.
  void take_output(std::vector<ShardOutput>& outputs) {
    TickSchedule& schedule = ticks[first_open_index];
    ShardOutput& output = outputs.emplace_back(schedule.take_output(context.pool.get_thread_count()));
    const TickPlan& plan = *schedule.get_computation().get_plan();
    load_meter.add_tick(output.tick, schedule.get_computation().get_load(),
                        plan.targets->map->get_intervals().round_ticks,
                        first_open_index == 0 || plan.sources->map != plan.targets->map);
    if (output.load) load_meter.complete_report(*output.load);
    if (std::exchange(first_open_index, 1) == 1) ticks.pop_front();
  }
};

Shard::Shard(const Model& model, ThreadPool& pool, NodeId node, Tick retention_interval_ticks,
             std::function<void()> progress_listener)
    : state_(new State{{model, pool, node, retention_interval_ticks,
                        choose_density_grid(parse_catalog_header(model.get_world().get_catalog_bytes()))},
                       std::move(progress_listener)}) {}

Shard::~Shard() = default;

void Shard::begin_initial_tick(const RegionMapPointer& map) {
  const auto sources = std::make_shared<RegionSet>(map, state_->context.node);
  state_->context.pool.run_loop(sources->regions.size(), [&](size_t index, size_t) {
    sources->states[index]->entities =
        state_->context.model.create_initial_entities(sources->regions[index].bounds);
  });
  state_->open_first_tick(0, TickComputation::Kind::kInitial, sources, map);
}

void Shard::begin_restored_tick(Tick tick, const RegionMapPointer& loaded_map,
                                std::vector<LoadedRegion> regions, const RegionMapPointer& map) {
  const auto sources = std::make_shared<RegionSet>(loaded_map, state_->context.node);
  std::ranges::sort(regions, {}, &LoadedRegion::key);
  THRONG_CHECK(std::ranges::equal(regions, sources->regions, {}, &LoadedRegion::key, &Region::key));
  for (size_t index = 0; index < regions.size(); ++index)
    sources->states[index]->entities = std::move(regions[index].entities);
  state_->open_first_tick(tick, TickComputation::Kind::kRestored, sources, map);
}

void Shard::begin_next_tick(const RegionMapPointer& map, CongestionTablePointer table) {
  State& state = *state_;
  THRONG_CHECK(state.last_targets != nullptr);
  const Tick tick = state.last_tick + 1;
  const std::shared_ptr<const RegionSet> sources = state.last_targets;
  const ExchangeKind kind = state.choose_next_kind(map);
  state.open_tick(tick, TickComputation::Kind::kStepped,
                  state.make_plan(sources, state.choose_targets(tick, sources, map), kind), std::move(table));
}

bool Shard::has_next_plan(const RegionMapPointer& map) {
  State& state = *state_;
  return state.last_targets && map == state.last_targets->map && !state.has_counted_entities() &&
         state.steady_plans.contains(state.choose_next_kind(map));
}

void Shard::wait_for_progress() {
  state_->graph.wait_for_event();
}

ShardProgress Shard::take_progress() {
  State& state = *state_;
  state.graph.take_event();
  const std::lock_guard lock(state.mutex);
  ShardProgress progress;
  for (size_t index = state.first_open_index; index < state.ticks.size(); ++index) {
    TickSchedule& schedule = state.ticks[index];
    if (schedule.take_messages(progress.outgoing) &&
        schedule.get_computation().get_tick() == state.sent_tick_count)
      ++state.sent_tick_count;
  }
  progress.sent_tick_count = state.sent_tick_count;
  // A tick that has finished since its messages were taken is left to the next call.
  while (state.first_open_index < state.ticks.size()) {
    const TickSchedule& schedule = state.ticks[state.first_open_index];
    if (schedule.get_computation().get_tick() >= state.sent_tick_count || !schedule.has_finished()) break;
    state.take_output(progress.outputs);
  }
  return progress;
}

void Shard::add_message(PeerMessage message) {
  const std::lock_guard lock(state_->mutex);
  if (TickSchedule* const schedule = state_->find_tick(message.tick)) return schedule->add_message(message);
  state_->early_messages.add_message(std::move(message));
}

bool Shard::is_active() {
  return state_->graph.is_active();
}

std::vector<NodeId> Shard::list_awaited_senders(Tick tick) {
  const std::lock_guard lock(state_->mutex);
  const TickSchedule* const schedule = state_->find_tick(tick);
  return schedule != nullptr ? schedule->list_awaited_senders() : std::vector<NodeId>();
}

bool Shard::cancel_ticks() {
  return state_->graph.cancel_tasks();
}

}  // namespace throng
