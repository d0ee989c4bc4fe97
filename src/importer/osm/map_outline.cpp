#include "importer/osm/map_outline.h"

#include <algorithm>

#include "importer/planar.h"

namespace throng {
namespace {

/// A straight side then deviates from the nearest direction by under 0.5% of its length.
constexpr int kOutlineDirectionCount = 720;
constexpr size_t kMinOutlineFeatureCount = 6;
constexpr int kMinSupportingEndCount = 3;

/// The distance of the outline of `features` from the origin of `pose`, along its x axis.
double measure_outline(std::span<const PointLine> features, const Pose& pose) {
  const auto get_x = [&](const Point2& point) { return pose.convert_to_local(convert_to_vector(point)).x; };
  double extent_m = -INFINITY;
  for (const PointLine& feature : features) {
    if (features.size() < kMinOutlineFeatureCount) {
      extent_m = std::max(extent_m, get_x(std::ranges::max(feature, {}, get_x)));
    } else if (get_x(feature[0]) > extent_m) {
      extent_m = std::max(extent_m, get_x(std::ranges::min(feature, {}, get_x)));
    }
  }
  return extent_m;
}

/// The segments of `lines` that reach beyond `min_x`, in the coordinates of `pose`.
std::vector<std::pair<Vector2, Vector2>> list_outer_segments(std::span<const PointLine> lines,
                                                             const Pose& pose, double min_x) {
  std::vector<std::pair<Vector2, Vector2>> segments;
  for (const PointLine& line : lines) {
    Vector2 end = pose.convert_to_local(convert_to_vector(line[0]));
    for (const Point2& point : line.subspan(1)) {
      const Vector2 start = std::exchange(end, pose.convert_to_local(convert_to_vector(point)));
      if (std::max(start.x, end.x) > min_x) segments.emplace_back(start, end);
    }
  }
  return segments;
}

/// Whether the ray from `origin` along the x axis crosses `segment`, other than in `origin` itself.
bool crosses_ray(const std::pair<Vector2, Vector2>& segment, const Vector2& origin) {
  constexpr double kToleranceM = 0.001;
  const auto& [start, end] = segment;
  return (start.y > origin.y) != (end.y > origin.y) &&
         interpolate_points(start, end, (origin.y - start.y) / (end.y - start.y)).x > origin.x + kToleranceM;
}

}  // namespace

std::vector<bool> find_outer_ends(std::span<const PointLine> features, std::span<const PointLine> obstacles,
                                  std::span<const DeadEnd> ends) {
  std::vector<bool> is_outer(ends.size());
  if (ends.empty()) return is_outer;
  const double max_margin_m = std::ranges::max(ends, {}, &DeadEnd::margin_m).margin_m;
  for (int direction = 0; direction < kOutlineDirectionCount; ++direction) {
    const Pose pose = {{}, make_direction(1.0 * direction / kOutlineDirectionCount)};
    const double extent_m = measure_outline(features, pose);
    const auto segments = list_outer_segments(obstacles, pose, extent_m - max_margin_m);
    const auto is_on_outline = [&](const DeadEnd& end) {
      const Vector2 point = pose.convert_to_local(convert_to_vector(end.point));
      return point.x >= extent_m - end.margin_m &&
             std::ranges::none_of(segments, [&](const auto& segment) { return crosses_ray(segment, point); });
    };
    int end_count = 0;
    for (size_t i = 0; i < ends.size(); ++i) {
      if (ends[i].needs_support || !is_on_outline(ends[i])) continue;
      is_outer[i] = true;
      ++end_count;
    }
    if (end_count < kMinSupportingEndCount || obstacles.size() < kMinOutlineFeatureCount) continue;
    for (size_t i = 0; i < ends.size(); ++i) {
      if (ends[i].needs_support && !is_outer[i]) is_outer[i] = is_on_outline(ends[i]);
    }
  }
  return is_outer;
}

bool are_on_one_side(std::span<const Point2> points, const Point2& center) {
  const double min_cosine = make_direction(3.0 / 16).x;
  for (int index = 0; index < kOutlineDirectionCount; ++index) {
    const Vector2 direction = make_direction(1.0 * index / kOutlineDirectionCount);
    if (std::ranges::all_of(points, [&](const Point2& point) {
          const Vector2 offset = convert_to_vector(point) - convert_to_vector(center);
          return offset.dot(direction) >= min_cosine * offset.get_length();
        }))
      return true;
  }
  return false;
}

int count_occupied_corners(std::span<const PointLine> features, const Box2& box) {
  // The sum of a point's distances from the two sides, as shares of the box; 0.293 on the ellipse.
  constexpr double kMaxCornerDistance = 0.275;
  const double width_mm = static_cast<double>(box.max.x) - box.min.x;
  const double height_mm = static_cast<double>(box.max.y) - box.min.y;
  int corner_count = 0;
  for (const double x : {box.min.x, box.max.x}) {
    for (const double y : {box.min.y, box.max.y}) {
      const auto is_in_corner = [&](const Point2& point) {
        return std::abs(point.x - x) / width_mm + std::abs(point.y - y) / height_mm < kMaxCornerDistance;
      };
      if (std::ranges::any_of(features,
                              [&](PointLine feature) { return std::ranges::all_of(feature, is_in_corner); }))
        ++corner_count;
    }
  }
  return corner_count;
}

}  // namespace throng
