#pragma once

#include <cstdint>
#include <limits>

#include "routing/level_index.h"
#include "spatial/plane.h"
#include "spatial/plane_geometry.h"

namespace throng {

/// A centre that is nearer than this to a carriageway is on it.
inline constexpr int32_t kKerbMarginMm = 150;

inline Point2 shift_point(const Point2& point, FloatVector offset) {
  return round_to_point(point.x + double{offset.x}, point.y + double{offset.y});
}

/// The distances along a ray between which it is inside a convex shape.
struct RayInterval {
  float begin_mm = std::numeric_limits<float>::max();
  float end_mm = std::numeric_limits<float>::lowest();

  bool is_empty() const { return begin_mm >= end_mm; }
};

/// A straight line of `length_mm` from `origin`, along the unit vector `direction`.
struct PlaneRay {
  Point2 origin;
  FloatVector direction;
  float length_mm = 0;

  Point2 get_point(float distance_mm) const { return shift_point(origin, direction * distance_mm); }
  Box2 get_box() const { return make_segment_box(origin, get_point(length_mm)); }

  /// The part of it that is within `radius_mm` of the segment from `start` to `end`.
  RayInterval clip_to_capsule(const Point2& start, const Point2& end, float radius_mm) const;
};

/// The ray from `from` to `to`, which may be equal.
PlaneRay make_plane_ray(const Point2& from, const Point2& to);

/// A straight piece of a road: the points within `half_width_mm` of its axis, which the lanes of both
/// directions cover.
struct Carriageway {
  Point2 start;
  Point2 end;
  int32_t half_width_mm = 0;

  /// With kKerbMarginMm.
  Box2 get_box() const { return make_segment_box(start, end).get_grown(half_width_mm + kKerbMarginMm); }

  /// The unit vector to the left of the axis.
  FloatVector compute_normal() const { return rotate_left(normalize_vector(compute_offset(start, end))); }

  /// How far `point` is inside the kerb; negative outside.
  float measure_depth(const Point2& point) const {
    return static_cast<float>(half_width_mm) -
           compute_length(find_nearest_point(compute_offset(point, start), compute_offset(point, end)));
  }

  /// The part of `ray` that is less than `margin_mm` outside the kerb.
  RayInterval clip_ray(const PlaneRay& ray, int32_t margin_mm = kKerbMarginMm) const {
    return ray.clip_to_capsule(start, end, static_cast<float>(half_width_mm + margin_mm));
  }
};

class Carriageways : public LevelIndex<Carriageway> {
 public:
  static constexpr const char* kSection = "routing.carriageways";

  explicit Carriageways(const WorldFile& file) : LevelIndex(file, kSection) {}

  /// The one of `surface` that `point` is deepest in, or null if it is on none.
  const Carriageway* find_carriageway(uint32_t surface, const Point2& point) const;

  /// The length of `ray` up to the first one of `surface`.
  float cast_ray(uint32_t surface, const PlaneRay& ray, int32_t margin_mm = kKerbMarginMm) const;

  /// Whether a point of `ray` is less than `margin_mm`, at most kKerbMarginMm, outside one of `surface`.
  bool intersects(uint32_t surface, const PlaneRay& ray, int32_t margin_mm = kKerbMarginMm) const {
    return cast_ray(surface, ray, margin_mm) < ray.length_mm;
  }
};

/// The result of one query of Carriageways, for many tests in its box.
class NearbyCarriageways {
 public:
  /// Valid until the next instance of this thread is created.
  NearbyCarriageways(const Carriageways& carriageways, uint32_t surface, const Box2& box);

  /// Calls `visit(carriageway, part)` for each non-empty Carriageway::clip_ray of `ray`, which is in the box.
  void visit_ray_parts(const PlaneRay& ray, int32_t margin_mm, const auto& visit) const {
    const Box2 box = ray.get_box().get_grown(margin_mm - kKerbMarginMm);
    for (const Carriageway& carriageway : items_) {
      if (count_intersection(carriageway.get_box(), box) == 0) continue;
      if (const RayInterval part = carriageway.clip_ray(ray, margin_mm); !part.is_empty())
        visit(carriageway, part);
    }
  }

  /// As Carriageways::cast_ray.
  float cast_ray(const PlaneRay& ray, int32_t margin_mm) const {
    float length_mm = ray.length_mm;
    visit_ray_parts(ray, margin_mm, [&](const Carriageway&, const RayInterval& part) {
      length_mm = std::min(length_mm, part.begin_mm);
    });
    return length_mm;
  }

 private:
  std::span<const Carriageway> items_;
};

}  // namespace throng
