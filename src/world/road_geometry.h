#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "spatial/geometry.h"

// A vehicle's body is a rectangle, centred on its lane and aligned with the segment that its centre is on.

namespace throng {

inline constexpr int32_t kLaneWidthMm = 3500;
inline constexpr int32_t kVehicleHalfLengthMm = 2500;
inline constexpr int32_t kVehicleHalfWidthMm = 900;
/// The least distance along a lane between the centres of two vehicles.
inline constexpr int32_t kVehicleSpacingMm = 7500;
/// A vehicle affects only what is less than this above or below it.
inline constexpr int32_t kVehicleHeightMm = 1800;
inline constexpr float kMinLaneStretch = -0.99F;
inline constexpr float kMaxLaneStretch = 1;

/// To the nearest, and ties to even, for a magnitude below 2^31. Unlike std::lrint, it is not a library call.
inline int32_t round_to_integer(float value) {
  constexpr double kShift = 0x1.8p52;
  return static_cast<int32_t>(static_cast<double>(value) + kShift - kShift);
}

/// A straight, level part of a lane.
struct LaneSegment {
  Point3 start;
  /// A unit vector.
  float direction_x = 1;
  float direction_y = 0;
  /// The distance of `start` along the lane.
  int32_t offset_mm = 0;
  int32_t length_mm = 0;
  /// Its length in the plane is `length_mm` times (1 + `stretch`). The lanes of a street share their offsets,
  /// so the outer ones in a bend are stretched. Distances along a segment are offsets. At most
  /// kMaxLaneStretch.
  float stretch = 0;

  int32_t get_end_offset_mm() const { return offset_mm + length_mm; }

  /// The point at `lane_offset_mm` along the lane, extrapolated when that is outside the segment.
  Point3 compute_point(int32_t lane_offset_mm) const {
    const auto distance = static_cast<float>(lane_offset_mm - offset_mm) * (1 + stretch);
    return {start.x + round_to_integer(direction_x * distance),
            start.y + round_to_integer(direction_y * distance), start.z};
  }

  /// The distance of `point` ahead of `start`, and to the left of the segment.
  float compute_along_mm(const Point3& point) const {
    return (static_cast<float>(point.x - start.x) * direction_x +
            static_cast<float>(point.y - start.y) * direction_y) /
           (1 + stretch);
  }
  float compute_lateral_mm(const Point3& point) const {
    return static_cast<float>(point.y - start.y) * direction_x -
           static_cast<float>(point.x - start.x) * direction_y;
  }

  /// How far `point` is ahead of the end or, if negative, behind the start; zero between them.
  float compute_excess_mm(const Point3& point) const {
    const float along_mm = compute_along_mm(point);
    return along_mm - std::clamp(along_mm, 0.0F, static_cast<float>(length_mm));
  }

  /// Contains the points within `radius_mm` horizontally that a vehicle on the segment can affect.
  Box3 compute_box(int32_t radius_mm) const;
};

/// Consecutive segments; the first has offset zero.
using LanePath = std::span<const LaneSegment>;

/// The index of the last segment of `path` that starts at or before `offset_mm`.
size_t find_segment(LanePath path, int32_t offset_mm);

/// Appends the part of `path` from `begin_mm` to `end_mm` to the path `output`.
void append_path(LanePath path, int32_t begin_mm, int32_t end_mm, std::vector<LaneSegment>& output);

/// Throws InputError if `path`, which is not empty, exceeds the limit on the length of a street.
void check_path_length(LanePath path);

/// The convex set of lane offsets (first, second) at which bodies on two segments overlap.
class OverlapRegion {
 public:
  struct Vertex {
    double first = 0;
    double second = 0;
  };

  /// Both bodies are grown by `margin_mm` on every side.
  OverlapRegion(const LaneSegment& first, const LaneSegment& second, int32_t margin_mm);

  /// Keeps the part in which first_factor * first + second_factor * second + constant >= 0.
  void clip_region(double first_factor, double second_factor, double constant);

  /// Empty when the bodies never overlap.
  std::span<const Vertex> get_vertices() const { return {vertices_.data(), vertex_count_}; }

 private:
  std::array<Vertex, 24> vertices_;
  size_t vertex_count_ = 0;
};

}  // namespace throng
