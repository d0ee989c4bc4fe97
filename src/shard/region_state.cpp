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

/// Makes the capacity of `entities` a little more than `size`: doubling would waste a third of a node's
/// memory.
void fit_capacity(std::vector<Entity>& entities, size_t size) {
  if (size <= entities.capacity() && entities.capacity() <= size + size / 4 + 64) return;
  std::vector<Entity> resized;
  resized.reserve(size + size / 16 + 16);
  resized.assign(entities.begin(), entities.end());
  entities.swap(resized);
}

}  // namespace

void RegionState::begin_delta(std::span<const Entity> next, std::span<const uint32_t> departed_indices) {
  delta.emplace().reserve(previous_delta_size + previous_delta_size / 2);
  encode_changes(entities, next, departed_indices, *delta);
}

void RegionState::keep_entities(std::span<const Entity> next, std::span<const uint32_t> departed_indices) {
  THRONG_CHECK(std::ranges::adjacent_find(departed_indices, std::greater_equal()) == departed_indices.end());
  entities.resize(next.size() - departed_indices.size());
  for (size_t run = 0, begin = 0; run <= departed_indices.size(); ++run) {
    const size_t end = run < departed_indices.size() ? departed_indices[run] : next.size();
    std::copy(next.data() + begin, next.data() + end, entities.data() + begin - run);
    begin = end + 1;
  }
  summary = summarize_entities(entities);
}

void RegionState::add_arrivals(std::span<Entity> arrivals) {
  std::ranges::sort(arrivals, {}, &Entity::id);
  if (delta) encode_snapshot(arrivals, *delta);
  summary += summarize_entities(arrivals);
  fit_capacity(entities, entities.size() + arrivals.size());
  entities.insert(entities.end(), arrivals.begin(), arrivals.end());
}

RegionLoad RegionState::describe_load(CellKey key, const RegionMap& map) const {
  const SplitRule& rule = map.get_split_rule();
  const uint64_t agent_count = summary.agent_count;
  RegionLoad load = {key, rule.compute_weight(agent_count, entities.size() - agent_count), ghost_count, cost};
  const OctreeCell cell = make_root_cell(map.get_world_bounds()).get_descendant(key);
  if (rule.should_split(cell, load.weight)) {
    std::vector<Point3> positions = sample_positions(entities, agent_count, load.weight);
    load.proposed_cells = propose_split(cell, rule, positions);
  }
  return load;
}

Record RegionState::take_record(CellKey key) {
  Record record = {{key, RecordKind::kSnapshot, static_cast<uint32_t>(entities.size()), summary.digest}};
  if (delta) {
    record.header.kind = RecordKind::kDelta;
    record.payload = *std::exchange(delta, std::nullopt);
    previous_delta_size = record.payload.size();
  } else {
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
