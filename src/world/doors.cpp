#include "world/doors.h"

#include <algorithm>

namespace throng {
namespace {

bool contains_point(const DoorFront& front, const Point2& point) {
  const auto& corners = front.corners;
  for (size_t index = 0; index < corners.size(); ++index) {
    if (compute_orientation(corners[index], corners[(index + 1) % corners.size()], point) < 0) return false;
  }
  return true;
}

}  // namespace

bool Doors::is_in_closed_front(const Mesh& mesh, const ClosureState& state, uint32_t cell,
                               const Point2& point) const {
  const auto is_closed = [&](const DoorFront& front) { return state.is_closed(front.closable); };
  return std::ranges::any_of(mesh.get_areas(cell), [&](uint32_t area) {
    const auto exit_fronts = std::ranges::equal_range(fronts, area, {}, &DoorFront::exit);
    return std::ranges::any_of(exit_fronts, [&](const DoorFront& front) {
      return is_closed(front) && contains_point(front, point) &&
             std::ranges::all_of(std::ranges::equal_range(exit_fronts, front.group, {}, &DoorFront::group),
                                 is_closed);
    });
  });
}

bool Doors::is_border_blocked(const Mesh& mesh, const ClosureState& state, const DoorSegment& segment) const {
  // The closables of the exits are their indices, and precede those of the doors.
  const uint32_t exit_count = segment.closable - segment.door;
  const auto is_open_exit = [&](uint32_t area) { return area < exit_count && !state.is_closed(area); };
  return !segment.has_free_end && std::ranges::any_of(mesh.get_areas(segment.exit_cell), is_open_exit) &&
         !is_in_closed_front(mesh, state, segment.exit_cell, segment.get_midpoint());
}

}  // namespace throng
