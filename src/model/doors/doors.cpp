#include "model/doors/doors.h"

#include <algorithm>
#include <bit>

#include "model/doors/door_queries.h"
#include "model/doors/door_state.h"
#include "model/doors/door_subsystem.h"
#include "world/gait.h"

namespace throng {
namespace {

/// A pedestrian forgets a crossing, and loses a grant that no counter has taken back, at these distances from
/// the door.
constexpr double kCrossingReleaseMm = 600;
constexpr double kGrantReleaseMm = 1500;
static_assert(2 * kGrantReleaseMm < DoorSegment::kColorRangeMm);

/// Whether the point of `segment` that is nearest to `position` is one of its ends.
bool is_beside(const DoorSegment& segment, const Point2& position) {
  return compute_dot(segment.start, segment.end, position) < 0 ||
         compute_dot(segment.end, segment.start, position) < 0;
}

}  // namespace

DoorStep::DoorStep(const PedestrianCall& call)
    : call_(call),
      context_(call.buffers.context),
      leaf_directions_(call.get_buffers<DoorSubsystem>().leaf_directions) {}

bool DoorStep::needs_grant(const DoorSegment& segment, const Entity& pedestrian) const {
  const DoorState state = get_door_state(pedestrian);
  return ((state.grants | state.crossings) & segment.get_color_bit()) == 0 &&
         is_acting_on(call_, segment, pedestrian);
}

bool DoorStep::is_obstacle(const DoorSegment& segment, const Entity& pedestrian) const {
  // On a steep connector, a body that waited one radius before the line would be out of range of its counter.
  const int32_t elevation_mm = context_.terrain->get_mesh().surfaces[segment.level].from_elevation_mm;
  if (std::abs(pedestrian.position.z - elevation_mm) > kCounterHeightRangeMm - kMaxClimbMm) return false;
  const bool passes_beside =
      get_door_state(pedestrian).grants != 0 && is_beside(segment, get_plane_position(pedestrian));
  return !passes_beside && needs_grant(segment, pedestrian);
}

void DoorStep::apply_limits(Block& block) const {
  for (size_t lane = 0; !leaf_directions_.empty() && lane < block.agent_count; ++lane) {
    const auto leaf = std::ranges::lower_bound(leaf_directions_, block.slots[lane], {}, &LeafDirection::slot);
    if (leaf == leaf_directions_.end() || leaf->slot != block.slots[lane]) continue;
    block.direction_x[lane] = leaf->direction.x;
    block.direction_y[lane] = leaf->direction.y;
    // It could not cross the queue otherwise.
    block.metered_lanes &= ~(LaneSet{1} << lane);
  }
  for (Surroundings::Obstacle& obstacle : context_.surroundings.get_obstacles()) {
    if (obstacle.limit == nullptr) continue;
    obstacle.permitted_lanes = ~LaneSet{0};
    for (LaneSet lanes = obstacle.barrier.lanes & get_agent_lanes(block); lanes != 0; lanes &= lanes - 1) {
      const int lane = std::countr_zero(lanes);
      obstacle.permitted_lanes ^= LaneSet{is_obstacle(*obstacle.limit, *block.agents[lane])} << lane;
    }
  }
}

bool DoorStep::is_step_allowed(const Entity& pedestrian, const Point2& target) const {
  return std::ranges::none_of(context_.surroundings.get_doors(), [&](const Surroundings::Door& door) {
    return door.passability != Passability::kOpen &&
           door.segment->is_crossed(get_plane_position(pedestrian), target) &&
           (door.passability == Passability::kWall || needs_grant(*door.segment, pedestrian));
  });
}

void DoorStep::record_step(Entity& pedestrian, const Point2& origin, bool is_removed,
                           SparseCounts& door_counts) const {
  const Point2 position = get_plane_position(pedestrian);
  // The ends of a segment on the border of an exit are rounded, so it can be just beyond the last step.
  const Point2 beyond = is_removed ? interpolate_point(origin, position, 2) : position;
  DoorState state = get_door_state(pedestrian);
  uint16_t grant_colors = 0;
  uint16_t crossing_colors = 0;
  for (const auto& [segment, passability] : context_.surroundings.get_doors()) {
    const uint16_t bit = segment->get_color_bit();
    const bool is_crossed = segment->scope == DoorSegment::Scope::kLeaving
                                ? segment->is_on_left(origin) && segment->is_crossed(origin, beyond)
                                : segment->is_crossed(origin, position);
    if (is_crossed && (state.crossings & bit) == 0 && is_in_scope(call_, *segment, pedestrian)) {
      state.crossings |= bit;
      if (segment->is_limited()) state.metered_level = 0;
      if (segment->door != kNoIndex &&
          !call_.rules.closures.get_state(context_.tick).is_closed(segment->closable))
        door_counts.add_count(segment->door);
    }
    if (((state.grants | state.crossings) & bit) == 0) continue;
    const double squared_distance = compute_squared_segment_distance(position, segment->start, segment->end);
    if (squared_distance <= kGrantReleaseMm * kGrantReleaseMm) grant_colors |= bit;
    if (squared_distance <= kCrossingReleaseMm * kCrossingReleaseMm) crossing_colors |= bit;
  }
  state.grants &= grant_colors & ~state.crossings;
  state.crossings &= crossing_colors;
  set_door_state(pedestrian, state, context_.tick);
}

}  // namespace throng
