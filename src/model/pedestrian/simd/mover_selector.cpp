#include "model/pedestrian/simd/mover_selector.h"

#include "entity/highway_options.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/pedestrian/simd/mover_selector.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h must precede the per-target headers.
#include <algorithm>

#include "model/pedestrian/parameters.h"
#include "model/pedestrian/pedestrian_subsystem.h"
#include "model/pedestrian/simd/kernel_entity-inl.h"
#include "model/vehicle/vehicle_subsystem.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {
namespace {

using Row = NeighborGrid::Row;

/// May also count some slots after the row.
HWY_INLINE bool has_idle_slot(NeighborGrid& grid, const Row& row) {
  I32 bits = hn::Zero(kI32);
  for (size_t slot = row.begin; slot < row.end; slot += kPartLaneCount)
    bits = hn::Or(bits, hn::LoadU(kI32, grid.get_activities() + slot));
  return !hn::AllFalse(kI32, hn::TestBit(bits, set_i32(kIdleActivity)));
}

/// Wakes the pedestrians of `row`, from `first_slot` on, that are within `range_mm` of `center`.
HWY_INLINE void wake_neighbors(NeighborGrid& grid, const Row& row, size_t first_slot, const Point2& center,
                               int32_t range_mm) {
  static_assert(kMovingActivity == 2 * kIdleActivity && kGhostActivity == 0);
  const int32_t max_x = grid.get_column_max(center.x + range_mm);
  // Whole vectors, so that a load never overlaps a recent store in part.
  size_t slot = first_slot & ~(kPartLaneCount - 1);
  do {
    const I16 offsets = load_pairs(grid.get_wrapped_positions() + slot) - set_pair(wrap_position(center));
    // The offsets wrap, so they are right only within the row and the columns in range.
    const I32 slots = hn::Iota(kI32, static_cast<int32_t>(slot));
    const I32 margins = hn::Or(hn::Or(slots - set_i32(static_cast<int32_t>(first_slot)),
                                      set_i32(static_cast<int32_t>(row.end) - 1) - slots),
                               set_i32(max_x) - hn::LoadU(kI32, grid.get_x() + slot));
    const Mask32 is_near =
        hn::And(margins > set_i32(-1), multiply_pairs(offsets, offsets) <
                                           set_i32(range_mm * range_mm * kPositionScale * kPositionScale));
    const I32 activities = hn::LoadU(kI32, grid.get_activities() + slot);
    hn::StoreU(activities + hn::IfThenElseZero(is_near, hn::And(activities, set_i32(kIdleActivity))), kI32,
               grid.get_activities() + slot);
    slot += kPartLaneCount;
  } while (slot < row.end && grid.get_x()[slot] <= max_x);
}

HWY_INLINE std::span<const int32_t> list_dominants(const PedestrianCall& call, const Row& row) {
  const Int16Pair* const bodies = call.buffers.context.grid.get_bodies();
  IndexListWriter dominants(call.buffers.listed_slots);
  for (size_t slot = row.begin; slot < row.end; slot += kPartLaneCount) {
    const Mask32 is_dominant =
        hn::LoadU(kI32, bodies + slot) > set_i32(make_int16_pair(-1, kDominantRank - 1));
    dominants.append_lanes(set_i32(static_cast<int32_t>(slot)),
                           hn::And(is_dominant, hn::FirstN(kI32, row.end - slot)));
  }
  return dominants.get_indices();
}

/// `row` is on a level. Levels meet only connectors, on which nobody is idle.
HWY_INLINE void wake_on_level(const PedestrianCall& call, const Row& row,
                              std::span<const int32_t> dominants) {
  static_assert(2 * kMaxRadiusMm + kGiveWayRangeMm < NeighborGrid::kRowHeightMm);
  NeighborGrid& grid = call.buffers.context.grid;
  const int32_t range_mm = call.pedestrians.give_way_range_mm;
  for (const Row& other : grid.get_adjacent_rows(row)) {
    if (!has_idle_slot(grid, other)) continue;
    uint32_t first_slot = other.begin;
    for (const int32_t dominant : dominants) {
      const Point2 center = grid.get_position(dominant);
      if (center.y + range_mm < other.min_y ||
          center.y - range_mm >= other.min_y + NeighborGrid::kRowHeightMm)
        continue;
      // From whole columns, because only those ascend.
      first_slot = skip_columns(grid.get_x(), first_slot, other.end,
                                grid.get_column_min(grid.get_column_min(center.x) - range_mm));
      wake_neighbors(grid, other, first_slot, center, range_mm);
    }
  }
}

HWY_INLINE void wake_round_connector(const PedestrianCall& call, const Row& row,
                                     std::span<const int32_t> dominants) {
  NeighborGrid& grid = call.buffers.context.grid;
  const int32_t range_mm = call.pedestrians.give_way_range_mm;
  thread_local std::vector<uint32_t> surfaces;
  for (const int32_t dominant : dominants) {
    const Point2 center = grid.get_position(dominant);
    const Box2 box = Box2{center, center}.get_grown(range_mm);
    surfaces.assign(1, row.surface);
    call.buffers.context.terrain->add_connected_surfaces(box, 0, surfaces);
    for (const uint32_t surface : std::span(surfaces).subspan(1)) {
      for (const Row& other : grid.find_rows(surface, box))
        wake_neighbors(grid, other, grid.find_first_slot(other, box.min.x), center, range_mm);
    }
  }
}

}  // namespace

void wake_near_traffic(const PedestrianCall& call) {
  NeighborGrid& grid = call.buffers.context.grid;
  const TrafficFilter* filter = nullptr;
  int32_t* const activities = grid.get_activities();
  for (size_t first = 0, end = grid.get_slot_count(); first < end; first += kPartLaneCount) {
    const I32 values = hn::LoadU(kI32, activities + first);
    const Mask32 is_on_road = hn::And(values == set_i32(kIdleOnRoadActivity), hn::FirstN(kI32, end - first));
    for (LaneSet lanes = get_lane_set(kI32, is_on_road); lanes != 0; lanes &= lanes - 1) {
      if (filter == nullptr) filter = &call.get_buffers<VehicleSubsystem>().ensure_traffic_filter();
      const size_t slot = first + std::countr_zero(lanes);
      activities[slot] =
          kIdleActivity + static_cast<int32_t>(filter->is_near_traffic(grid.get_position(slot)));
    }
  }
}

void wake_near_dominants(const PedestrianCall& call) {
  NeighborGrid& grid = call.buffers.context.grid;
  const std::span<const Row> rows = grid.get_rows();
  if (rows.empty() || !has_idle_slot(grid, {.end = rows.back().end})) return;
  for (const Row& row : rows) {
    const std::span<const int32_t> dominants = list_dominants(call, row);
    if (dominants.empty()) continue;
    if (call.rules.world->get_mesh().surfaces[row.surface].kind == Surface::Kind::kLevel) {
      wake_on_level(call, row, dominants);
    } else {
      wake_round_connector(call, row, dominants);
    }
  }
}

size_t list_movers(const PedestrianCall& call) {
  NeighborGrid& grid = call.buffers.context.grid;
  const int32_t* const activities = grid.get_activities();
  const I32 max_skipped = set_i32(get_max_skipped_activity(call));
  const size_t end_slot = grid.get_slot_count();
  const I32 end_slots = set_i32(static_cast<int32_t>(end_slot)) - hn::Iota(kI32, 0);
  I32 first_slot = hn::Zero(kI32);
  IndexListWriter movers(call.buffers.listed_slots);
  for (size_t slot = 0; slot < end_slot; slot += kPartLaneCount) {
    const Mask32 is_mover = hn::LoadU(kI32, activities + slot) > max_skipped;
    movers.append_lanes(first_slot, hn::And(first_slot < end_slots, is_mover));
    first_slot = first_slot + set_i32(kPartLaneCount);
  }
  return movers.get_indices().size();
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace throng {

HWY_EXPORT(wake_near_traffic);
HWY_EXPORT(wake_near_dominants);
HWY_EXPORT(list_movers);

void wake_idle_pedestrians(const PedestrianCall& call) {
  NeighborGrid& grid = call.buffers.context.grid;
  if (const size_t capacity = grid.get_slot_count() + kMaxLaneCount;
      call.buffers.listed_slots.size() < capacity)
    call.buffers.listed_slots.resize(capacity);
  if (!grid.get_wide_sources().empty()) HWY_DYNAMIC_DISPATCH(wake_near_traffic)(call);
  for (const SpawnClearance& clearance : call.buffers.clearances) {
    int32_t& activity = grid.get_activities()[clearance.slot];
    if (activity == kIdleActivity) activity = kMovingActivity;
  }
  HWY_DYNAMIC_DISPATCH(wake_near_dominants)(call);
}

Activity get_max_skipped_activity(const PedestrianCall& call) {
  return call.buffers.uses_shortcuts ? kIdleActivity : kGhostActivity;
}

std::span<const uint32_t> select_movers(const PedestrianCall& call) {
  const size_t count = HWY_DYNAMIC_DISPATCH(list_movers)(call);
  return {reinterpret_cast<const uint32_t*>(call.buffers.listed_slots.data()), count};
}

}  // namespace throng
#endif
