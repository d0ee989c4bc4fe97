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

/// Raises the owned pedestrians of `surface` who queue behind `leader` to its `level`.
void spread_metered_level(const PedestrianCall& call, uint32_t surface, const Entity& leader, uint8_t level) {
  const NeighborGrid& grid = call.buffers.context.grid;
  const Point2 position = get_plane_position(leader);
  grid.find_slot(
      surface, Box2{position, position}.get_grown(kQueueLinkRangeMm), [&](uint32_t slot, const Point2&) {
        const uint32_t source = grid.get_sources()[slot];
        if (source >= call.owned.size() || get_door_state(call.output.next[source]).metered_level >= level)
          return false;
        const Entity& follower = call.owned[source];
        if (is_under_way(follower, call.tick) && is_slowed(follower) && is_following(follower, leader) &&
            has_line_of_sight(*call.buffers.context.terrain, follower, position)) {
          set_metered_level(call.output.next[source], level);
        }
        return false;
      });
}

}  // namespace

void update_metered_levels(const PedestrianCall& call, std::span<const uint32_t> waiting_slots) {
  const NeighborGrid& grid = call.buffers.context.grid;
  thread_local std::vector<const Entity*> leaders;
  leaders.clear();
  for (size_t index = 0; index < call.owned.size() + call.halo.size(); ++index) {
    const bool is_owned = index < call.owned.size();
    const Entity& entity = is_owned ? call.owned[index] : call.halo[index - call.owned.size()];
    const uint8_t level =
        entity.get_kind() == EntityKind::kPedestrian ? get_door_state(entity).metered_level : 0;
    if (level == 0) continue;
    leaders.push_back(&entity);
    if (is_owned) set_metered_level(call.output.next[index], level - 1);
  }
  for (const uint32_t slot : waiting_slots) {
    if (const uint32_t source = grid.get_sources()[slot]; source < call.owned.size())
      set_metered_level(call.output.next[source], DoorState::kMaxMeteredLevel);
  }
  const Mesh& mesh = call.rules.world->get_mesh();
  for (const Entity* leader : leaders)
    spread_metered_level(call, mesh.cells[leader->location].surface, *leader,
                         get_door_state(*leader).metered_level);
}

}  // namespace throng
