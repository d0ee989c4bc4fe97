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

bool is_following(const Entity& follower, const Entity& leader) {
  const FloatVector heading = get_heading_vector(follower.heading);
  const FloatVector offset = compute_offset(get_plane_position(follower), get_plane_position(leader));
  const float distance_mm = compute_length(offset);
  return distance_mm < kQueueLinkRangeMm &&
         std::abs(follower.position.z - leader.position.z) < kQueueLinkRangeMm &&
         compute_dot(heading, offset) > kMinFollowingCosine * distance_mm &&
         compute_dot(heading, get_heading_vector(leader.heading)) > kMinFollowingCosine;
}

/// The highest of `level` and the levels of those behind whom `follower` queues.
uint8_t find_level_ahead(const PedestrianCall& call, const Entity& follower, uint8_t level) {
  // A square of this half width, around a point half the range ahead, contains all whom it can follow.
  constexpr int32_t kSearchRangeMm = 1110;
  const NeighborGrid& grid = call.buffers.context.grid;
  const FloatVector ahead = get_heading_vector(follower.heading) * (kQueueLinkRangeMm / 2.0F);
  const Point2 center = {follower.position.x + static_cast<int32_t>(ahead.x),
                         follower.position.y + static_cast<int32_t>(ahead.y)};
  const uint32_t surface = call.rules.world->get_mesh().cells[follower.location].surface;
  grid.find_slot(surface, Box2{center, center}.get_grown(kSearchRangeMm),
                 [&](uint32_t slot, const Point2& position) {
                   if (compute_squared_distance(position, center) > int64_t{kSearchRangeMm} * kSearchRangeMm)
                     return false;
                   const Entity& leader = grid.get_entity(slot);
                   const uint8_t leader_level = get_door_state(leader).metered_level;
                   if (leader_level > level && is_following(follower, leader) &&
                       has_line_of_sight(*call.buffers.context.terrain, follower, position)) {
                     level = leader_level;
                   }
                   return level == DoorState::kMaxMeteredLevel;
                 });
  return level;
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
    const Box2 reach_box = box.get_grown(kQueueLinkRangeMm);
    for (size_t index = 0; index < call.owned.size(); ++index) {
      const Entity& entity = call.owned[index];
      const Point2 position = get_plane_position(entity);
      if (entity.get_kind() != EntityKind::kPedestrian || !reach_box.intersects({position, position}))
        continue;
      const uint8_t old_level = get_door_state(entity).metered_level;
      uint8_t level = old_level == 0 ? 0 : old_level - 1;
      if (is_under_way(entity, call.tick) && is_slowed(entity)) level = find_level_ahead(call, entity, level);
      if (level != old_level) set_metered_level(call.output.next[index], level);
    }
  }
  for (const uint32_t slot : waiting_slots) {
    if (const uint32_t source = call.buffers.context.grid.get_sources()[slot]; source < call.owned.size())
      set_metered_level(call.output.next[source], DoorState::kMaxMeteredLevel);
  }
}

}  // namespace throng
