#include "world/road_geometry.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"

namespace throng {

Box3 LaneSegment::compute_box(int32_t radius_mm) const {
  Box3 box = make_point_box(start)
                 .get_union(make_point_box(compute_point(get_end_offset_mm())))
                 .get_grown(radius_mm);
  box.min.z = start.z - kVehicleHeightMm + 1;
  box.max.z = start.z + kVehicleHeightMm;
  return box;
}

size_t find_segment(LanePath path, int32_t offset_mm) {
  // The loads of a scan are independent, so their cache misses overlap.
  constexpr size_t kMaxScannedCount = 12;
  size_t first = 0;
  while (path.size() > kMaxScannedCount) {
    const size_t half = path.size() / 2;
    const size_t skipped = path[half].offset_mm <= offset_mm ? half : 0;
    first += skipped;
    path = path.subspan(skipped, path.size() - half);
  }
  for (const LaneSegment& segment : path.subspan(1)) first += segment.offset_mm <= offset_mm ? 1 : 0;
  return first;
}

void append_path(LanePath path, int32_t begin_mm, int32_t end_mm, std::vector<LaneSegment>& output) {
  for (LaneSegment segment : path.subspan(find_segment(path, begin_mm))) {
    if (segment.offset_mm >= end_mm) break;
    const int32_t first_mm = std::max(begin_mm, segment.offset_mm);
    segment.start = segment.compute_point(first_mm);
    segment.length_mm = std::min(end_mm, segment.get_end_offset_mm()) - first_mm;
    segment.offset_mm = output.empty() ? 0 : output.back().get_end_offset_mm();
    output.push_back(segment);
    check_path_length(output);
  }
}

void check_path_length(LanePath path) {
  constexpr int32_t kMaxLengthKm = 1000;
  if (path.back().get_end_offset_mm() > kMaxLengthKm * 1'000'000)
    throw InputError("a road, or a chain of roads without a junction, is longer than {} km", kMaxLengthKm);
}

// The separating-axis test, whose four conditions are each linear in both offsets.
OverlapRegion::OverlapRegion(const LaneSegment& first, const LaneSegment& second, int32_t margin_mm) {
  if (std::abs(first.start.z - second.start.z) >= kVehicleHeightMm) return;
  const double first_begin = first.offset_mm;
  const double first_end = first.get_end_offset_mm();
  const double second_begin = second.offset_mm;
  const double second_end = second.get_end_offset_mm();
  vertices_[0] = {first_begin, second_begin};
  vertices_[1] = {first_end, second_begin};
  vertices_[2] = {first_end, second_end};
  vertices_[3] = {first_begin, second_end};
  vertex_count_ = 4;

  const double first_x = first.direction_x;
  const double first_y = first.direction_y;
  const double second_x = second.direction_x;
  const double second_y = second.direction_y;
  const double cosine = std::abs(first_x * second_x + first_y * second_y);
  const double sine = std::abs(first_x * second_y - first_y * second_x);
  const double half_length = kVehicleHalfLengthMm + margin_mm;
  const double half_width = kVehicleHalfWidthMm + margin_mm;
  const auto clip_to_axis = [&](double axis_x, double axis_y, double reach) {
    const double first_rate = first_x * axis_x + first_y * axis_y;
    const double second_rate = second_x * axis_x + second_y * axis_y;
    const double distance = (second.start.x - first.start.x) * axis_x +
                            (second.start.y - first.start.y) * axis_y + first_rate * first_begin -
                            second_rate * second_begin;
    clip_region(-first_rate, second_rate, reach + distance);
    clip_region(first_rate, -second_rate, reach - distance);
  };
  const double lateral_reach = half_width + half_length * sine + half_width * cosine;
  const double axial_reach = half_length + half_length * cosine + half_width * sine;
  clip_to_axis(-first_y, first_x, lateral_reach);
  clip_to_axis(-second_y, second_x, lateral_reach);
  clip_to_axis(first_x, first_y, axial_reach);
  clip_to_axis(second_x, second_y, axial_reach);
}

void OverlapRegion::clip_region(double first_factor, double second_factor, double constant) {
  const auto evaluate_vertex = [&](const Vertex& vertex) {
    return first_factor * vertex.first + second_factor * vertex.second + constant;
  };
  if (std::ranges::all_of(get_vertices(),
                          [&](const Vertex& vertex) { return evaluate_vertex(vertex) >= 0; })) {
    return;
  }
  const auto input = vertices_;
  const size_t input_count = vertex_count_;
  vertex_count_ = 0;
  for (size_t index = 0; index < input_count && vertex_count_ + 2 <= vertices_.size(); ++index) {
    const Vertex& from = input[index];
    const Vertex& to = input[index + 1 == input_count ? 0 : index + 1];
    const double from_value = evaluate_vertex(from);
    const double to_value = evaluate_vertex(to);
    if (from_value >= 0) vertices_[vertex_count_++] = from;
    if ((from_value >= 0) == (to_value >= 0)) continue;
    const double fraction = from_value / (from_value - to_value);
    vertices_[vertex_count_++] = {from.first + (to.first - from.first) * fraction,
                                  from.second + (to.second - from.second) * fraction};
  }
}

}  // namespace throng
