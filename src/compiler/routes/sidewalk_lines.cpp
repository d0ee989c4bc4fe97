#include "compiler/routes/sidewalk_lines.h"

#include <tuple>

#include "base/parallel.h"
#include "routing/sidewalk_graph.h"

namespace throng {
namespace {

/// A line ends this far before an obstruction or another carriageway, which leaves room to turn.
constexpr float kLineSetbackMm = 500;
constexpr float kMinSidewalkLineMm = 100;
/// The cosine of the greatest angle of a chord round a bend, 23 degrees.
constexpr float kMinChordCosine = 0.92F;
constexpr size_t kLinesPerTask = 256;

/// A carriageway, seen from one of its ends.
struct CarriagewayArm {
  Point2 vertex;
  Angle angle = 0;
  FloatVector direction;
  int32_t half_width_mm = 0;
};

/// Sorted by vertex, then counter-clockwise.
std::vector<CarriagewayArm> list_carriageway_arms(std::span<const Carriageway> carriageways) {
  std::vector<CarriagewayArm> arms;
  for (const auto& [start, end, half_width_mm] : carriageways) {
    const FloatVector direction = normalize_vector(compute_offset(start, end));
    arms.push_back({start, compute_angle(direction), direction, half_width_mm});
    arms.push_back({end, compute_angle(direction * -1), direction * -1, half_width_mm});
  }
  std::ranges::stable_sort(arms, {},
                           [](const CarriagewayArm& arm) { return std::tie(arm.vertex, arm.angle); });
  return arms;
}

Point2 compute_sidewalk_point(const Point2& axis_point, FloatVector outward, int32_t half_width_mm) {
  return shift_point(axis_point, outward * static_cast<float>(half_width_mm + kSidewalkOffsetMm));
}

void append_side_lines(const Carriageway& carriageway, std::vector<SidewalkLine>& lines) {
  const auto& [start, end, half_width_mm] = carriageway;
  const auto count = static_cast<int>(std::ceil(compute_distance(start, end) / kMaxSidewalkLinkMm));
  for (const FloatVector outward : {carriageway.compute_normal(), carriageway.compute_normal() * -1}) {
    const auto make_end = [&](int index) {
      return SidewalkLine::End{
          compute_sidewalk_point(interpolate_point(carriageway.start, carriageway.end, 1.0 * index / count),
                                 outward, carriageway.half_width_mm)};
    };
    for (int index = 0; index < count; ++index)
      lines.push_back({{make_end(index), make_end(index + 1)}, outward, half_width_mm});
  }
}

/// Appends the chords round `vertex`, counter-clockwise by at most half a turn from the unit vector `first`
/// to `last`.
void append_arc_lines(const Point2& vertex, FloatVector first, FloatVector last, int32_t half_width_mm,
                      std::vector<SidewalkLine>& lines) {
  const FloatVector middle = normalize_vector(first + last + rotate_left(first - last));
  if (compute_dot(first, last) < kMinChordCosine) {
    append_arc_lines(vertex, first, middle, half_width_mm, lines);
    append_arc_lines(vertex, middle, last, half_width_mm, lines);
    return;
  }
  lines.push_back({{{{compute_sidewalk_point(vertex, first, half_width_mm)},
                     {compute_sidewalk_point(vertex, last, half_width_mm)}}},
                   middle,
                   half_width_mm});
}

/// Appends an arc where the `arms` of one vertex leave more than half a turn free.
void append_bend_lines(std::span<const CarriagewayArm> arms, std::vector<SidewalkLine>& lines) {
  constexpr Angle kMinBendAngle = kQuarterTurn / 45;
  for (size_t index = 0; index < arms.size(); ++index) {
    const bool is_last = index + 1 == arms.size();
    const CarriagewayArm& arm = arms[index];
    const CarriagewayArm& next = arms[is_last ? 0 : index + 1];
    if (next.angle + (is_last ? 4 * kQuarterTurn : 0) - arm.angle < 2 * kQuarterTurn + kMinBendAngle)
      continue;
    append_arc_lines(arm.vertex, rotate_left(arm.direction), rotate_left(next.direction) * -1,
                     std::max(arm.half_width_mm, next.half_width_mm), lines);
  }
}

/// Appends the points at which the axis of `carriageway` crosses another.
void append_axis_crossings(const SidewalkSpace& space, const Carriageway& carriageway,
                           std::vector<Point2>& points) {
  const Point2& start = carriageway.start;
  const Point2& end = carriageway.end;
  space.carriageways.visit_items(space.level, make_segment_box(start, end), [&](const Carriageway& other) {
    const auto start_side = static_cast<double>(compute_orientation(other.start, other.end, start));
    const auto end_side = static_cast<double>(compute_orientation(other.start, other.end, end));
    if (start_side != end_side && start_side * end_side <= 0 &&
        separates_points(start, end, other.start, other.end))
      points.push_back(interpolate_point(start, end, start_side / (start_side - end_side)));
  });
}

/// Appends the parts of `line` that are walkable, and on no carriageway.
void append_free_parts(const SidewalkSpace& space, const SidewalkLine& line,
                       std::vector<SidewalkLine>& parts) {
  const PlaneRay ray = make_plane_ray(line.ends[0].position, line.ends[1].position);
  // Each with whether it is on a carriageway.
  std::vector<std::pair<RayInterval, bool>> gaps;
  for (const RayInterval& interval : space.list_obstructions(ray)) gaps.emplace_back(interval, false);
  space.carriageways.visit_items(space.level, ray.get_box(), [&](const Carriageway& carriageway) {
    if (const RayInterval interval = carriageway.clip_ray(ray); !interval.is_empty())
      gaps.emplace_back(interval, true);
  });
  std::ranges::stable_sort(gaps, {}, [](const auto& gap) { return gap.first.begin_mm; });
  gaps.emplace_back(RayInterval{ray.length_mm + kLineSetbackMm, 0}, false);
  float begin_mm = 0;
  bool begins_at_carriageway = false;
  for (const auto& [gap, is_carriageway] : gaps) {
    const float end_mm = gap.begin_mm - kLineSetbackMm;
    if (end_mm - begin_mm >= kMinSidewalkLineMm &&
        space.mesh.find_cell(space.level, ray.get_point((begin_mm + end_mm) / 2)) != kNoIndex) {
      parts.emplace_back(line).ends = {
          {{ray.get_point(begin_mm), begins_at_carriageway}, {ray.get_point(end_mm), is_carriageway}}};
    }
    if (gap.end_mm + kLineSetbackMm <= begin_mm) continue;
    begin_mm = gap.end_mm + kLineSetbackMm;
    begins_at_carriageway = is_carriageway;
  }
}

}  // namespace

std::vector<RayInterval> SidewalkSpace::list_obstructions(const PlaneRay& ray) const {
  std::vector<RayInterval> intervals;
  mesh.visit_cells(
      level, ray.get_box().get_grown(static_cast<int32_t>(clearance_mm) + 1), [&](uint32_t cell) {
        for (const Edge& edge : mesh.get_edges(cell)) {
          if (is_open_to_sidewalks(mesh, edge)) continue;
          if (const RayInterval interval = ray.clip_to_capsule(edge.start, edge.end, clearance_mm);
              !interval.is_empty())
            intervals.push_back(interval);
        }
      });
  return intervals;
}

SidewalkLines trace_sidewalk_lines(const SidewalkSpace& space, ThreadPool& pool) {
  const std::span<const Carriageway> carriageways = space.carriageways.get_items(space.level);
  SidewalkLines result;
  result.junctions = collect_in_parallel<Point2>(pool, carriageways.size(), [&](size_t index, auto& output) {
    append_axis_crossings(space, carriageways[index], output);
  });
  std::vector<SidewalkLine> lines;
  for (const Carriageway& carriageway : carriageways) append_side_lines(carriageway, lines);
  const std::vector<CarriagewayArm> arms = list_carriageway_arms(carriageways);
  for (auto first = arms.begin(); first != arms.end();) {
    const auto end = std::find_if(first, arms.end(),
                                  [&](const CarriagewayArm& arm) { return arm.vertex != first->vertex; });
    append_bend_lines({first, end}, lines);
    if (end - first > 2) result.junctions.push_back(first->vertex);
    first = end;
  }
  result.lines = collect_in_parallel<SidewalkLine>(
      pool, lines.size(), [&](size_t index, auto& output) { append_free_parts(space, lines[index], output); },
      kLinesPerTask);
  return result;
}

}  // namespace throng
