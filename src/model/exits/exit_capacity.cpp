#include "model/exits/exit_capacity.h"

#include <algorithm>

#include "model/pedestrian/pedestrian.h"
#include "model/pedestrian/pedestrian_subsystem.h"

namespace throng {
namespace {

/// In one step a counter sends one ticket, and this fraction of its others.
constexpr uint32_t kSentShareDivisor = 32;

/// The fields of a counter's entity. Each unused ticket is in `kept_count` or `sent_count` of one counter.
struct CounterState {
  uint32_t kept_count = 0;
  /// On their way to the counter ExitCounter::neighbors[`receiver`].
  uint16_t sent_count = 0;
  uint8_t receiver = 0;
  /// The latest tick, as far as this counter has heard, at which some counter of its exit lacked tickets. It
  /// spreads by one tile per tick, so it rises towards the nearest that lacks them now.
  Tick shortage_tick = 0;
};

CounterState get_counter_state(const Entity& counter) {
  return {counter.progress, counter.speed, counter.heading, counter.timer};
}

void set_counter_state(Entity& counter, const CounterState& state) {
  counter.progress = state.kept_count;
  counter.speed = state.sent_count;
  counter.heading = state.receiver;
  counter.timer = state.shortage_tick;
}

/// The exit that `pedestrian` is in or has just stepped across, if that would remove it; otherwise kNoIndex.
uint32_t find_requested_exit(const PedestrianCall& call, const Entity& pedestrian) {
  const Point2 origin = {pedestrian.position.x - pedestrian.vx, pedestrian.position.y - pedestrian.vy};
  return call.find_reached_exit(pedestrian, call.buffers.context.terrain->walk_mesh(pedestrian, origin));
}

/// The slots of the pedestrians in the tile of `counter` that ask for a ticket, ordered by ID.
void list_applicants(const PedestrianCall& call, const ExitCounter& counter, std::vector<uint32_t>& slots) {
  slots.clear();
  const NeighborGrid& grid = call.buffers.context.grid;
  const Box2 box = get_exit_tile_box(get_exit_tile({counter.position.x, counter.position.y}));
  const uint32_t level = call.rules.world->get_mesh().cells[counter.cell].surface;
  grid.find_slot(level, box, [&](uint32_t slot, const Point2& position) {
    if (box.intersects({position, position}) &&
        find_requested_exit(call, grid.get_entity(slot)) == counter.exit)
      slots.push_back(slot);
    return false;
  });
  std::ranges::sort(slots, {}, [&](uint32_t slot) { return grid.get_entity(slot).id; });
}

/// The state of counter `index` with the tickets and the news of its neighbours, and with the neighbour that
/// has the latest news as its receiver. `entities` holds counters, ordered by ID.
CounterState receive_from_neighbors(std::span<const ExitCounter> counters,
                                    std::span<const Entity* const> entities, uint32_t index,
                                    const CounterState& own) {
  CounterState state = {.kept_count = own.kept_count, .shortage_tick = own.shortage_tick};
  for (uint8_t side = 0; const uint32_t neighbor : counters[index].neighbors) {
    const auto entity = std::ranges::lower_bound(entities, kFirstExitCounterId + neighbor, {}, &Entity::id);
    if (neighbor != kNoIndex && entity != entities.end() && (*entity)->id == kFirstExitCounterId + neighbor) {
      const CounterState other = get_counter_state(**entity);
      if (counters[neighbor].neighbors[other.receiver] == index) state.kept_count += other.sent_count;
      if (other.shortage_tick > state.shortage_tick) {
        state.shortage_tick = other.shortage_tick;
        state.receiver = side;
      }
    }
    ++side;
  }
  return state;
}

}  // namespace

ExitCapacities::ExitCapacities(const RunRules& rules)
    : counters_(view_exit_counters(rules.world->get_file())) {
  for (const ExitCounter& counter : counters_) {
    if (exits_.empty() || exits_.back() != counter.exit) exits_.push_back(counter.exit);
  }
}

void ExitCapacities::create_entities(const Box3& box, std::vector<Entity>& entities) const {
  for (uint32_t index = 0; index < counters_.size(); ++index) {
    const ExitCounter& counter = counters_[index];
    if (!box.contains(counter.position)) continue;
    entities.push_back({.id = kFirstExitCounterId + index,
                        .position = counter.position,
                        .location = counter.cell,
                        .flags = static_cast<uint8_t>(EntityKind::kPedestrianSpawnPoint)});
    set_counter_state(entities.back(), {.kept_count = counter.initial_count});
  }
}

void ExitCapacities::prepare_step(const StepCall& step_call) const {
  const PedestrianCall call(step_call);
  std::vector<Admission>& admissions = call.get_buffers<ExitCapacities>().admissions;
  admissions.clear();
  if (counters_.empty()) return;
  const NeighborGrid& grid = call.buffers.context.grid;
  thread_local std::vector<const Entity*> entities;
  thread_local std::vector<uint32_t> applicants;
  entities.clear();
  std::ranges::copy_if(grid.get_spawn_points(), std::back_inserter(entities), [](const Entity* entity) {
    return get_entity_class(*entity) == EntityClass::kExitCounter;
  });
  std::ranges::sort(entities, {}, &Entity::id);
  // A counter and all its applicants read each other and the adjacent counters, so they agree. One of the
  // halo may be evaluated from too few, but then none of its applicants is owned.
  for (const Entity* entity : entities) {
    const uint32_t index = entity->id - kFirstExitCounterId;
    const ExitCounter& counter = counters_[index];
    const CounterState own = get_counter_state(*entity);
    CounterState next = receive_from_neighbors(counters_, entities, index, own);
    list_applicants(call, counter, applicants);
    const uint32_t admitted_count = std::min<uint32_t>(applicants.size(), next.kept_count);
    for (const uint32_t slot : std::span(applicants).first(admitted_count)) {
      if (const uint32_t source = grid.get_sources()[slot]; source < call.owned.size())
        admissions.push_back({source, counter.exit});
    }
    if (std::less()(entity, call.owned.data()) || !std::less()(entity, call.owned.data() + call.owned.size()))
      continue;
    next.kept_count -= admitted_count;
    if (is_congestion_sample_due(call.tick))
      call.output.congestion_sums.add_term(make_congestion_key(kId, counter.exit), next.kept_count);
    if (!applicants.empty() && next.kept_count == 0) {
      next.shortage_tick = call.tick + 1;
    } else if (next.shortage_tick > own.shortage_tick && next.kept_count > 0) {
      next.sent_count =
          static_cast<uint16_t>(std::min<uint32_t>(1 + next.kept_count / kSentShareDivisor, UINT16_MAX));
      next.kept_count -= next.sent_count;
    }
    set_counter_state(call.output.next[entity - call.owned.data()], next);
  }
  std::ranges::sort(admissions, {}, &Admission::index);
}

void ExitCapacities::step_entities(const StepCall& step_call) const {
  const PedestrianCall call(step_call);
  for (const auto& [index, exit] : call.get_buffers<ExitCapacities>().admissions)
    call.remove_pedestrian(index, exit);
}

// The section is a list of full exits, each with the first tick of the first table that had it.

Bytes ExitCapacities::encode_section(const SectionEncodeCall& call) const {
  std::vector<Event> events = list_section_events(call.previous_bytes);
  std::ranges::sort(events, {}, &Event::closable);
  Bytes bytes(call.previous_bytes.begin(), call.previous_bytes.end());
  for (const uint32_t exit : exits_) {
    if (std::ranges::binary_search(call.sums, exit, {}, &KeyedSums::Entry::key) ||
        std::ranges::binary_search(events, exit, {}, &Event::closable)) {
      continue;
    }
    append_varint(bytes, exit);
    append_varint(bytes, get_table_first_tick(call.table_index));
  }
  return bytes;
}

std::vector<Event> ExitCapacities::list_section_events(ByteSpan bytes) const {
  std::vector<Event> events;
  for (ByteReader reader(bytes); !reader.get_remaining().empty();) {
    const auto exit = static_cast<uint32_t>(reader.read_varint());
    if (!has_capacity(exit)) throw CorruptDataError("exit {} of the congestion table has no capacity", exit);
    events.push_back({static_cast<Tick>(reader.read_varint()), exit});
  }
  return events;
}

}  // namespace throng
