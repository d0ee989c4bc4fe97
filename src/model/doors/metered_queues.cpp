#include "model/doors/metered_queues.h"

#include "entity/highway_options.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/doors/metered_queues.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h must precede the per-target headers.
#include <algorithm>

#include "model/doors/door_queries.h"
#include "model/doors/door_state.h"
#include "model/pedestrian/simd/kernel_entity-inl.h"
#include "spatial/plane.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {
namespace {

constexpr int32_t kQueueLinkRangeMm = 1500;
/// The cosine of the greatest angle between the heading of a pedestrian and both the direction to the one
/// ahead and its heading. Under a right angle in all, so two pedestrians never follow each other.
constexpr float kMinFollowingCosine = 0.72F;

void set_metered_level(Entity& pedestrian, uint8_t level, Tick tick) {
  DoorState state = get_door_state(pedestrian);
  state.metered_level = level;
  set_door_state(pedestrian, state, tick);
}

/// The level that `follower`, whose heading is the unit vector `heading`, can copy from `leader`, if that
/// exceeds `level`; otherwise `level`.
HWY_INLINE uint8_t raise_level(const Terrain& terrain, const Entity& follower, const FloatVector& heading,
                               const Entity& leader, uint8_t level) {
  const Point2 position = get_plane_position(leader);
  const FloatVector offset = compute_offset(get_plane_position(follower), position);
  const float distance_mm = compute_length(offset);
  const uint8_t leader_level = get_door_state(leader).metered_level;
  if (leader_level <= level || distance_mm >= kQueueLinkRangeMm ||
      compute_dot(heading, offset) <= kMinFollowingCosine * distance_mm ||
      std::abs(follower.position.z - leader.position.z) >= kQueueLinkRangeMm)
    return level;
  const float alignment = compute_dot(heading, get_heading_vector(leader.heading));
  const bool is_aligned = alignment > kMinFollowingCosine;
  // A queue bends into its opening. The level falls there, so that no cycle of such links sustains it.
  const bool is_bend = alignment > 0 && leader_level > level + 1 &&
                       get_route_state(follower).option == get_route_state(leader).option;
  if (!(is_aligned || is_bend) || !has_line_of_sight(terrain, follower, position, leader.location))
    return level;
  return is_aligned ? leader_level : leader_level - 1;
}

/// Contains the lanes of the scaled `offsets` that raise_level finds ahead along `heading`.
HWY_INLINE LaneSet find_lanes_ahead(I16 offsets, const FloatVector& heading) {
  // The margins cover the rounding of the heading.
  constexpr float kHeadingScale = 4096;
  constexpr float kMinProduct = (kMinFollowingCosine - 0.002F) * kHeadingScale;
  constexpr int32_t kRange = (kQueueLinkRangeMm + 1) * kPositionScale;
  const I32 squares = multiply_pairs(offsets, offsets);
  const F32 products = hn::ConvertTo(
      kF32,
      multiply_pairs(offsets, set_pair(make_int16_pair(static_cast<int32_t>(heading.x * kHeadingScale),
                                                       static_cast<int32_t>(heading.y * kHeadingScale)))));
  return get_lane_set(kI32, squares < set_i32(kRange * kRange)) &
         get_lane_set(kF32, products * hn::Abs(products) >
                                hn::ConvertTo(kF32, squares) * set_f32(kMinProduct * kMinProduct));
}

/// The highest of `level` and the levels of those in `rows` behind whom `follower` queues. `first_slots` has
/// a cursor for each row, for followers in ascending columns.
HWY_INLINE uint8_t find_level_ahead(const PedestrianCall& call, std::span<const NeighborGrid::Row> rows,
                                    std::array<uint32_t, 3>& first_slots, const Entity& follower,
                                    uint8_t level) {
  // A square of this half width, around a point half the range ahead, contains all whom it can follow.
  constexpr int32_t kSearchRangeMm = 1110;
  const NeighborGrid& grid = call.buffers.context.grid;
  const Point2 origin = get_plane_position(follower);
  const FloatVector heading = get_heading_vector(follower.heading);
  const FloatVector ahead = heading * (kQueueLinkRangeMm / 2.0F);
  const Point2 center = {origin.x + static_cast<int32_t>(ahead.x), origin.y + static_cast<int32_t>(ahead.y)};
  const int32_t min_x = grid.get_column_min(grid.get_column_min(origin.x) - kQueueLinkRangeMm);
  const int32_t max_x = grid.get_column_max(center.x + kSearchRangeMm);
  for (size_t index = 0; index < rows.size(); ++index) {
    const NeighborGrid::Row& row = rows[index];
    if (row.min_y > center.y + kSearchRangeMm ||
        row.min_y + NeighborGrid::kRowHeightMm <= center.y - kSearchRangeMm)
      continue;
    first_slots[index] = skip_columns(grid.get_x(), first_slots[index], row.end, min_x);
    for (size_t slot = first_slots[index]; slot < row.end && grid.get_x()[slot] <= max_x;
         slot += kPartLaneCount) {
      const I16 offsets = load_pairs(grid.get_wrapped_positions() + slot) - set_pair(wrap_position(origin));
      for (LaneSet lanes = find_lanes_ahead(offsets, heading) &
                           get_lane_set(kI32, hn::FirstN(kI32, std::min(row.end - slot, kPartLaneCount)));
           lanes != 0; lanes &= lanes - 1) {
        level = raise_level(*call.buffers.context.terrain, follower, heading,
                            grid.get_entity(slot + std::countr_zero(lanes)), level);
        // In a queue, the first pedestrian ahead nearly always ends the search.
        if (level == DoorState::kMaxMeteredLevel) return level;
      }
    }
  }
  return level;
}

/// Updates the owned pedestrians of `row` that are in `box`.
void update_row_levels(const PedestrianCall& call, const NeighborGrid::Row& row, const Box2& box) {
  constexpr uint32_t kPrefetchDistance = 16;
  const NeighborGrid& grid = call.buffers.context.grid;
  const std::span<const NeighborGrid::Row> rows = grid.get_adjacent_rows(row);
  if (row.min_y > box.max.y || row.min_y + NeighborGrid::kRowHeightMm <= box.min.y) return;
  std::array<uint32_t, 3> first_slots{};
  std::ranges::transform(rows, first_slots.begin(), &NeighborGrid::Row::begin);
  const int32_t max_x = grid.get_column_max(box.max.x);
  for (uint32_t slot = grid.find_first_slot(row, box.min.x); slot < row.end && grid.get_x()[slot] <= max_x;
       ++slot) {
    // The followers of this row also read the next one.
    for (const uint32_t later :
         {slot + kPrefetchDistance, slot + (row.end - row.begin) + kPrefetchDistance}) {
      const Entity& entity = grid.get_entity(std::min(later, grid.get_slot_count() - 1));
      __builtin_prefetch(&entity.position);
      __builtin_prefetch(&entity.flags);
    }
    const uint32_t index = grid.get_sources()[slot];
    if (index >= call.owned.size()) continue;
    const Entity& entity = call.owned[index];
    const uint8_t old_level = get_door_state(entity).metered_level;
    uint8_t level = old_level == 0 ? 0 : old_level - 1;
    if (is_under_way(entity, call.tick) && is_slowed(entity))
      level = find_level_ahead(call, rows, first_slots, entity, level);
    if (level != old_level) set_metered_level(call.output.next[index], level, call.tick);
  }
}

/// Contains the pedestrians of `call` who have a level.
Box2 compute_metered_box(const PedestrianCall& call) {
  Box2 box;
  for (const std::span<const Entity> entities : {call.owned, call.halo}) {
    for (const Entity& entity : entities) {
      if (entity.get_kind() == EntityKind::kPedestrian && get_door_state(entity).metered_level != 0)
        box.add_point(get_plane_position(entity));
    }
  }
  return box;
}

}  // namespace

void update_target_levels(const PedestrianCall& call, std::span<const uint32_t> waiting_slots) {
  if (const Box2 box = compute_metered_box(call); box.min.x <= box.max.x) {
    for (const NeighborGrid::Row& row : call.buffers.context.grid.get_rows())
      update_row_levels(call, row, box.get_grown(kQueueLinkRangeMm));
  }
  for (const uint32_t slot : waiting_slots) {
    if (const uint32_t source = call.buffers.context.grid.get_sources()[slot]; source < call.owned.size())
      set_metered_level(call.output.next[source], DoorState::kMaxMeteredLevel, call.tick);
  }
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace throng {

HWY_EXPORT(update_target_levels);

void update_metered_levels(const PedestrianCall& call, std::span<const uint32_t> waiting_slots) {
  HWY_DYNAMIC_DISPATCH(update_target_levels)(call, waiting_slots);
}

}  // namespace throng
#endif
