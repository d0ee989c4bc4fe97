#include "compiler/roads/road_narrow_sections.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "compiler/disjoint_sets.h"
#include "spatial/plane.h"
#include "spatial/plane_geometry.h"
#include "world/narrow_sections.h"

namespace throng {
namespace {

/// Between the cross-sections of a lane that are examined.
constexpr int32_t kSampleSpacingMm = 250;
constexpr int32_t kSamplesPerQuery = 64;
/// A shorter narrow part, such as the corner of a level, cannot enclose a pedestrian ahead of a vehicle.
constexpr int32_t kMinNarrowLengthMm = 1500;
/// The margin before a section, in which its pedestrians step aside.
constexpr int32_t kSectionMarginMm = kVehicleSpacingMm;
/// A path across a lane is a crossing if it leads this far from the lane's middle on both sides.
constexpr int32_t kCrossingDepthMm = 5000;

/// A part of the path `lane`, which is a lane, or the lane count plus a turn.
struct LaneInterval {
  uint32_t lane = 0;
  int32_t begin_mm = 0;
  int32_t end_mm = 0;
  /// The narrow part that it extends.
  uint32_t source = 0;

  auto operator<=>(const LaneInterval&) const = default;
};

struct NarrowPart : LaneInterval {
  /// The axes of its gaps that are crossings.
  std::vector<LaneSegment> crossings;
};

RoadSlice get_path_segments(const RoadNetwork& network, uint32_t lane) {
  return lane < network.lanes.size() ? network.lanes[lane].segments
                                     : network.turns[lane - network.lanes.size()].segments;
}

LanePath get_lane_path(const RoadNetwork& network, uint32_t lane) {
  return get_path_segments(network, lane).select_from(network.segments);
}

/// By cell: whether it is connected to an exit. No pedestrian is in any other.
std::vector<bool> find_used_cells(const World& world) {
  const Mesh& mesh = world.get_mesh();
  std::vector<bool> is_used(mesh.cells.size());
  std::vector<uint32_t> pending_cells;
  const auto add_cell = [&](uint32_t cell) {
    if (cell == kNoIndex || is_used[cell]) return;
    is_used[cell] = true;
    pending_cells.push_back(cell);
  };
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    if (std::ranges::any_of(mesh.get_areas(cell),
                            [&](uint32_t area) { return area < world.get_closables().exit_count; }))
      add_cell(cell);
  }
  while (!pending_cells.empty()) {
    const uint32_t cell = pending_cells.back();
    pending_cells.pop_back();
    for (const Edge& edge : mesh.get_edges(cell)) add_cell(edge.neighbor_cell);
  }
  return is_used;
}

/// Connectors count as walls, since they can close.
bool is_boundary(const Mesh& mesh, uint32_t cell, const Edge& edge) {
  return edge.is_wall() || mesh.cells[edge.neighbor_cell].surface != mesh.cells[cell].surface;
}

/// Finds the boundaries of the used cells. Consecutive queries are close, so it keeps those around the last.
class BoundaryFinder {
 public:
  /// `is_used` is the result of find_used_cells. Both outlive the finder.
  BoundaryFinder(const Mesh& mesh, const std::vector<bool>& is_used) : mesh_(mesh), is_used_(is_used) {}

  /// Calls `visit(edge)` with each boundary that may meet `box`, of a cell whose box does.
  void visit_boundaries(const Box3& box, auto&& visit) {
    if (!near_box_ || near_box_->get_union(box) != *near_box_) collect_boundaries(box);
    const Box2 footprint = {{box.min.x, box.min.y}, {box.max.x, box.max.y}};
    for (const Boundary& boundary : boundaries_) {
      if (count_intersection(boundary.edge_box, footprint) != 0 && boundary.cell_box.intersects(box))
        visit(*boundary.edge);
    }
  }

 private:
  struct Boundary {
    Box2 edge_box;
    Box3 cell_box;
    const Edge* edge = nullptr;
  };

  void collect_boundaries(Box3 box) {
    constexpr int32_t kNearMarginMm = 20'000;
    constexpr int32_t kRoundingMarginMm = 100;
    box = {{box.min.x - kNearMarginMm, box.min.y - kNearMarginMm, box.min.z},
           {box.max.x + kNearMarginMm, box.max.y + kNearMarginMm, box.max.z}};
    near_box_ = box;
    boundaries_.clear();
    mesh_.visit_cell_boxes(box, [&](uint32_t cell, const Box3& cell_box) {
      if (!is_used_[cell]) return;
      for (const Edge& edge : mesh_.get_edges(cell)) {
        if (is_boundary(mesh_, cell, edge))
          boundaries_.push_back(
              {make_segment_box(edge.start, edge.end).get_grown(kRoundingMarginMm), cell_box, &edge});
      }
    });
  }

  const Mesh& mesh_;
  const std::vector<bool>& is_used_;
  /// `boundaries_` has those of all cells that meet it.
  std::optional<Box3> near_box_;
  std::vector<Boundary> boundaries_;
};

/// Appends the lane offsets of the samples of `axis` whose cross-section has a walkable part with a boundary
/// at both ends, within `reach_mm` of the axis.
void append_narrow_offsets(BoundaryFinder& finder, const LaneSegment& axis, int32_t reach_mm,
                           std::vector<int32_t>& offsets_mm) {
  constexpr float kMinWidthMm = 100;
  const auto reach = static_cast<float>(reach_mm);
  const int32_t sample_count = (axis.length_mm + kSampleSpacingMm - 1) / kSampleSpacingMm;
  std::array<float, kSamplesPerQuery> right_walls_mm;
  std::array<float, kSamplesPerQuery> left_walls_mm;
  right_walls_mm.fill(reach);
  left_walls_mm.fill(-reach);
  finder.visit_boundaries(axis.compute_box(reach_mm), [&](const Edge& edge) {
    const Point3 start = {edge.start.x, edge.start.y};
    const Point3 end = {edge.end.x, edge.end.y};
    const float start_sample = axis.compute_along_mm(start) / kSampleSpacingMm;
    const float end_sample = axis.compute_along_mm(end) / kSampleSpacingMm;
    const auto [min_sample, max_sample] = std::minmax(start_sample, end_sample);
    for (int32_t sample = std::max(static_cast<int32_t>(std::ceil(min_sample)), 0);
         sample < sample_count && static_cast<float>(sample) < max_sample; ++sample) {
      const float lateral_mm =
          std::lerp(axis.compute_lateral_mm(start), axis.compute_lateral_mm(end),
                    (static_cast<float>(sample) - start_sample) / (end_sample - start_sample));
      if (std::abs(lateral_mm) > reach) continue;
      // The cell is on the left of its edge.
      if (start_sample < end_sample) {
        right_walls_mm[sample] = std::min(right_walls_mm[sample], lateral_mm);
      } else {
        left_walls_mm[sample] = std::max(left_walls_mm[sample], lateral_mm);
      }
    }
  });
  for (int32_t sample = 0; sample < sample_count; ++sample) {
    if (left_walls_mm[sample] - right_walls_mm[sample] > kMinWidthMm)
      offsets_mm.push_back(axis.offset_mm + sample * kSampleSpacingMm);
  }
}

/// The part of `segment` between two lane offsets; its length is negative if there is none.
LaneSegment clip_segment(LaneSegment segment, int32_t begin_mm, int32_t end_mm) {
  begin_mm = std::max(begin_mm, segment.offset_mm);
  segment.start = segment.compute_point(begin_mm);
  segment.length_mm = std::min(end_mm, segment.get_end_offset_mm()) - begin_mm;
  segment.offset_mm = begin_mm;
  return segment;
}

/// Calls `visit(segment, axis)` with the part of each element of RoadNetwork::segments in `interval`.
void visit_axes(const RoadNetwork& network, const LaneInterval& interval, auto&& visit) {
  for (const uint32_t segment : get_path_segments(network, interval.lane).list_indices()) {
    const LaneSegment axis = clip_segment(network.segments[segment], interval.begin_mm, interval.end_mm);
    if (axis.length_mm >= 0) visit(segment, axis);
  }
}

/// Whether no boundary meets the line from `origin`'s start to `end_mm`, which is ahead of and to the left of
/// it.
bool is_line_free(BoundaryFinder& finder, const LaneSegment& origin, FloatVector end_mm) {
  const auto convert_point = [&](const Point2& point) {
    return FloatVector{origin.compute_along_mm({point.x, point.y}),
                       origin.compute_lateral_mm({point.x, point.y})};
  };
  bool is_free = true;
  finder.visit_boundaries(origin.compute_box(2 * kCrossingDepthMm), [&](const Edge& edge) {
    const FloatVector first = convert_point(edge.start);
    const FloatVector second = convert_point(edge.end);
    is_free &= compute_cross(end_mm, first) * compute_cross(end_mm, second) > 0 ||
               compute_cross(first, second) * compute_cross(first - end_mm, second - end_mm) > 0;
  });
  return is_free;
}

/// The straight axis of the part of `path` between two narrow samples, if it is a crossing.
std::optional<LaneSegment> find_crossing_axis(BoundaryFinder& finder, LanePath path, int32_t begin_mm,
                                              int32_t end_mm) {
  // The lines are at up to 50 degrees from the perpendicular.
  constexpr int kMaxSlopeStep = 12;
  constexpr float kSlopePerStep = 0.1F;
  const int32_t middle_mm = std::midpoint(begin_mm, end_mm);
  LaneSegment axis = clip_segment(path[find_segment(path, middle_mm)], middle_mm, middle_mm);
  for (const float side : {-1.0F, 1.0F}) {
    const auto is_free = [&](int step) {
      return is_line_free(finder, axis,
                          FloatVector{kSlopePerStep * static_cast<float>(step), side} * kCrossingDepthMm);
    };
    if (std::ranges::none_of(std::views::iota(-kMaxSlopeStep, kMaxSlopeStep + 1), is_free))
      return std::nullopt;
  }
  // A wall ends somewhere between two samples, and nobody may wait behind it.
  axis.start = axis.compute_point(begin_mm + kSampleSpacingMm);
  axis.offset_mm = begin_mm + kSampleSpacingMm;
  axis.length_mm = end_mm - begin_mm - 2 * kSampleSpacingMm;
  return axis;
}

std::vector<NarrowPart> find_narrow_parts(const World& world, BoundaryFinder& finder,
                                          const RoadNetwork& network, uint32_t lane) {
  constexpr int32_t kQueryLengthMm = kSamplesPerQuery * kSampleSpacingMm;
  const auto radius_mm = static_cast<int32_t>(world.get_header().max_radius_mm);
  std::vector<int32_t> offsets_mm;
  for (const LaneSegment& segment : get_lane_path(network, lane)) {
    for (int32_t begin_mm = segment.offset_mm; begin_mm < segment.get_end_offset_mm();
         begin_mm += kQueryLengthMm) {
      append_narrow_offsets(finder, clip_segment(segment, begin_mm, begin_mm + kQueryLengthMm),
                            kNarrowRadiusMm + radius_mm, offsets_mm);
    }
  }
  std::vector<NarrowPart> parts;
  for (size_t first = 0, last = 0; last < offsets_mm.size(); ++last) {
    if (last + 1 < offsets_mm.size() && offsets_mm[last + 1] - offsets_mm[last] <= kMinNarrowLengthMm)
      continue;
    const int32_t begin_mm = offsets_mm[std::exchange(first, last + 1)];
    if (offsets_mm[last] - begin_mm < kMinNarrowLengthMm) continue;
    // A short gap has room for only a few pedestrians.
    if (parts.empty() || begin_mm - parts.back().end_mm > 2 * kSectionMarginMm) {
      parts.push_back({{lane, begin_mm}});
    } else if (const auto axis =
                   find_crossing_axis(finder, get_lane_path(network, lane), parts.back().end_mm, begin_mm)) {
      parts.back().crossings.push_back(*axis);
    }
    parts.back().end_mm = offsets_mm[last];
  }
  return parts;
}

/// Appends the part of the turn `lane`, if any, on which a body overlaps a body on `part`. A vehicle there
/// closes the same passage, although its own cross-sections may be wide.
void append_overlap(const RoadNetwork& network, const LaneInterval& part, uint32_t lane,
                    std::vector<LaneInterval>& overlaps) {
  LaneInterval overlap = {lane, kMaxCoordinateMm, -1, part.source};
  visit_axes(network, part, [&](uint32_t, const LaneSegment& axis) {
    const Box3 box = axis.compute_box(kVehicleSpacingMm);
    for (const LaneSegment& other : get_lane_path(network, lane)) {
      if (!box.intersects(other.compute_box(0))) continue;
      const OverlapRegion region(axis, other, 0);
      for (const OverlapRegion::Vertex& vertex : region.get_vertices()) {
        overlap.begin_mm = std::min(overlap.begin_mm, static_cast<int32_t>(vertex.second));
        overlap.end_mm = std::max(overlap.end_mm, static_cast<int32_t>(vertex.second));
      }
    }
  });
  if (overlap.begin_mm <= overlap.end_mm) overlaps.push_back(overlap);
}

/// Appends `part` with its margin, which continues on the lanes before its own.
void append_intervals(const RoadNetwork& network, LaneInterval part, std::vector<LaneInterval>& intervals) {
  part.begin_mm -= kSectionMarginMm;
  const auto lane_count = static_cast<uint32_t>(network.lanes.size());
  size_t index = intervals.size();
  for (intervals.push_back(part); index < intervals.size(); ++index) {
    const LaneInterval interval = intervals[index];
    if (interval.begin_mm > 0) continue;
    const auto append_before = [&](uint32_t lane, int32_t length_mm) {
      intervals.push_back({lane, length_mm + interval.begin_mm, length_mm, part.source});
    };
    if (interval.lane >= lane_count) {
      const uint32_t lane = network.turns[interval.lane - lane_count].from_lane;
      append_before(lane, network.lanes[lane].length_mm);
    } else if (const uint32_t junction = network.get_street(interval.lane).start_junction;
               junction != kNoIndex) {
      for (const uint32_t turn : network.junctions[junction].turns.list_indices()) {
        if (network.turns[turn].to_lane == interval.lane)
          append_before(lane_count + turn, network.turns[turn].length_mm);
      }
    }
  }
}

/// Sorts `intervals`, merges those that overlap, and unites their `sources`.
std::vector<LaneInterval> merge_intervals(std::vector<LaneInterval> intervals, DisjointSets& sources) {
  std::ranges::sort(intervals);
  std::vector<LaneInterval> merged;
  for (const LaneInterval& interval : intervals) {
    if (merged.empty() || merged.back().lane != interval.lane || merged.back().end_mm < interval.begin_mm) {
      merged.push_back(interval);
      continue;
    }
    merged.back().end_mm = std::max(merged.back().end_mm, interval.end_mm);
    sources.unite_sets(merged.back().source, interval.source);
  }
  return merged;
}

/// The source of each is its own index.
std::vector<NarrowPart> list_narrow_parts(const World& world, const RoadNetwork& network, ThreadPool& pool) {
  if (world.get_header().max_radius_mm == 0 || network.lanes.empty()) return {};
  const std::vector<bool> is_used = find_used_cells(world);
  constexpr size_t kLanesPerTask = 256;
  const size_t lane_count = network.lanes.size() + network.turns.size();
  std::vector<std::vector<NarrowPart>> lane_parts(lane_count);
  pool.run_loop(lane_count / kLanesPerTask + 1, [&](size_t task, size_t) {
    BoundaryFinder finder(world.get_mesh(), is_used);
    for (size_t lane = task * kLanesPerTask; lane < std::min((task + 1) * kLanesPerTask, lane_count); ++lane)
      lane_parts[lane] = find_narrow_parts(world, finder, network, lane);
  });
  std::vector<NarrowPart> parts;
  for (NarrowPart& part : lane_parts | std::views::join) {
    part.source = parts.size();
    parts.push_back(std::move(part));
  }
  return parts;
}

/// Where a vehicle is on one of `parts`, overlaps one, or is within the margin of either.
std::vector<LaneInterval> list_vehicle_intervals(const RoadNetwork& network,
                                                 std::span<const NarrowPart> parts, ThreadPool& pool) {
  const size_t lane_count = network.lanes.size();
  const auto get_junction = [&](size_t turn) {
    return network.get_street(network.turns[turn].from_lane).end_junction;
  };
  std::vector<LaneInterval> intervals;
  // Only turns overlap other lanes, and only the turns of their own junction.
  std::vector<std::vector<LaneInterval>> junction_parts(network.junctions.size());
  for (const LaneInterval& part : parts) {
    append_intervals(network, part, intervals);
    if (part.lane >= lane_count) junction_parts[get_junction(part.lane - lane_count)].push_back(part);
  }
  std::vector<std::vector<LaneInterval>> overlaps(network.turns.size());
  pool.run_loop(overlaps.size(), [&](size_t turn, size_t) {
    for (const LaneInterval& part : junction_parts[get_junction(turn)])
      append_overlap(network, part, lane_count + turn, overlaps[turn]);
  });
  for (const LaneInterval& overlap : overlaps | std::views::join)
    append_intervals(network, overlap, intervals);
  return intervals;
}

}  // namespace

void add_narrow_sections(const World& world, const RoadNetwork& network, ThreadPool& pool,
                         WorldFileWriter& writer) {
  std::vector<NarrowPart> parts = list_narrow_parts(world, network, pool);
  DisjointSets sources(parts.size());
  const std::vector<LaneInterval> intervals =
      merge_intervals(list_vehicle_intervals(network, parts, pool), sources);
  const std::vector<uint32_t> source_sections = sources.number_sets();

  std::ranges::stable_sort(parts, {}, [&](const LaneInterval& part) { return source_sections[part.source]; });
  std::vector<NarrowSection> sections;
  std::vector<LaneSegment> axes;
  std::vector<NarrowCrossing> crossings;
  for (const NarrowPart& part : parts) {
    for (const LaneSegment& axis : part.crossings) crossings.push_back({source_sections[part.source], axis});
    if (source_sections[part.source] == sections.size())
      sections.push_back({.first_axis = static_cast<uint32_t>(axes.size())});
    visit_axes(network, part, [&](uint32_t, const LaneSegment& axis) { axes.push_back(axis); });
    sections.back().axis_count = axes.size() - sections.back().first_axis;
  }
  std::vector<NarrowSpan> spans;
  for (const LaneInterval& interval : intervals) {
    const uint32_t section = source_sections[interval.source];
    visit_axes(network, interval, [&](uint32_t segment, const LaneSegment& axis) {
      const int32_t begin_mm = axis.offset_mm - network.segments[segment].offset_mm;
      spans.push_back({segment, begin_mm, begin_mm + axis.length_mm, section});
      sections[section].box = sections[section].box.get_union(axis.compute_box(kLaneWidthMm));
    });
  }
  std::ranges::stable_sort(spans, {}, &NarrowSpan::segment);
  writer.add_section(kNarrowSectionsSection, sections);
  writer.add_section(kNarrowAxesSection, axes);
  writer.add_section(kNarrowCrossingsSection, crossings);
  writer.add_section(kNarrowSpansSection, spans);
}

}  // namespace throng
