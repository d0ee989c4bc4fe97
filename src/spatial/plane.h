#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "spatial/geometry.h"
#include "spatial/heading.h"

// Plane geometry in single precision, from IEEE + - * / and sqrt alone.

namespace throng {

constexpr FloatVector operator+(FloatVector a, FloatVector b) {
  return {a.x + b.x, a.y + b.y};
}
constexpr FloatVector operator-(FloatVector a, FloatVector b) {
  return {a.x - b.x, a.y - b.y};
}
constexpr FloatVector operator*(FloatVector a, float scale) {
  return {a.x * scale, a.y * scale};
}
constexpr float compute_dot(FloatVector a, FloatVector b) {
  return a.x * b.x + a.y * b.y;
}
constexpr float compute_cross(FloatVector a, FloatVector b) {
  return a.x * b.y - a.y * b.x;
}
constexpr FloatVector rotate_left(FloatVector a) {
  return {-a.y, a.x};
}
inline float compute_length(FloatVector a) {
  return std::sqrt(compute_dot(a, a));
}

/// `a` must not be zero.
inline FloatVector normalize_vector(FloatVector a) {
  return a * (1 / compute_length(a));
}

constexpr FloatVector compute_offset(const Point2& from, const Point2& to) {
  return {static_cast<float>(to.x - from.x), static_cast<float>(to.y - from.y)};
}

/// The point of the segment from `start` to `end` that is nearest the origin.
inline FloatVector find_nearest_point(FloatVector start, FloatVector end) {
  const FloatVector along = end - start;
  return start + along * std::clamp(-compute_dot(start, along) / compute_dot(along, along), 0.0F, 1.0F);
}

/// Of a walking direction.
enum Side : uint8_t { kLeft, kRight };

constexpr Side get_opposite_side(Side side) {
  return side == kLeft ? kRight : kLeft;
}

/// Counter-clockwise, in 65,536ths of a turn.
using Angle = int32_t;

inline constexpr Angle kQuarterTurn = 1 << 14;
inline constexpr Angle kAnglePerHeading = 4 * kQuarterTurn / kHeadingCount;

/// The equivalent of `angle` within half a turn of zero.
constexpr Angle wrap_angle(Angle angle) {
  return static_cast<int16_t>(angle);
}

constexpr uint8_t round_to_heading(Angle angle) {
  return static_cast<uint16_t>(angle + kAnglePerHeading / 2) / kAnglePerHeading;
}

/// The direction of `a`, within 0.1 degrees; 0 for the zero vector.
inline Angle compute_angle(FloatVector a) {
  const float x = std::abs(a.x);
  const float y = std::abs(a.y);
  const float ratio = std::min(x, y) / std::max(std::max(x, y), 1e-6F);
  auto angle = static_cast<Angle>(ratio * (8192.0F + (1 - ratio) * (2552.0F + 692.0F * ratio)));
  angle = y > x ? kQuarterTurn - angle : angle;
  angle = a.x < 0 ? 2 * kQuarterTurn - angle : angle;
  return a.y < 0 ? -angle : angle;
}

/// The arcsine of the non-negative `sine`, within 3 degrees; a quarter turn from 1 up.
inline Angle compute_arcsine(float sine) {
  const float value = std::min(sine, 1.0F);
  const float square = value * value;
  const float fourth = square * square;
  return static_cast<Angle>(value * (10430.0F + 2100.0F * square + 3854.0F * fourth * fourth * square));
}

}  // namespace throng
