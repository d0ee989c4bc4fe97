#include "compiler/roads/road_overlaps.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/parallel.h"
#include "compiler/roads/road_paths.h"
#include "world/road_network.h"

namespace throng {
namespace {

/// The distance between two lanes at which bodies pass each other, also in a bend.
constexpr int32_t kLaneClearanceMm = 2 * kVehicleHalfWidthMm + 600;

/// A closed interval of distances from the start of a segment; empty by default.
struct SegmentInterval {
  double begin_mm = std::numeric_limits<double>::infinity();
  double end_mm = -std::numeric_limits<double>::infinity();

  bool is_empty() const { return begin_mm > end_mm; }

  void add_interval(const SegmentInterval& other) {
    if (!other.is_empty()) *this = {std::min(begin_mm, other.begin_mm), std::max(end_mm, other.end_mm)};
  }

  /// Keeps the distances at which `value + rate * distance` is between `min` and `max`.
  void clip_interval(double value, double rate, double min, double max) {
    if (std::abs(rate) < 1e-9) {
      if (value < min || value > max) *this = {};
      return;
    }
    const double first_mm = (min - value) / rate;
    const double second_mm = (max - value) / rate;
    *this = {std::max(begin_mm, std::min(first_mm, second_mm)),
             std::min(end_mm, std::max(first_mm, second_mm))};
  }
};

/// The offsets of `segment`, from its start, that are within kLaneClearanceMm of `other`.
SegmentInterval find_near_interval(const LaneSegment& segment, const LaneSegment& other) {
  const double scale = 1 + segment.stretch;
  SegmentInterval near = {0, 1.0 * segment.length_mm};
  const double sine =
      double{other.direction_x} * segment.direction_y - double{other.direction_y} * segment.direction_x;
  near.clip_interval(other.compute_lateral_mm(segment.start), sine * scale, -kLaneClearanceMm,
                     kLaneClearanceMm);
  if (near.is_empty()) return near;
  near.clip_interval(other.compute_along_mm(segment.start),
                     compute_cosine(segment, other) * scale / (1 + other.stretch), 0, other.length_mm);
  if (near.is_empty()) near = {};
  for (const Point3& end : {other.start, compute_end_point(other)}) {
    const double lateral_mm = segment.compute_lateral_mm(end);
    if (std::abs(lateral_mm) >= kLaneClearanceMm) continue;
    const double reach_mm =
        std::sqrt(1.0 * kLaneClearanceMm * kLaneClearanceMm - lateral_mm * lateral_mm) / scale;
    const double along_mm = segment.compute_along_mm(end);
    near.add_interval(
        {std::max(along_mm - reach_mm, 0.0), std::min<double>(along_mm + reach_mm, segment.length_mm)});
  }
  return near;
}

/// Appends what remains of `overlap`, on a roundabout, outside the room for a car in the middle of its way.
void append_roundabout_overlap(const Way& way, const LaneBundle& lanes, WayOverlap overlap,
                               std::vector<WayOverlap>& overlaps) {
  constexpr int32_t kRoomMm = kMinStreetLengthMm + 300;
  const int32_t room_begin_mm = lanes.convert_to_arc_offset_mm((lanes.get_length_mm() - kRoomMm) / 2);
  const int32_t room_end_mm = lanes.convert_to_arc_offset_mm((lanes.get_length_mm() + kRoomMm) / 2);
  if (overlap.begin_mm + overlap.end_mm < way.get_length_mm()) {
    overlap.end_mm = std::min(overlap.end_mm, room_begin_mm);
  } else {
    overlap.begin_mm = std::max(overlap.begin_mm, room_end_mm);
  }
  if (overlap.begin_mm <= overlap.end_mm) overlaps.push_back(overlap);
}

bool share_node(const Way& first, const Way& second) {
  return std::ranges::find_first_of(first.nodes, second.nodes) != first.nodes.end();
}

}  // namespace

WayOverlap make_way_overlap(const WayGraph& graph, const ArcSpan& span, uint32_t other_arc,
                            int32_t other_offset_mm) {
  const int32_t begin_mm = graph.convert_offset_mm(span.arc, span.begin_mm);
  const int32_t end_mm = graph.convert_offset_mm(span.arc, span.end_mm);
  return {span.arc / 2, std::min(begin_mm, end_mm), std::max(begin_mm, end_mm), other_arc / 2,
          graph.convert_offset_mm(other_arc, other_offset_mm)};
}

std::vector<WayOverlap> list_lane_overlaps(const WayGraph& graph, std::span<const LaneBundle> lanes,
                                           ThreadPool& pool) {
  std::vector<LanePath> paths;
  std::vector<uint32_t> path_arcs;
  for (uint32_t arc = 0; arc < lanes.size(); ++arc) {
    paths.insert(paths.end(), lanes[arc].paths.begin(), lanes[arc].paths.end());
    path_arcs.resize(paths.size(), arc);
  }
  const SegmentIndex index(paths);
  const auto add_overlap = [&](uint32_t path, const LaneSegment& segment, const SegmentIndex::Item& item,
                               std::vector<WayOverlap>& overlaps) {
    const LaneSegment& other = *item.segment;
    const bool is_consecutive = item.path == path &&
                                other.offset_mm < segment.get_end_offset_mm() + kVehicleSpacingMm &&
                                segment.offset_mm < other.get_end_offset_mm() + kVehicleSpacingMm;
    if (is_consecutive || std::abs(other.start.z - segment.start.z) >= kVehicleHeightMm) return;
    const SegmentInterval near = find_near_interval(segment, other);
    if (near.is_empty()) return;
    const int32_t begin_mm = segment.offset_mm + static_cast<int32_t>(near.begin_mm);
    const int32_t end_mm = segment.offset_mm + static_cast<int32_t>(std::ceil(near.end_mm));
    const int32_t other_mm =
        project_onto_path({&other, 1}, segment.compute_point((begin_mm + end_mm) / 2)).offset_mm;
    const uint32_t arc = path_arcs[path];
    const uint32_t other_arc = path_arcs[item.path];
    const WayOverlap overlap = make_way_overlap(
        graph,
        {arc, lanes[arc].convert_to_arc_offset_mm(begin_mm), lanes[arc].convert_to_arc_offset_mm(end_mm)},
        other_arc, lanes[other_arc].convert_to_arc_offset_mm(other_mm));
    const Way& way = graph.get_way(arc);
    if (way.is_roundabout && share_node(way, graph.get_way(other_arc))) {
      append_roundabout_overlap(way, lanes[arc], overlap, overlaps);
    } else {
      overlaps.push_back(overlap);
    }
  };
  const auto add_path_overlaps = [&](size_t path, std::vector<WayOverlap>& overlaps) {
    for (const LaneSegment& segment : paths[path]) {
      index.visit_items(segment.compute_box(kLaneClearanceMm).get_footprint(), 0,
                        [&](const SegmentIndex::Item& item) { add_overlap(path, segment, item, overlaps); });
    }
  };
  return collect_in_parallel<WayOverlap>(pool, paths.size(), add_path_overlaps, 256);
}

}  // namespace throng
