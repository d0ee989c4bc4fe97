#include "model/admission/admission_rule.h"

#include <algorithm>
#include <functional>

namespace throng {
namespace {

/// In one step a counter sends the tokens of one person, and this fraction of its others, so that they flow
/// as a stream and do not gather at one counter.
constexpr uint32_t kSentShareDivisor = 32;
/// Counters refill slightly below the limit, which is an upper bound, because the time from a grant to its
/// crossing varies.
constexpr double kRefillShare = 0.99;

void set_counter_state(Entity& counter, const CounterState& state) {
  counter.progress = state.kept_count;
  counter.speed = state.sent_count;
  counter.heading = state.receiver;
  counter.stage = state.applicant_count;
  counter.stall = state.crowd_count;
  counter.timer = state.shortage_tick;
}

/// The tokens that `counter` gains in the step from `tick`. Their sum over any ticks is exact to one token.
uint32_t count_refill(const TokenCounter& counter, Tick tick) {
  const double tick_count = kRefillShare * counter.flow * TokenBucket::kPassageCost / kTicksPerSecond;
  return static_cast<uint32_t>(static_cast<uint64_t>(tick_count * (tick + 1.0)) -
                               static_cast<uint64_t>(tick_count * tick));
}

/// The tokens at which `counter` stops refilling. A queue reaches the line in waves, so soon after a shortage
/// the counter also stores the flow of a gap between two.
uint32_t count_burst(const TokenCounter& counter, const CounterState& state, Tick tick) {
  constexpr Tick kQueueTicks = 5 * kTicksPerSecond;
  constexpr float kQueueBurstSeconds = 1.5F;
  const uint32_t idle_count = counter.reserve_count + counter.burst_count;
  if (!state.has_recent_shortage(tick, kQueueTicks)) return idle_count;
  return idle_count + static_cast<uint32_t>(counter.flow * kQueueBurstSeconds * TokenBucket::kPassageCost);
}

}  // namespace

CounterState get_counter_state(const Entity& counter) {
  return {counter.progress, counter.speed, counter.heading, counter.stage, counter.stall, counter.timer};
}

AdmissionRule::AdmissionRule(const World& world, EntityClass entity_class)
    : tables_(world.get_file()),
      entity_class_(entity_class),
      first_id_(get_class_info(entity_class).first_id) {
  const auto first_exit_counter = std::ranges::partition_point(
      tables_.counters, [&](const TokenCounter& counter) { return get_bucket(counter).is_flow_limit(); });
  counters_ = entity_class == EntityClass::kFlowCounter
                  ? std::span(tables_.counters.begin(), first_exit_counter)
                  : std::span(first_exit_counter, tables_.counters.end());
}

uint64_t AdmissionRule::get_max_wait_ticks() const {
  uint64_t max_ticks = 0;
  for (std::span<const TokenCounter> remaining = counters_; !remaining.empty();) {
    const TokenBucket& bucket = get_bucket(remaining[0]);
    // A token passes one counter per tick.
    const size_t counter_count =
        std::ranges::equal_range(remaining, remaining[0].bucket, {}, &TokenCounter::bucket).size();
    const uint64_t refill_ticks = bucket.flow > 0 ? static_cast<uint64_t>(kTicksPerSecond / bucket.flow) : 0;
    max_ticks = std::max(
        max_ticks, counter_count + refill_ticks + std::max(bucket.gate.first_tick, bucket.gate.period_ticks));
    remaining = remaining.subspan(counter_count);
  }
  return max_ticks;
}

void AdmissionRule::create_counters(const Box3& box, std::vector<Entity>& entities) const {
  for (const TokenCounter& counter : counters_) {
    if (!box.contains(counter.position)) continue;
    entities.push_back({.id = first_id_ + static_cast<EntityId>(&counter - tables_.counters.data()),
                        .position = counter.position,
                        .location = counter.cell,
                        .flags = static_cast<uint8_t>(get_class_info(entity_class_).kind)});
    set_counter_state(entities.back(), {.kept_count = counter.initial_count + counter.reserve_count});
  }
}

void AdmissionRule::list_counters(const PedestrianCall& call, std::vector<const Entity*>& entities) const {
  entities.clear();
  if (counters_.empty()) return;
  std::ranges::copy_if(call.buffers.context.grid.get_spawn_points(), std::back_inserter(entities),
                       [&](const Entity* entity) { return get_entity_class(*entity) == entity_class_; });
  std::ranges::sort(entities, {}, &Entity::id);
}

void AdmissionRule::receive_from_neighbors(std::span<const Entity* const> entities, const Entity& entity,
                                           CounterState& state) const {
  const std::span<const uint32_t> neighbors = tables_.get_neighbors(get_counter(entity));
  for (size_t side = 0; side < neighbors.size(); ++side) {
    const auto found = std::ranges::lower_bound(entities, first_id_ + neighbors[side], {}, &Entity::id);
    if (found == entities.end() || (*found)->id != first_id_ + neighbors[side]) continue;
    const CounterState other = get_counter_state(**found);
    if (other.sent_count != 0 &&
        first_id_ + tables_.get_neighbors(get_counter(**found))[other.receiver] == entity.id)
      state.kept_count += other.sent_count;
    if (other.shortage_tick > state.shortage_tick) {
      state.shortage_tick = other.shortage_tick;
      state.receiver = static_cast<uint8_t>(side);
    }
  }
}

CounterResult AdmissionRule::step_counter(const StepCall& call, std::span<const Entity* const> entities,
                                          const Entity& entity, std::span<Applicant> applicants,
                                          uint32_t refund_count, uint32_t crowd_count) const {
  const TokenCounter& counter = get_counter(entity);
  const TokenBucket& bucket = get_bucket(counter);
  const CounterState own = get_counter_state(entity);
  CounterState next = {
      .kept_count = own.kept_count + refund_count,
      .applicant_count = static_cast<uint8_t>(std::min<size_t>(applicants.size(), UINT8_MAX)),
      .crowd_count = static_cast<uint8_t>(std::min<uint32_t>(crowd_count, UINT8_MAX)),
      .shortage_tick = own.shortage_tick};
  if (!is_open(bucket.gate, call.tick)) applicants = {};
  std::ranges::sort(applicants);
  CounterResult result;
  while (result.granted_count < applicants.size() && applicants[result.granted_count].cost <= next.kept_count)
    next.kept_count -= applicants[result.granted_count++].cost;
  if (std::less()(&entity, call.owned.data()) || !std::less()(&entity, call.owned.data() + call.owned.size()))
    return result;

  const bool has_shortage = result.granted_count < applicants.size();
  const uint32_t person_cost = bucket.is_flow_limit() ? TokenBucket::kPassageCost : 1;
  // A counter with applicants keeps the tokens of one person, so it must be able to collect them. Otherwise
  // a blocked holder of a grant would stop the refill.
  const auto lacks_tokens = [&] {
    return has_shortage || (!applicants.empty() && next.kept_count < person_cost);
  };
  const uint32_t burst_count = count_burst(counter, own, call.tick);
  if (lacks_tokens() || next.kept_count < burst_count) next.kept_count += count_refill(counter, call.tick);
  receive_from_neighbors(entities, entity, next);
  result.remaining_count = next.kept_count;
  if (lacks_tokens()) {
    next.shortage_tick = call.tick + 1;
  } else if (next.shortage_tick > own.shortage_tick) {
    const uint32_t spare_count = next.kept_count - std::min(next.kept_count, counter.reserve_count);
    next.sent_count = static_cast<uint16_t>(
        std::min<uint32_t>({person_cost + spare_count / kSentShareDivisor, spare_count, UINT16_MAX}));
    next.kept_count -= next.sent_count;
  } else if (bucket.is_flow_limit() && applicants.empty()) {
    // Refunds and tokens that arrive after a shortage would otherwise add up to a large burst.
    next.kept_count = std::min(next.kept_count, burst_count + person_cost);
  }
  set_counter_state(call.output.next[&entity - call.owned.data()], next);
  return result;
}

}  // namespace throng
