#include "shard/region_state.h"

#include <algorithm>
#include <utility>

#include "storage/entity_codec.h"

namespace throng {
namespace {

/// The positions of all agents and of evenly spaced spawn points: `count` in all.
std::vector<Point3> sample_positions(std::span<const Entity> entities, size_t agent_count, size_t count) {
  const size_t spawn_point_count = entities.size() - agent_count;
  std::vector<Point3> positions;
  size_t credit = 0;
  for (const Entity& entity : entities) {
    if (!entity.is_agent()) {
      credit += count - agent_count;
      if (credit < spawn_point_count) continue;
      credit -= spawn_point_count;
    }
    positions.push_back(entity.position);
  }
  return positions;
}

/// Calls `visit(entities)` for the consecutive parts of the entities of `state`.
void visit_entity_runs(const RegionState& state, const auto& visit) {
  size_t begin = 0;
  for (const uint32_t end : state.departed_indices) {
    visit(state.stepped.entities.subspan(begin, end - begin));
    begin = end + 1;
  }
  visit(state.stepped.entities.subspan(begin));
  visit(std::span(state.entities));
}

/// The positions of the agents among a few hundred evenly spaced entities.
std::vector<Point3> sample_agents(const RegionState& state) {
  constexpr size_t kMaxSampleCount = 384;
  const size_t stride = state.count_entities() / kMaxSampleCount + 1;
  std::vector<Point3> positions;
  positions.reserve(kMaxSampleCount);
  size_t index = 0;
  visit_entity_runs(state, [&](std::span<const Entity> entities) {
    for (; index < entities.size(); index += stride) {
      if (entities[index].is_agent()) positions.push_back(entities[index].position);
    }
    index -= entities.size();
  });
  return positions;
}

}  // namespace

Entity* RegionState::take_entities(Entity* output) {
  visit_entity_runs(*this,
                    [&](std::span<const Entity> run) { output = std::copy(run.begin(), run.end(), output); });
  stepped = {};
  departed_indices.clear();
  entities = std::vector<Entity>();
  return output;
}

std::span<Entity> RegionState::compact_entities() {
  if (stepped.entities.empty()) return entities;
  std::vector<Entity> all_entities;
  all_entities.reserve(count_entities());
  visit_entity_runs(*this, [&](std::span<const Entity> run) {
    all_entities.insert(all_entities.end(), run.begin(), run.end());
  });
  stepped = {};
  departed_indices.clear();
  return entities = std::move(all_entities);
}

void RegionState::begin_delta(std::span<const Entity> previous, std::span<const Entity> next,
                              std::span<const uint32_t> departed) {
  delta.emplace().reserve(previous_delta_size + previous_delta_size / 2);
  encode_changes(previous, next, departed, *delta);
}

void RegionState::keep_entities(EntitySlice next, std::span<const uint32_t> departed) {
  THRONG_CHECK(std::ranges::adjacent_find(departed, std::greater_equal()) == departed.end());
  stepped = std::move(next);
  departed_indices.assign(departed.begin(), departed.end());
  summary = {};
  visit_entity_runs(*this, [&](std::span<const Entity> run) {
    if (!run.empty()) summary += summarize_entities(run);
  });
}

void RegionState::add_arrivals(std::span<Entity> arrivals) {
  std::ranges::sort(arrivals, {}, &Entity::id);
  if (delta) encode_snapshot(arrivals, *delta);
  summary += summarize_entities(arrivals);
  entities.insert(entities.end(), arrivals.begin(), arrivals.end());
}

RegionLoad RegionState::describe_load(CellKey key, const RegionMap& map) {
  const SplitRule& rule = map.get_split_rule();
  const uint64_t agent_count = summary.agent_count;
  RegionLoad load = {key, rule.compute_weight(agent_count, count_entities() - agent_count), ghost_count,
                     cost};
  load.entity_count = count_entities();
  load.side_fractions = measure_side_fractions(map.find_region(key)->bounds, sample_agents(*this));
  const OctreeCell cell = make_root_cell(map.get_world_bounds()).get_descendant(key);
  if (rule.should_split(cell, load.weight)) {
    std::vector<Point3> positions = sample_positions(compact_entities(), agent_count, load.weight);
    load.proposed_cells = propose_split(cell, rule, positions);
  }
  return load;
}

Record RegionState::take_record(CellKey key) {
  Record record = {{key, RecordKind::kSnapshot, static_cast<uint32_t>(count_entities()), summary.digest}};
  if (delta) {
    record.header.kind = RecordKind::kDelta;
    record.payload = *std::exchange(delta, std::nullopt);
    previous_delta_size = record.payload.size();
  } else {
    compact_entities();
    // The survivors of the previous snapshot are still in order.
    const auto unsorted = std::ranges::is_sorted_until(entities, {}, &Entity::id);
    std::ranges::sort(unsorted, entities.end(), {}, &Entity::id);
    std::ranges::inplace_merge(entities, unsorted, {}, &Entity::id);
    encode_snapshot(entities, record.payload);
  }
  has_chain = true;
  return record;
}

}  // namespace throng
