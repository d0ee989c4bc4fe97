#include "model/exits/exit_capacity.h"

#include <algorithm>

#include "model/pedestrian/pedestrian.h"
#include "model/pedestrian/pedestrian_subsystem.h"

namespace throng {
namespace {

/// The exit that `pedestrian` is in or has just stepped across, if that would remove it; otherwise kNoIndex.
uint32_t find_requested_exit(const PedestrianCall& call, const Entity& pedestrian) {
  const Point2 origin = {pedestrian.position.x - pedestrian.vx, pedestrian.position.y - pedestrian.vy};
  return call.find_reached_exit(pedestrian, call.buffers.context.terrain->walk_mesh(pedestrian, origin));
}

/// The pedestrians in the tile of `counter` that `exit` would remove.
void list_exit_applicants(const PedestrianCall& call, const TokenCounter& counter, uint32_t exit,
                          std::vector<Applicant>& applicants) {
  applicants.clear();
  const NeighborGrid& grid = call.buffers.context.grid;
  const Box2 box = get_exit_tile_box(get_exit_tile({counter.position.x, counter.position.y}));
  const uint32_t level = call.rules.world->get_mesh().cells[counter.cell].surface;
  grid.find_slot(level, box, [&](uint32_t slot, const Point2& position) {
    if (box.intersects({position, position}) && find_requested_exit(call, grid.get_entity(slot)) == exit)
      applicants.push_back({.id = grid.get_entity(slot).id, .slot = slot});
    return false;
  });
}

}  // namespace

ExitCapacities::ExitCapacities(const RunRules& rules) : admission_(*rules.world, EntityClass::kExitCounter) {
  for (const TokenBucket& bucket : admission_.get_tables().buckets) {
    if (!bucket.is_flow_limit()) exits_.push_back(bucket.exit);
  }
}

void ExitCapacities::create_entities(const Box3& box, std::vector<Entity>& entities) const {
  admission_.create_counters(box, entities);
}

void ExitCapacities::prepare_step(const StepCall& step_call) const {
  const PedestrianCall call(step_call);
  std::vector<Admission>& admissions = call.get_buffers<ExitCapacities>().admissions;
  admissions.clear();
  thread_local std::vector<const Entity*> entities;
  thread_local std::vector<Applicant> applicants;
  admission_.list_counters(call, entities);
  for (const Entity* entity : entities) {
    const TokenCounter& counter = admission_.get_counter(*entity);
    const uint32_t exit = admission_.get_bucket(counter).exit;
    list_exit_applicants(call, counter, exit, applicants);
    const CounterResult result = admission_.step_counter(call, entities, *entity, applicants);
    for (const Applicant& applicant : std::span(applicants).first(result.granted_count)) {
      if (const uint32_t source = call.buffers.context.grid.get_sources()[applicant.slot];
          source < call.owned.size())
        admissions.push_back({source, exit});
    }
    if (result.remaining_count != 0 && is_congestion_sample_due(call.tick))
      call.output.congestion_sums.add_term(make_congestion_key(kId, exit), result.remaining_count);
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
