#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "spatial/box_tree.h"

namespace throng {

/// No wall, door, or boundary of an exit or zone is longer in the mesh.
inline constexpr int32_t kMaxConstraintLengthMm = 32000;

/// What a segment is part of.
struct SegmentTag {
  /// The kinds up to kArea are closed rings, filled by the even-odd rule; the others are lines.
  enum class Kind : uint32_t { kFloor, kLanding, kCutout, kArea, kDoor, kMouth, kLandingFront };
  Kind kind = Kind::kFloor;
  uint32_t index = 0;

  auto operator<=>(const SegmentTag&) const = default;
};

struct Segment {
  Point2 start;
  Point2 end;
  SegmentTag tag;
};

/// Edges that meet only in their end vertices, or coincide.
struct PlanarGraph {
  /// A piece of an input segment, with `from` < `to`.
  struct Fragment {
    uint32_t from = 0;
    uint32_t to = 0;
    SegmentTag tag;

    auto operator<=>(const Fragment&) const = default;
  };

  /// Distinct, along a Hilbert curve.
  std::vector<Point2> vertices;
  /// Sorted, so that coincident fragments are adjacent.
  std::vector<Fragment> fragments;
};

std::vector<Box2> make_segment_boxes(std::span<const Segment> segments);

/// Merges vertices in adjacent grid points, and routes each segment through the vertices and `extra_vertices`
/// that are under 1.5 mm from it. Edges that were equal before their coordinates were rounded then coincide.
std::vector<Segment> snap_segments(std::vector<Segment> segments, std::span<const Point2> extra_vertices,
                                   ThreadPool& pool);

/// Splits `segments` to kMaxConstraintLengthMm and at their intersections, by snap rounding to millimetres.
/// Closed rings stay closed.
PlanarGraph node_segments(std::span<const Segment> segments, ThreadPool& pool);

}  // namespace throng
