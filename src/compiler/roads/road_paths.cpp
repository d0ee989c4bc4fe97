#include "compiler/roads/road_paths.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <utility>

#include "spatial/hilbert_curve.h"

namespace throng {
namespace {

constexpr int32_t kMinSegmentMm = 100;
/// Keeps single-precision offsets exact to well under a millimetre.
constexpr int32_t kMaxSegmentMm = 50000;
constexpr int kCurveSegmentCount = 6;

int32_t round_to_mm(double value) {
  return static_cast<int32_t>(std::lrint(value));
}

Point3 interpolate_points(const Point3& from, const Point3& to, double fraction) {
  return {from.x + round_to_mm((to.x - from.x) * fraction), from.y + round_to_mm((to.y - from.y) * fraction),
          from.z + round_to_mm((to.z - from.z) * fraction)};
}

double compute_cosine(const LaneSegment& first, const LaneSegment& second) {
  return double{first.direction_x} * second.direction_x + double{first.direction_y} * second.direction_y;
}

/// `path` with short curves in place of its sharp corners, at which a body would reach into the next lane.
std::vector<LaneSegment> round_corners(LanePath path) {
  constexpr double kMaxSharpCosine = 0.87;
  constexpr int32_t kMaxCutMm = 4000;
  constexpr int kSegmentCount = 4;
  std::vector<Point3> points = {path[0].start};
  for (size_t index = 1; index < path.size(); ++index) {
    const LaneSegment& before = path[index - 1];
    const LaneSegment& after = path[index];
    if (compute_cosine(before, after) > kMaxSharpCosine) {
      points.push_back(after.start);
      continue;
    }
    const int32_t cut_mm = std::min({kMaxCutMm, before.length_mm / 2, after.length_mm / 2});
    const Point3 start = before.compute_point(before.get_end_offset_mm() - cut_mm);
    const Point3 end = after.compute_point(after.offset_mm + cut_mm);
    for (int step = 0; step <= kSegmentCount; ++step) {
      const double fraction = 1.0 * step / kSegmentCount;
      points.push_back(interpolate_points(interpolate_points(start, after.start, fraction),
                                          interpolate_points(after.start, end, fraction), fraction));
    }
  }
  points.push_back(compute_end_point(path.back()));
  return make_path(points, path[0]);
}

}  // namespace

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

Point3 shift_right(const Point3& point, const LaneSegment& segment, double distance_mm) {
  return {point.x + round_to_mm(segment.direction_y * distance_mm),
          point.y - round_to_mm(segment.direction_x * distance_mm), point.z};
}

std::vector<LaneSegment> make_parallel_path(LanePath path, int32_t distance_mm) {
  std::vector<Point3> points = {shift_right(path[0].start, path[0], distance_mm)};
  // On the inside of a tight bend, a point behind the previous one would form a loop.
  const auto is_ahead = [&](const Point3& point, const LaneSegment& segment) {
    return segment.compute_along_mm(point) > segment.compute_along_mm(points.back());
  };
  for (size_t index = 1; index < path.size(); ++index) {
    const LaneSegment& before = path[index - 1];
    const LaneSegment& after = path[index];
    const double cosine = compute_cosine(before, after);
    if (cosine > -0.5) {
      const double mitre_mm = distance_mm / (1 + cosine);
      const Point3 corner = shift_right(shift_right(after.start, before, mitre_mm), after, mitre_mm);
      if (is_ahead(corner, before)) points.push_back(corner);
    } else {
      points.push_back(shift_right(after.start, before, distance_mm));
      points.push_back(shift_right(after.start, after, distance_mm));
    }
  }
  const Point3 end = shift_right(compute_end_point(path.back()), path.back(), distance_mm);
  if (points.size() > 1 && !is_ahead(end, path.back())) points.pop_back();
  points.push_back(end);
  return round_corners(make_path(points, path[0]));
}

std::vector<LaneSegment> make_reversed_path(LanePath path) {
  std::vector<LaneSegment> reversed;
  for (const LaneSegment& segment : std::views::reverse(path)) {
    reversed.push_back({compute_end_point(segment), -segment.direction_x, -segment.direction_y,
                        get_path_length_mm(path) - segment.get_end_offset_mm(), segment.length_mm});
  }
  return reversed;
}

// A cubic Bezier curve.
std::vector<LaneSegment> make_curve(const LaneSegment& from, const LaneSegment& to) {
  const Point3 start = compute_end_point(from);
  const Point3 end = to.start;
  const double cosine = compute_cosine(from, to);
  if (cosine > 0.995 && start.z == end.z) return make_path(std::array{start, end}, from);
  const int32_t handle_mm = round_to_mm(compute_distance_mm(start, end) * (cosine < -0.5 ? 0.6 : 0.38));
  const std::array<Point3, 4> controls = {start, from.compute_point(from.get_end_offset_mm() + handle_mm),
                                          to.compute_point(to.offset_mm - handle_mm), end};
  std::vector<Point3> points;
  for (int index = 0; index <= kCurveSegmentCount; ++index) {
    std::array<Point3, 4> layer = controls;
    for (size_t count = layer.size() - 1; count > 0; --count) {
      for (size_t point = 0; point < count; ++point) {
        layer[point] = interpolate_points(layer[point], layer[point + 1], 1.0 * index / kCurveSegmentCount);
      }
    }
    points.push_back(layer[0]);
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
