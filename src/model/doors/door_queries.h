#pragma once

#include "model/pedestrian/pedestrian_subsystem.h"
#include "world/token_counters.h"

// How one pedestrian relates to one door segment.

namespace throng {

/// Whether `segment` counts and limits `pedestrian` (DoorSegment::Scope).
bool is_in_scope(const StepCall& call, const DoorSegment& segment, const Entity& pedestrian);

/// Whether `segment` is in scope, and acts in the direction from the side of `pedestrian`.
inline bool is_acting_on(const StepCall& call, const DoorSegment& segment, const Entity& pedestrian) {
  return (segment.scope != DoorSegment::Scope::kLeaving ||
          segment.is_on_left({pedestrian.position.x, pedestrian.position.y})) &&
         is_in_scope(call, segment, pedestrian);
}

/// The point of the usable line of `segment` that is nearest to `position`, and `inset_mm` from its ends.
Point2 find_crossing_point(const DoorSegment& segment, const Point2& position, double inset_mm);

/// Whether the line from `pedestrian` to `target` crosses no wall and no closed door.
/// `target_cell`, if known, contains `target`.
bool has_line_of_sight(const Terrain& terrain, const Entity& pedestrian, const Point2& target,
                       uint32_t target_cell = kNoIndex);

/// Whether `pedestrian` moves at no more than half of its preferred speed.
inline bool is_slowed(const Entity& pedestrian) {
  const int32_t half_step_mm = pedestrian.speed / (2 * kTicksPerSecond);
  return compute_squared_speed(pedestrian) <= half_step_mm * half_step_mm;
}

/// Whether `counter` is the one of its bucket that is nearest to `position`, which is in its range. Exactly
/// one is.
bool is_nearest_counter(const TokenCounters& tables, const TokenCounter& counter, const Point2& position);

/// A flow counter reads the pedestrians up to this far above and below it.
inline constexpr int32_t kCounterHeightRangeMm = 1200;

/// Calls `visit(slot, pedestrian)` for the pedestrians within `range_mm` of `counter` on its surfaces.
template <typename Visitor>
void visit_pedestrians_near(const NeighborGrid& grid, const TokenCounters& tables,
                            const TokenCounter& counter, int32_t range_mm, const Visitor& visit) {
  const Point3& center = counter.position;
  const Point2 point = {center.x, center.y};
  for (const uint32_t surface : tables.get_surfaces(counter)) {
    grid.find_slot(surface, Box2{point, point}.get_grown(range_mm),
                   [&](uint32_t slot, const Point2& position) {
                     if (compute_squared_distance(position, point) >= int64_t{range_mm} * range_mm)
                       return false;
                     const Entity& pedestrian = grid.get_entity(slot);
                     if (std::abs(pedestrian.position.z - center.z) <= kCounterHeightRangeMm)
                       visit(slot, pedestrian);
                     return false;
                   });
  }
}

}  // namespace throng
