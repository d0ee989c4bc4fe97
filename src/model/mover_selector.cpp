#include "model/mover_selector.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "model/pedestrian.h"

namespace throng {
namespace {

/// How many slots ahead select_slots prefetches.
constexpr uint32_t kPrefetchDistance = 16;
static_assert(kPrefetchDistance <= NeighborGrid::kPaddingCount);

bool is_on_level(const StepCall& call, const NeighborGrid::Row& row) {
  return call.rules.world->get_mesh().surfaces[row.surface].kind == Surface::Kind::kLevel;
}

}  // namespace

MoverSelector::MoverSelector(const StepCall& call) : call_(call), grid_(call.buffers.context.grid) {}

void MoverSelector::flag_neighbors(uint32_t dominant_slot, std::span<const NeighborGrid::Row> rows) {
  uint8_t* const flags = call_.buffers.disturbed_flags.data();
  const int32_t range_mm = call_.rules.give_way_range_mm;
  const Point2 center = grid_.get_position(dominant_slot);
  grid_.find_slot(rows, Box2{center, center}.get_grown(range_mm), [&](uint32_t slot) {
    const int32_t x = grid_.get_position(slot).x - center.x;
    const int32_t y = grid_.get_position(slot).y - center.y;
    flags[slot] |= x * x + y * y < range_mm * range_mm ? 1 : 0;
    return false;
  });
}

void MoverSelector::flag_neighbors_of_dominants(const NeighborGrid::Row& row) {
  const int32_t range_mm = call_.rules.give_way_range_mm;
  const Box2 row_box = grid_.get_box(row).get_grown(range_mm);
  const std::span<const NeighborGrid::Row> adjacent_rows = grid_.find_rows(row.surface, row_box);
  const Int16Pair* const bodies = grid_.get_bodies();
  const auto is_dominant = [](Int16Pair body) { return body >= make_int16_pair(0, kDominantRank); };
  std::vector<uint32_t> surfaces;
  for (uint32_t slot = row.begin;
       (slot = std::find_if(bodies + slot, bodies + row.end, is_dominant) - bodies) < row.end; ++slot) {
    flag_neighbors(slot, adjacent_rows);
    // Only a pedestrian on a connector is seen from another surface that is a level.
    if (is_on_level(call_, row)) continue;
    const Box2 box = Box2{grid_.get_position(slot), grid_.get_position(slot)}.get_grown(range_mm);
    surfaces.assign(1, row.surface);
    call_.buffers.context.terrain->add_connected_surfaces(box, 0, surfaces);
    for (const uint32_t surface : std::span(surfaces).subspan(1)) flag_neighbors(slot, grid_.find_rows(surface, box));
  }
}

void MoverSelector::flag_disturbed_pedestrians() {
  std::vector<uint8_t>& flags = call_.buffers.disturbed_flags;
  flags.assign(grid_.get_slot_count(), 0);
  for (const Eviction& eviction : call_.buffers.evictions) flags[eviction.slot] = 1;
  for (const NeighborGrid::Row& row : grid_.get_rows()) flag_neighbors_of_dominants(row);
}

/// `pedestrian` is not under way.
inline bool MoverSelector::is_at_rest(const Entity& pedestrian, uint32_t slot) {
  constexpr uint8_t kRestlessFlags = Entity::kWideFlag | kDoorPermitFlag | kRetreatingFlag;
  if ((pedestrian.vx | pedestrian.vy | pedestrian.stall | (pedestrian.flags & kRestlessFlags)) != 0) return false;
  if (!std::exchange(has_disturbed_flags_, true)) flag_disturbed_pedestrians();
  if (pedestrian.location != last_exitless_cell_) {
    if (call_.buffers.context.terrain->is_in_exit(pedestrian.location)) return false;
    last_exitless_cell_ = pedestrian.location;
  }
  return call_.buffers.disturbed_flags[slot] == 0;
}

std::span<const uint32_t> MoverSelector::select_slots(const NeighborGrid::Row& row) {
  std::vector<uint32_t>& slots = call_.buffers.mover_slots;
  slots.resize(std::max<size_t>(slots.size(), row.end - row.begin));
  uint32_t* mover_slot = slots.data();
  const std::span<const Entity> next = call_.output.next;
  const Tick tick = call_.tick;
  const bool may_rest = !is_neighbor_count_due(tick) && is_on_level(call_, row);
  for (uint32_t slot = row.begin, end_slot = row.end; slot < end_slot; ++slot) {
    // Entities are in arbitrary order, so this is their first use for some time.
    const Entity& later = next[std::min<size_t>(grid_.get_source(slot + kPrefetchDistance), next.size() - 1)];
    __builtin_prefetch(&later.position);
    __builtin_prefetch(&later.flags);
    const uint32_t index = grid_.get_source(slot);
    if (index >= next.size()) continue;
    if (is_under_way(next[index], tick) || !may_rest || !is_at_rest(next[index], slot)) {
      *mover_slot++ = slot;
    } else {
      ++(next[index].is_trapped() ? call_.output.tally.trapped_count : call_.output.tally.active_count);
    }
  }
  return {slots.data(), mover_slot};
}

}  // namespace throng
