#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

namespace throng {

// Coordinates are millimetres relative to the world's origin.

/// Bound on the magnitude of every coordinate, so that differences and grown boxes fit in 32 bits.
inline constexpr int32_t kMaxCoordinateMm = 1 << 28;

struct Point2 {
  int32_t x = 0;
  int32_t y = 0;

  auto operator<=>(const Point2&) const = default;
};

struct Point3 {
  int32_t x = 0;
  int32_t y = 0;
  int32_t z = 0;

  auto operator<=>(const Point3&) const = default;
};

/// A closed rectangle; empty by default.
struct Box2 {
  Point2 min = {kMaxCoordinateMm, kMaxCoordinateMm};
  Point2 max = {-kMaxCoordinateMm, -kMaxCoordinateMm};

  constexpr bool intersects(const Box2& other) const {
    return min.x <= other.max.x && other.min.x <= max.x && min.y <= other.max.y && other.min.y <= max.y;
  }

  constexpr void add_box(const Box2& other) {
    min = {std::min(min.x, other.min.x), std::min(min.y, other.min.y)};
    max = {std::max(max.x, other.max.x), std::max(max.y, other.max.y)};
  }

  constexpr void add_point(const Point2& point) { add_box({point, point}); }

  constexpr Box2 get_grown(int32_t margin) const {
    return {{min.x - margin, min.y - margin}, {max.x + margin, max.y + margin}};
  }
};

/// A half-open box: `min` is inside and `max` is outside.
struct Box3 {
  Point3 min;
  Point3 max;

  bool operator==(const Box3&) const = default;

  constexpr bool is_empty() const { return min.x >= max.x || min.y >= max.y || min.z >= max.z; }

  constexpr bool contains(const Point3& point) const {
    return point.x >= min.x && point.x < max.x && point.y >= min.y && point.y < max.y && point.z >= min.z &&
           point.z < max.z;
  }

  constexpr bool intersects(const Box3& other) const { return !get_intersection(other).is_empty(); }

  constexpr Box3 get_intersection(const Box3& other) const {
    return {{std::max(min.x, other.min.x), std::max(min.y, other.min.y), std::max(min.z, other.min.z)},
            {std::min(max.x, other.max.x), std::min(max.y, other.max.y), std::min(max.z, other.max.z)}};
  }

  /// The smallest box that contains both; kEmptyBox is the identity.
  constexpr Box3 get_union(const Box3& other) const {
    return {{std::min(min.x, other.min.x), std::min(min.y, other.min.y), std::min(min.z, other.min.z)},
            {std::max(max.x, other.max.x), std::max(max.y, other.max.y), std::max(max.z, other.max.z)}};
  }

  /// This box, extended by `margin` on every side.
  constexpr Box3 get_grown(int32_t margin) const {
    return {{min.x - margin, min.y - margin, min.z - margin},
            {max.x + margin, max.y + margin, max.z + margin}};
  }

  /// This box, extended by `margin` along x and y.
  constexpr Box3 get_widened(int32_t margin) const {
    return {{min.x - margin, min.y - margin, min.z}, {max.x + margin, max.y + margin, max.z}};
  }

  constexpr Box2 get_footprint() const { return {{min.x, min.y}, {max.x - 1, max.y - 1}}; }
};

inline constexpr Box3 kEverywhere = {{-kMaxCoordinateMm, -kMaxCoordinateMm, -kMaxCoordinateMm},
                                     {kMaxCoordinateMm, kMaxCoordinateMm, kMaxCoordinateMm}};
inline constexpr Box3 kEmptyBox = {kEverywhere.max, kEverywhere.min};

/// The box that contains only `point`.
constexpr Box3 make_point_box(const Point3& point) {
  return {point, {point.x + 1, point.y + 1, point.z + 1}};
}

/// Twice the signed area of the triangle: positive when `point` is left of the line from `from` to `to`.
constexpr int64_t compute_orientation(const Point2& from, const Point2& to, const Point2& point) {
  return int64_t{to.x - from.x} * (point.y - from.y) - int64_t{to.y - from.y} * (point.x - from.x);
}

}  // namespace throng
