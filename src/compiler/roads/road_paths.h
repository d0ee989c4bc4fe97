#pragma once

#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "spatial/box_tree.h"
#include "spatial/plane.h"
#include "world/road_geometry.h"

// Constructs and searches the paths of centre lines and lanes.

namespace throng {

/// Keeps single-precision offsets exact to well under a millimetre.
inline constexpr int32_t kMaxSegmentMm = 50000;

/// The result has the elevation of `from`.
Point3 interpolate_points(const Point3& from, const Point3& to, double fraction);

/// The indices of the ends of the polyline `points`, and of the points at which its direction or elevation
/// changes by more than the rounding of coordinates.
std::vector<size_t> list_corners(std::span<const Point3> points);

/// A path through `points`, whose segments are at most kMaxSegmentMm long. Points that nearly coincide are
/// merged; when all do, it is a short segment in the direction of `fallback`.
std::vector<LaneSegment> make_path(std::span<const Point3> points, const LaneSegment& fallback = {});

/// `point`, moved by `distance_mm` in the direction of `segment`, or to the right of it.
Point3 shift_ahead(const Point3& point, const LaneSegment& segment, double distance_mm);
Point3 shift_right(const Point3& point, const LaneSegment& segment, double distance_mm);

/// A curve from the end of `from` to the start of `to` that is tangent to both.
std::vector<LaneSegment> make_curve(const LaneSegment& from, const LaneSegment& to);

inline int32_t get_path_length_mm(LanePath path) {
  return path.back().get_end_offset_mm();
}

inline Point3 compute_end_point(const LaneSegment& segment) {
  return segment.compute_point(segment.get_end_offset_mm());
}

/// Horizontal.
inline double compute_distance_mm(const Point3& from, const Point3& to) {
  const double x = to.x - from.x;
  const double y = to.y - from.y;
  return std::sqrt(x * x + y * y);
}

inline double compute_cosine(const LaneSegment& first, const LaneSegment& second) {
  return double{first.direction_x} * second.direction_x + double{first.direction_y} * second.direction_y;
}

/// The change of direction from `from` to `to`; positive to the left.
inline Angle compute_turn_angle(const LaneSegment& from, const LaneSegment& to) {
  const FloatVector before = {from.direction_x, from.direction_y};
  const FloatVector after = {to.direction_x, to.direction_y};
  return compute_angle({compute_dot(before, after), compute_cross(before, after)});
}

constexpr Angle convert_degrees(int32_t degrees) {
  return degrees * kQuarterTurn / 90;
}

struct Projection {
  Point3 point;
  int32_t offset_mm = 0;
  double distance_mm = 0;
};

/// The first point of `path` that is nearest to `point`, horizontally.
Projection project_onto_path(LanePath path, const Point3& point);

/// A spatial index of the segments of several paths.
class SegmentIndex {
 public:
  struct Item {
    uint32_t path = 0;
    const LaneSegment* segment = nullptr;
  };

  /// The segments of `paths` must outlive the index.
  explicit SegmentIndex(std::span<const LanePath> paths);
  SegmentIndex(const SegmentIndex&) = delete;

  std::span<const Item> get_items() const { return items_; }
  const Box2& get_box(uint32_t item) const { return tree_.get_item_box(item); }

  /// Calls `visit(const Item&)` for each item from `first_item` on whose bounding box meets `box`.
  template <typename Visitor>
  void visit_items(const Box2& box, uint32_t first_item, Visitor&& visit) const {
    tree_.visit_items(box, first_item, items_.size(), [&](uint32_t item) { visit(items_[item]); });
  }

 private:
  std::vector<Item> items_;
  std::vector<Box2> nodes_;
  BoxTree tree_;
};

}  // namespace throng
