#pragma once

#include <cmath>
#include <span>

#include "spatial/box_tree.h"
#include "spatial/polygon.h"

namespace throng {

/// The dot product of `first` - `origin` and `second` - `origin`.
constexpr int64_t compute_dot(const Point2& origin, const Point2& first, const Point2& second) {
  return int64_t{first.x - origin.x} * (second.x - origin.x) +
         int64_t{first.y - origin.y} * (second.y - origin.y);
}

constexpr int64_t compute_squared_distance(const Point2& first, const Point2& second) {
  return compute_dot(first, second, second);
}

inline double compute_distance(const Point2& first, const Point2& second) {
  return std::sqrt(static_cast<double>(compute_squared_distance(first, second)));
}

inline Point2 round_to_point(double x, double y) {
  return {static_cast<int32_t>(std::floor(x + 0.5)), static_cast<int32_t>(std::floor(y + 0.5))};
}

inline Point2 interpolate_point(const Point2& start, const Point2& end, double fraction) {
  return round_to_point(start.x + (end.x - start.x) * fraction, start.y + (end.y - start.y) * fraction);
}

/// The point of the segment that is nearest to `point`, rounded.
inline Point2 find_nearest_point(const Point2& start, const Point2& end, const Point2& point) {
  const int64_t dot = compute_dot(start, end, point);
  const int64_t squared_length = compute_squared_distance(start, end);
  if (dot <= 0 || dot >= squared_length) return dot <= 0 ? start : end;
  return interpolate_point(start, end, static_cast<double>(dot) / static_cast<double>(squared_length));
}

/// Whether `first` and `second` are strictly on opposite sides of the line through `start` and `end`.
constexpr bool separates_points(const Point2& start, const Point2& end, const Point2& first,
                                const Point2& second) {
  const int64_t first_side = compute_orientation(start, end, first);
  const int64_t second_side = compute_orientation(start, end, second);
  return (first_side < 0 && second_side > 0) || (first_side > 0 && second_side < 0);
}

constexpr Box2 make_segment_box(const Point2& start, const Point2& end) {
  Box2 box{start, start};
  box.add_point(end);
  return box;
}

constexpr Point2 get_box_center(const Box2& box) {
  return {(box.min.x + box.max.x) / 2, (box.min.y + box.max.y) / 2};
}

/// Calls `visit(ring)` for each shell and hole of `area`.
template <typename Visitor>
void visit_rings(const Area& area, const Visitor& visit) {
  for (const Polygon& polygon : area) {
    visit(std::span(polygon.shell));
    for (const auto& hole : polygon.holes) visit(std::span(hole));
  }
}

/// Calls `visit(start, end)` for each edge of the closed `ring`.
template <typename Visitor>
void visit_ring_edges(std::span<const Point2> ring, const Visitor& visit) {
  for (size_t index = 0; index < ring.size(); ++index) visit(ring[index], ring[(index + 1) % ring.size()]);
}

/// Calls `visit(start, end)` for each edge of `area`, which is on the edge's left.
template <typename Visitor>
void visit_area_edges(const Area& area, const Visitor& visit) {
  visit_rings(area, [&](std::span<const Point2> ring) { visit_ring_edges(ring, visit); });
}

inline Box2 compute_area_box(const Area& area) {
  Box2 box;
  for (const Polygon& polygon : area) {
    for (const Point2& point : polygon.shell) box.add_point(point);
  }
  return box;
}

}  // namespace throng
