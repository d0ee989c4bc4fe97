#include "routing/carriageway.h"

namespace throng {

RayInterval PlaneRay::clip_to_capsule(const Point2& start, const Point2& end, float radius_mm) const {
  // In these coordinates the ray is the x axis.
  const auto convert_point = [&](const Point2& point) {
    const FloatVector offset = compute_offset(origin, point);
    return FloatVector{compute_dot(offset, direction), compute_cross(direction, offset)};
  };
  const FloatVector first = convert_point(start);
  const FloatVector second = convert_point(end);
  RayInterval interval;
  if (std::min(first.y, second.y) >= radius_mm || std::max(first.y, second.y) <= -radius_mm) return interval;
  const auto add_distance = [&](float distance_mm) {
    interval = {std::min(interval.begin_mm, distance_mm), std::max(interval.end_mm, distance_mm)};
  };
  for (const FloatVector center : {first, second}) {
    const float squared_reach = radius_mm * radius_mm - center.y * center.y;
    if (squared_reach <= 0) continue;
    add_distance(center.x - std::sqrt(squared_reach));
    add_distance(center.x + std::sqrt(squared_reach));
  }
  const FloatVector axis = second - first;
  const FloatVector normal = rotate_left(axis) * (radius_mm / std::max(compute_length(axis), 1.0F));
  for (const FloatVector corner : {first + normal, first - normal}) {
    if ((corner.y > 0) != (corner.y + axis.y > 0)) add_distance(corner.x - axis.x * corner.y / axis.y);
  }
  return {std::max(interval.begin_mm, 0.0F), std::min(interval.end_mm, length_mm)};
}

PlaneRay make_plane_ray(const Point2& from, const Point2& to) {
  const FloatVector offset = from == to ? FloatVector{1, 0} : compute_offset(from, to);
  return {from, normalize_vector(offset), compute_length(offset)};
}

const Carriageway* Carriageways::find_carriageway(uint32_t surface, const Point2& point) const {
  const Carriageway* deepest = nullptr;
  float max_depth_mm = -kKerbMarginMm;
  visit_items(surface, {point, point}, [&](const Carriageway& carriageway) {
    const float depth_mm = carriageway.measure_depth(point);
    if (depth_mm <= max_depth_mm) return;
    max_depth_mm = depth_mm;
    deepest = &carriageway;
  });
  return deepest;
}

float Carriageways::cast_ray(uint32_t surface, const PlaneRay& ray, int32_t margin_mm) const {
  float length_mm = ray.length_mm;
  visit_items(surface, ray.get_box(), [&](const Carriageway& carriageway) {
    if (const RayInterval part = carriageway.clip_ray(ray, margin_mm); !part.is_empty())
      length_mm = std::min(length_mm, part.begin_mm);
  });
  return length_mm;
}

NearbyCarriageways::NearbyCarriageways(const Carriageways& carriageways, uint32_t surface, const Box2& box) {
  thread_local std::vector<Carriageway> items;
  items.clear();
  carriageways.visit_items(surface, box,
                           [&](const Carriageway& carriageway) { items.push_back(carriageway); });
  items_ = items;
}

}  // namespace throng
