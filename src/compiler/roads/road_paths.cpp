#include "compiler/roads/road_paths.h"

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

#include "spatial/hilbert_curve.h"

namespace throng {
namespace {

constexpr int32_t kMinSegmentMm = 100;

int32_t round_to_mm(double value) {
  return static_cast<int32_t>(std::lrint(value));
}

/// The distances of the two inner control points of a cubic Bezier curve from its ends.
std::array<double, 2> choose_handles_mm(const LaneSegment& from, const Point3& start, const LaneSegment& to) {
  constexpr double kCornerShare = 0.55;
  const double x = to.start.x - start.x;
  const double y = to.start.y - start.y;
  const double distance_mm = compute_distance_mm(start, to.start);
  const double sine = double{from.direction_x} * to.direction_y - double{from.direction_y} * to.direction_x;
  if (std::abs(sine) > 0.05) {
    // The distances from the ends to the intersection of their tangents.
    const double before_mm = (x * to.direction_y - y * to.direction_x) / sine;
    const double after_mm = (y * from.direction_x - x * from.direction_y) / sine;
    if (std::min(before_mm, after_mm) > 0 && std::max(before_mm, after_mm) < 1.3 * distance_mm)
      return {kCornerShare * before_mm, kCornerShare * after_mm};
  }
  if (compute_cosine(from, to) > -0.5) return {distance_mm / 3, distance_mm / 3};
  const double ahead_mm = x * from.direction_x + y * from.direction_y;
  const double handle_mm = 2.0 / 3 * std::abs(y * from.direction_x - x * from.direction_y);
  return {handle_mm + std::max(ahead_mm, 0.0), handle_mm + std::max(-ahead_mm, 0.0)};
}

}  // namespace

Point3 interpolate_points(const Point3& from, const Point3& to, double fraction) {
  return {from.x + round_to_mm((to.x - from.x) * fraction), from.y + round_to_mm((to.y - from.y) * fraction),
          from.z};
}

std::vector<size_t> list_corners(std::span<const Point3> points) {
  constexpr double kToleranceMm = 3;
  std::vector<size_t> corners = {0};
  for (size_t index = 1; index + 1 < points.size(); ++index) {
    const Point3& before = points[corners.back()];
    const Point3& point = points[index];
    const Point3& after = points[index + 1];
    const double chord_mm = compute_distance_mm(before, after);
    const auto area = static_cast<double>(
        compute_orientation({before.x, before.y}, {after.x, after.y}, {point.x, point.y}));
    if (point.z != before.z || std::abs(area) > kToleranceMm * chord_mm ||
        std::max(compute_distance_mm(before, point), compute_distance_mm(point, after)) > chord_mm)
      corners.push_back(index);
  }
  corners.push_back(points.size() - 1);
  return corners;
}

std::vector<LaneSegment> make_path(std::span<const Point3> points, const LaneSegment& fallback) {
  std::vector<LaneSegment> path;
  Point3 from = points.front();
  for (const Point3& to : points.subspan(1)) {
    const double distance_mm = compute_distance_mm(from, to);
    if (distance_mm < kMinSegmentMm) continue;
    const int32_t length_mm = round_to_mm(distance_mm);
    const int32_t first_offset_mm = path.empty() ? 0 : get_path_length_mm(path);
    const int32_t part_mm = (length_mm - 1) / ((length_mm - 1) / kMaxSegmentMm + 1) + 1;
    for (int32_t done_mm = 0; done_mm < length_mm; done_mm += part_mm) {
      path.push_back({interpolate_points(from, to, done_mm / distance_mm),
                      static_cast<float>((to.x - from.x) / distance_mm),
                      static_cast<float>((to.y - from.y) / distance_mm), first_offset_mm + done_mm,
                      std::min(part_mm, length_mm - done_mm)});
    }
    check_path_length(path);
    from = to;
  }
  if (path.empty()) path.push_back({from, fallback.direction_x, fallback.direction_y, 0, kMinSegmentMm / 10});
  return path;
}

Point3 shift_ahead(const Point3& point, const LaneSegment& segment, double distance_mm) {
  return {point.x + round_to_mm(segment.direction_x * distance_mm),
          point.y + round_to_mm(segment.direction_y * distance_mm), point.z};
}

Point3 shift_right(const Point3& point, const LaneSegment& segment, double distance_mm) {
  return {point.x + round_to_mm(segment.direction_y * distance_mm),
          point.y - round_to_mm(segment.direction_x * distance_mm), point.z};
}

// A cubic Bezier curve. Its elevation changes in the middle.
std::vector<LaneSegment> make_curve(const LaneSegment& from, const LaneSegment& to) {
  constexpr int kSegmentCount = 6;
  constexpr float kMaxStraightDeviationMm = 300;
  const Point3 start = compute_end_point(from);
  const Point3 end = to.start;
  const float deviation_mm =
      std::max(std::abs(from.compute_lateral_mm(end)), std::abs(to.compute_lateral_mm(start)));
  if (compute_cosine(from, to) > 0 && deviation_mm < kMaxStraightDeviationMm && start.z == end.z)
    return make_path(std::array{start, end}, from);
  const std::array<double, 2> handles_mm = choose_handles_mm(from, start, to);
  const std::array<Point3, 4> controls = {start, shift_ahead(start, from, handles_mm[0]),
                                          shift_ahead(end, to, -handles_mm[1]), end};
  std::vector<Point3> points;
  for (int index = 0; index <= kSegmentCount; ++index) {
    std::array<Point3, 4> layer = controls;
    for (size_t count = layer.size() - 1; count > 0; --count) {
      for (size_t point = 0; point < count; ++point)
        layer[point] = interpolate_points(layer[point], layer[point + 1], 1.0 * index / kSegmentCount);
    }
    points.push_back({layer[0].x, layer[0].y, 2 * index < kSegmentCount ? start.z : end.z});
  }
  return make_path(points, from);
}

Projection project_onto_path(LanePath path, const Point3& point) {
  Projection nearest = {{}, 0, std::numeric_limits<double>::infinity()};
  for (const LaneSegment& segment : path) {
    const int32_t offset_mm =
        segment.offset_mm + std::clamp(round_to_mm(segment.compute_along_mm(point)), 0, segment.length_mm);
    const Point3 projected = segment.compute_point(offset_mm);
    const double distance_mm = compute_distance_mm(point, projected);
    if (distance_mm < nearest.distance_mm) nearest = {projected, offset_mm, distance_mm};
  }
  return nearest;
}

SegmentIndex::SegmentIndex(std::span<const LanePath> paths) {
  constexpr uint32_t kDroppedBits = 12;
  std::vector<std::pair<uint64_t, Item>> keyed_items;
  for (uint32_t path = 0; path < paths.size(); ++path) {
    for (const LaneSegment& segment : paths[path]) {
      const uint64_t key =
          compute_hilbert_index((segment.start.x + 2 * kMaxCoordinateMm) >> kDroppedBits,
                                (segment.start.y + 2 * kMaxCoordinateMm) >> kDroppedBits, 30 - kDroppedBits);
      keyed_items.emplace_back(key, Item{path, &segment});
    }
  }
  std::ranges::stable_sort(keyed_items, {}, &std::pair<uint64_t, Item>::first);
  std::vector<Box2> boxes;
  for (const auto& [key, item] : keyed_items) {
    items_.push_back(item);
    Box2& box = boxes.emplace_back();
    for (const Point3& point : {item.segment->start, compute_end_point(*item.segment)}) {
      box.add_point({point.x, point.y});
    }
  }
  nodes_ = BoxTree::build_nodes(std::move(boxes));
  tree_ = BoxTree(nodes_, items_.size());
}

}  // namespace throng
