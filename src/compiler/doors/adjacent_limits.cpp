#include "compiler/doors/adjacent_limits.h"

#include <optional>

#include "compiler/doors/line_frame.h"
#include "spatial/box_index.h"
#include "world/mesh_walk.h"

namespace throng {
namespace {

/// A smaller gap, overlap or offset between two limits is a drawing error.
constexpr int32_t kMaxJointGapMm = 200;
/// A wall this near to the joint of two limits may divide their ways.
constexpr float kMinJointClearanceMm = 50;
/// The cosine of the greatest angle between two adjacent limits.
constexpr double kMinCosine = 0.8;
/// All segments of the two limits within this distance of their joint are marked.
constexpr int32_t kJointRangeMm = 1200;

/// Whether `other` continues `segment` beyond `joint`, which is an end of `segment`, in the same opening.
bool is_continuation(const Mesh& mesh, const DoorSegment& segment, const Point2& joint,
                     const DoorSegment& other) {
  if (other.color == segment.color || other.scope != segment.scope) return false;
  const LineFrame frame({joint, joint == segment.start ? segment.end : segment.start});
  Line line = {other.start, other.end};
  if (frame.measure_along(line[0]) < frame.measure_along(line[1])) std::swap(line[0], line[1]);
  const bool is_opposed = (joint == segment.start) == (line[0] == other.start);
  if (compute_distance(joint, line[0]) > kMaxJointGapMm || frame.measure_along(get_midpoint(line)) >= 0 ||
      2 * frame.measure_along(line[0]) >= frame.get_length() ||
      frame.measure_extent(line) < kMinCosine * measure_line(line) ||
      (is_opposed && segment.scope == DoorSegment::Scope::kLeaving)) {
    return false;
  }
  const Point2 middle = get_midpoint({joint, line[0]});
  const uint32_t cell = mesh.find_cell(segment.level, middle);
  return cell != kNoIndex &&
         measure_wall_distance(mesh, cell, middle, 2 * kMinJointClearanceMm) >= kMinJointClearanceMm;
}

/// The color bits of the limits in `nearby` that are in series with that of `color`: one is a door's and the
/// other an exit's, and both act on the border of one cell. A pedestrian needs the permits of both.
uint16_t find_series_colors(std::span<DoorSegment* const> nearby, uint16_t color) {
  const auto is_door_before_exit = [](const DoorSegment& door, const DoorSegment& exit) {
    return door.door != kNoIndex && door.scope == DoorSegment::Scope::kLeaving && exit.exit != kNoIndex &&
           door.exit_cell == exit.exit_cell;
  };
  uint16_t colors = 0;
  for (const DoorSegment* own : nearby) {
    if (own->color != color) continue;
    for (const DoorSegment* other : nearby) {
      if (is_door_before_exit(*own, *other) || is_door_before_exit(*other, *own))
        colors |= other->get_color_bit();
    }
  }
  return colors;
}

}  // namespace

void mark_adjacent_limits(const Mesh& mesh, std::span<DoorSegment> segments, ThreadPool& pool) {
  std::vector<DoorSegment*> limits;
  std::vector<Box2> boxes;
  for (DoorSegment& segment : segments) {
    // Connectors side by side may lead to different places.
    if (!segment.is_limited || (segment.door == kNoIndex && segment.exit_cell == kNoIndex)) continue;
    limits.push_back(&segment);
    boxes.push_back(make_segment_box(segment.start, segment.end));
  }
  const BoxIndex index(boxes, pool);
  for (const DoorSegment* segment : limits) {
    for (const Point2& joint : {segment->start, segment->end}) {
      std::vector<DoorSegment*> nearby;
      index.visit_boxes(Box2{joint, joint}.get_grown(kJointRangeMm), [&](uint32_t other) {
        if (limits[other]->level == segment->level) nearby.push_back(limits[other]);
      });
      uint16_t colors = 0;
      for (const DoorSegment* other : nearby) {
        if (is_continuation(mesh, *segment, joint, *other)) colors |= other->get_color_bit();
      }
      const uint16_t series_colors = colors & find_series_colors(nearby, segment->color);
      for (DoorSegment* other : nearby) {
        if (other->color != segment->color) continue;
        other->adjacent_colors |= colors;
        other->series_colors |= series_colors;
      }
    }
  }
}

}  // namespace throng
