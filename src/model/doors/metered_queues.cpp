#include "model/doors/metered_queues.h"

#include <algorithm>

#include "model/doors/door_queries.h"
#include "model/doors/door_state.h"
#include "spatial/plane.h"

namespace throng {
namespace {

constexpr int32_t kQueueLinkRangeMm = 1500;
/// The cosine of the greatest angle between the heading of a pedestrian and both the direction to the one
/// ahead and its heading. Under a right angle in all, so two pedestrians never follow each other.
constexpr float kMinFollowingCosine = 0.72F;

void set_metered_level(Entity& pedestrian, uint8_t level) {
  DoorState state = get_door_state(pedestrian);
  state.metered_level = level;
  set_door_state(pedestrian, state);
}

/// Whether `position` is ahead of `follower`, whose heading is the unit vector `heading`, within
/// kQueueLinkRangeMm.
bool is_ahead(const Point2& follower, const FloatVector& heading, const Point2& position) {
  const FloatVector offset = compute_offset(follower, position);
  const float distance_mm = compute_length(offset);
  // Without short-circuit evaluation, whose branches would be unpredictable.
  return static_cast<int>(distance_mm < kQueueLinkRangeMm) &
         static_cast<int>(compute_dot(heading, offset) > kMinFollowingCosine * distance_mm);
}

/// The highest of `level` and the levels of those in `rows` behind whom `follower` queues.
uint8_t find_level_ahead(const PedestrianCall& call, std::span<const NeighborGrid::Row> rows,
                         const Entity& follower, uint8_t level) {
  // A square of this half width, around a point half the range ahead, contains all whom it can follow.
  constexpr int32_t kSearchRangeMm = 1110;
  const NeighborGrid& grid = call.buffers.context.grid;
  const Point2 origin = get_plane_position(follower);
  const FloatVector heading = get_heading_vector(follower.heading);
  const auto visit = [&](uint32_t slot, const Point2& position) {
    if (!is_ahead(origin, heading, position)) return false;
    const Entity& leader = grid.get_entity(slot);
    const uint8_t leader_level = get_door_state(leader).metered_level;
    if (leader_level > level && std::abs(follower.position.z - leader.position.z) < kQueueLinkRangeMm &&
        compute_dot(heading, get_heading_vector(leader.heading)) > kMinFollowingCosine &&
        has_line_of_sight(*call.buffers.context.terrain, follower, position)) {
      level = leader_level;
    }
    return level == DoorState::kMaxMeteredLevel;
  };
  // In a queue, the first pedestrian in a small square straight ahead nearly always ends the search.
  constexpr int32_t kFirstRangeMm = 200;
  const FloatVector ahead = heading * (kQueueLinkRangeMm / 2.0F);
  const Point2 center = {origin.x + static_cast<int32_t>(ahead.x), origin.y + static_cast<int32_t>(ahead.y)};
  for (const int32_t range_mm : {kFirstRangeMm, kSearchRangeMm}) {
    if (grid.find_slot(rows, Box2{center, center}.get_grown(range_mm), visit)) break;
  }
  return level;
}

/// Updates the owned pedestrians of `row` that are in `box`.
void update_row_levels(const PedestrianCall& call, const NeighborGrid::Row& row, const Box2& box) {
  constexpr uint32_t kPrefetchDistance = 16;
  const NeighborGrid& grid = call.buffers.context.grid;
  const std::span<const NeighborGrid::Row> rows = grid.get_adjacent_rows(row);
  grid.find_slot({&row, 1}, box, [&](uint32_t slot, const Point2&) {
    if (slot + kPrefetchDistance < row.end)
      __builtin_prefetch(&grid.get_entity(slot + kPrefetchDistance).timer);
    const uint32_t index = grid.get_sources()[slot];
    if (index >= call.owned.size()) return false;
    const Entity& entity = call.owned[index];
    const uint8_t old_level = get_door_state(entity).metered_level;
    uint8_t level = old_level == 0 ? 0 : old_level - 1;
    if (is_under_way(entity, call.tick) && is_slowed(entity))
      level = find_level_ahead(call, rows, entity, level);
    if (level != old_level) set_metered_level(call.output.next[index], level);
    return false;
  });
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

void update_metered_levels(const PedestrianCall& call, std::span<const uint32_t> waiting_slots) {
  if (const Box2 box = compute_metered_box(call); box.min.x <= box.max.x) {
    for (const NeighborGrid::Row& row : call.buffers.context.grid.get_rows())
      update_row_levels(call, row, box.get_grown(kQueueLinkRangeMm));
  }
  for (const uint32_t slot : waiting_slots) {
    if (const uint32_t source = call.buffers.context.grid.get_sources()[slot]; source < call.owned.size())
      set_metered_level(call.output.next[source], DoorState::kMaxMeteredLevel);
  }
}

}  // namespace throng
