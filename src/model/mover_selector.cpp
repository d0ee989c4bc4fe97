#include "model/mover_selector.h"

#include <algorithm>
#include <cstring>

#include "model/parameters.h"
#include "model/pedestrian.h"
#include "model/rules.h"

namespace throng {
namespace {

bool is_on_level(const StepCall& call, const NeighborGrid::Row& row) {
  return call.rules.world->get_mesh().surfaces[row.surface].kind == Surface::Kind::kLevel;
}

/// Whether a step without neighbours and exits leaves `pedestrian` as it is.
bool is_idle(const Entity& pedestrian, Tick tick) {
  constexpr uint8_t kBusyFlags = Entity::kWideFlag | kDoorPermitFlag | kRetreatingFlag;
  return (pedestrian.vx | pedestrian.vy | pedestrian.stall | (pedestrian.flags & kBusyFlags)) == 0 &&
         !is_under_way(pedestrian, tick);
}

}  // namespace

bool MoverSelector::has_unflagged_slot(const NeighborGrid::Row& row) const {
  return std::memchr(flags_.data() + row.begin, 0, row.end - row.begin) != nullptr;
}

void MoverSelector::flag_neighbors(const StepCall& call, uint32_t dominant_slot,
                                   std::span<const NeighborGrid::Row> rows) {
  const NeighborGrid& grid = call.buffers.context.grid;
  uint8_t* const flags = flags_.data();
  const int32_t range_mm = call.rules.give_way_range_mm;
  const Point2 center = grid.get_position(dominant_slot);
  grid.find_slot(rows, Box2{center, center}.get_grown(range_mm), [=](uint32_t slot, const Point2& position) {
    const int32_t x = position.x - center.x;
    const int32_t y = position.y - center.y;
    flags[slot] |= static_cast<uint8_t>(x * x + y * y < range_mm * range_mm);
    return false;
  });
}

void MoverSelector::flag_neighbors_of_dominants(const StepCall& call, const NeighborGrid::Row& row) {
  const NeighborGrid& grid = call.buffers.context.grid;
  const int32_t range_mm = call.rules.give_way_range_mm;
  static_assert(2 * kMaxRadiusMm + kGiveWayRangeMm < NeighborGrid::kRowHeightMm);
  const std::span<const NeighborGrid::Row> rows = grid.get_adjacent_rows(row);
  // Levels meet only connectors, on which everyone is flagged.
  const bool is_level = is_on_level(call, row);
  if (is_level && std::ranges::none_of(rows, [&](const auto& other) { return has_unflagged_slot(other); }))
    return;
  const Int16Pair* const bodies = grid.get_bodies();
  const auto is_dominant = [](Int16Pair body) { return body >= make_int16_pair(0, kDominantRank); };
  for (uint32_t slot = row.begin;
       (slot = std::find_if(bodies + slot, bodies + row.end, is_dominant) - bodies) < row.end; ++slot) {
    if (is_level) {
      flag_neighbors(call, slot, rows);
      continue;
    }
    const Box2 box = Box2{grid.get_position(slot), grid.get_position(slot)}.get_grown(range_mm);
    surfaces_.assign(1, row.surface);
    call.buffers.context.terrain->add_connected_surfaces(box, 0, surfaces_);
    for (const uint32_t surface : std::span(surfaces_).subspan(1)) {
      flag_neighbors(call, slot, grid.find_rows(surface, box));
    }
  }
}

void MoverSelector::flag_movers(const StepCall& call) {
  const NeighborGrid& grid = call.buffers.context.grid;
  flags_.assign(grid.get_slot_count(), 1);
  if (is_neighbor_count_due(call.tick)) return;
  bool has_unflagged_slots = false;
  for (const NeighborGrid::Row& row : grid.get_rows()) {
    if (!is_on_level(call, row)) continue;
    std::transform(grid.get_motions() + row.begin, grid.get_motions() + row.end, flags_.data() + row.begin,
                   [](Int16Pair motion) { return motion != 0; });
    has_unflagged_slots = has_unflagged_slots || has_unflagged_slot(row);
  }
  if (!has_unflagged_slots) return;
  for (const Eviction& eviction : call.buffers.evictions) flags_[eviction.slot] = 1;
  for (const NeighborGrid::Row& row : grid.get_rows()) flag_neighbors_of_dominants(call, row);
}

std::span<const uint32_t> MoverSelector::select_slots(const StepCall& call, const NeighborGrid::Row& row) {
  const NeighborGrid& grid = call.buffers.context.grid;
  const std::span<const Entity> next = call.output.next;
  if (mover_slots_.size() < row.end - row.begin) {
    mover_slots_.resize(row.end - row.begin);
    unflagged_slots_.resize(row.end - row.begin);
  }
  // Without branches, because movers, others and ghosts alternate at random.
  uint32_t* movers_end = mover_slots_.data();
  uint32_t* unflagged_end = unflagged_slots_.data();
  for (uint32_t slot = row.begin, end_slot = row.end; slot < end_slot; ++slot) {
    const auto is_owned = static_cast<size_t>(grid.get_source(slot) < next.size());
    const size_t is_mover = is_owned & flags_[slot];
    *movers_end = *unflagged_end = slot;
    movers_end += is_mover;
    unflagged_end += is_owned - is_mover;
  }
  uint32_t* const flagged_end = movers_end;
  uint32_t exitless_cell = kNoIndex;
  for (const uint32_t slot : std::span(unflagged_slots_.data(), unflagged_end)) {
    const Entity& pedestrian = next[grid.get_source(slot)];
    if (is_idle(pedestrian, call.tick) && (pedestrian.location == exitless_cell ||
                                           !call.buffers.context.terrain->is_in_exit(pedestrian.location))) {
      exitless_cell = pedestrian.location;
      ++(pedestrian.is_trapped() ? call.output.tally.trapped_count : call.output.tally.active_count);
    } else {
      *movers_end++ = slot;
    }
  }
  std::inplace_merge(mover_slots_.data(), flagged_end, movers_end);
  return {mover_slots_.data(), movers_end};
}

}  // namespace throng
