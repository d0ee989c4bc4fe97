#include "compiler/roads/road_lanes.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "compiler/roads/road_paths.h"
#include "compiler/roads/road_separation.h"

namespace throng {
namespace {

using CenterLine = std::vector<CenterPoint>;

/// A segment from `from` to `to`; one with the direction of `fallback` if they nearly coincide.
LaneSegment make_chord(const Point3& from, const Point3& to, const LaneSegment& fallback) {
  constexpr double kMinChordMm = 20;
  const double length_mm = compute_distance_mm(from, to);
  LaneSegment chord = {from, fallback.direction_x, fallback.direction_y, 0,
                       static_cast<int32_t>(std::lrint(length_mm))};
  if (length_mm < kMinChordMm) return chord;
  chord.direction_x = static_cast<float>((to.x - from.x) / length_mm);
  chord.direction_y = static_cast<float>((to.y - from.y) / length_mm);
  return chord;
}

int32_t interpolate_offsets(int32_t from_mm, int32_t to_mm, double fraction) {
  return from_mm + static_cast<int32_t>(std::lrint((to_mm - from_mm) * fraction));
}

CenterPoint interpolate_center(const CenterPoint& from, const CenterPoint& to, double fraction) {
  return {interpolate_points(from.point, to.point, fraction),
          interpolate_offsets(from.offset_mm, to.offset_mm, fraction)};
}

/// Replaces each sharp corner, at which a body would reach into the next lane, with a curve of `radius_mm`,
/// or the largest that fits.
CenterLine round_corners(const CenterLine& line, int32_t radius_mm) {
  constexpr double kMaxSharpCosine = 0.87;
  constexpr int kSegmentCount = 4;
  constexpr int32_t kMinSpacingMm = 50;
  CenterLine rounded = {line.front()};
  const auto add_point = [&](const CenterPoint& point) {
    if (point.offset_mm >= rounded.back().offset_mm + kMinSpacingMm &&
        point.offset_mm <= line.back().offset_mm - kMinSpacingMm) {
      rounded.push_back(point);
    } else if (point.offset_mm < rounded.back().offset_mm + kMinSpacingMm) {
      rounded.back().point.z = point.point.z;
    }
  };
  for (size_t index = 1; index + 1 < line.size(); ++index) {
    const CenterPoint& corner = line[index];
    const LaneSegment before = make_chord(line[index - 1].point, corner.point, {});
    const LaneSegment after = make_chord(corner.point, line[index + 1].point, before);
    const double cosine = std::max(compute_cosine(before, after), -0.99);
    if (cosine > kMaxSharpCosine || std::min(before.length_mm, after.length_mm) == 0) {
      add_point(corner);
      continue;
    }
    const double cut_mm = std::min(radius_mm * std::min(std::sqrt((1 - cosine) / (1 + cosine)), 2.0),
                                   std::min(before.length_mm, after.length_mm) / 2.0);
    const CenterPoint start = interpolate_center(line[index - 1], corner, 1 - cut_mm / before.length_mm);
    const CenterPoint end = interpolate_center(corner, line[index + 1], cut_mm / after.length_mm);
    for (int step = 0; step <= kSegmentCount; ++step) {
      const double fraction = 1.0 * step / kSegmentCount;
      CenterPoint point = interpolate_center(interpolate_center(start, corner, fraction),
                                             interpolate_center(corner, end, fraction), fraction);
      if (2 * step >= kSegmentCount) point.point.z = corner.point.z;
      add_point(point);
    }
  }
  rounded.push_back(line.back());
  return rounded;
}

/// Where the two directions of a single track share the middle of the road. Its passing places are at both
/// ends and at even distances between them. A short way is one passing place.
class SingleTrack {
 public:
  explicit SingleTrack(const Way& way) {
    constexpr int32_t kPassingLengthMm = 36000;
    // Holds two cars. With one, the two directions would alternate car by car.
    constexpr int32_t kMinPassingLengthMm = 19500;
    constexpr int32_t kMaxSharedLengthMm = 60000 + 2 * kTaperLengthMm;
    const int32_t length_mm = way.get_length_mm();
    if (!way.is_single_track || way.is_passing_place()) return;
    const int32_t end_length_mm = std::clamp(length_mm / 4, kMinPassingLengthMm, kPassingLengthMm);
    const int32_t total_mm = length_mm - 2 * end_length_mm + kPassingLengthMm;
    const int32_t period_count = (total_mm - 1) / (kMaxSharedLengthMm + kPassingLengthMm) + 1;
    for (int32_t period = 0; period < period_count; ++period) {
      const int32_t begin_mm = end_length_mm + total_mm / period_count * period;
      const int32_t end_mm = begin_mm + total_mm / period_count - kPassingLengthMm;
      taper_ends_mm_.insert(taper_ends_mm_.end(),
                            {begin_mm, begin_mm + kTaperLengthMm, end_mm - kTaperLengthMm, end_mm});
    }
  }

  /// Ascending; none for an ordinary way.
  std::span<const int32_t> get_taper_ends_mm() const { return taper_ends_mm_; }

  /// The share of their usual distance that the lanes keep from the centre line.
  double compute_spread(int32_t offset_mm) const {
    const auto next = std::ranges::upper_bound(taper_ends_mm_, offset_mm);
    switch ((next - taper_ends_mm_.begin()) % 4) {
      case 1:
        return 1.0 * (*next - offset_mm) / kTaperLengthMm;
      case 2:
        return 0;
      case 3:
        return 1 - 1.0 * (*next - offset_mm) / kTaperLengthMm;
      default:
        return 1;
    }
  }

 private:
  static constexpr int32_t kTaperLengthMm = 8000;

  std::vector<int32_t> taper_ends_mm_;
};

/// Adds points at `offsets_mm`, which are ascending, and wherever a segment would exceed kMaxSegmentMm.
CenterLine subdivide_line(const CenterLine& line, std::span<const int32_t> offsets_mm) {
  constexpr int32_t kMinSpacingMm = 500;
  CenterLine result = {line.front()};
  const auto add_points_to = [&](const CenterPoint& end) {
    const CenterPoint start = result.back();
    const int32_t count = (end.offset_mm - start.offset_mm - 1) / kMaxSegmentMm + 1;
    for (int32_t step = 1; step < count; ++step)
      result.push_back(interpolate_center(start, end, 1.0 * step / count));
    result.push_back(end);
  };
  auto next = offsets_mm.begin();
  for (size_t index = 1; index < line.size(); ++index) {
    const CenterPoint& start = line[index - 1];
    const CenterPoint& end = line[index];
    for (; next != offsets_mm.end() && *next < end.offset_mm - kMinSpacingMm; ++next) {
      if (*next > start.offset_mm + kMinSpacingMm)
        add_points_to(interpolate_center(
            start, end, 1.0 * (*next - start.offset_mm) / (end.offset_mm - start.offset_mm)));
    }
    add_points_to(end);
  }
  return result;
}

/// The vertices of a lane that runs `shifts_mm`, by vertex, to the right of `chords`.
std::vector<Point3> list_lane_points(std::span<const LaneSegment> chords, const Point3& end,
                                     std::span<const double> shifts_mm) {
  std::vector<Point3> points = {shift_right(chords[0].start, chords[0], shifts_mm[0])};
  for (size_t index = 1; index <= chords.size(); ++index) {
    const LaneSegment& before = chords[index - 1];
    const LaneSegment& after = chords[std::min(index, chords.size() - 1)];
    const Point3 corner = index < chords.size() ? after.start : end;
    const double mitre_mm = shifts_mm[index] / (1 + std::max(compute_cosine(before, after), 0.0));
    Point3 point = shift_right(shift_right(corner, before, mitre_mm), after, mitre_mm);
    // On the inside of a tight bend, a point behind the previous one would form a loop.
    if (before.compute_along_mm(point) < before.compute_along_mm(points.back()))
      point = {points.back().x, points.back().y, point.z};
    points.push_back(point);
  }
  return points;
}

/// Appends one segment to each path of `bundle`. Their common length is that of the shortest of `chords`,
/// times `scale`, unless that stretches another too much.
void append_chords(std::span<const LaneSegment> chords, double scale, LaneBundle& bundle) {
  const auto [shortest, longest] = std::ranges::minmax(chords, {}, &LaneSegment::length_mm);
  const double length_mm =
      std::max({1.0, 1.0 * shortest.length_mm, longest.length_mm / (1.0 + kMaxLaneStretch)});
  for (size_t lane = 0; lane < chords.size(); ++lane) {
    std::vector<LaneSegment>& path = bundle.paths[lane];
    LaneSegment segment = chords[lane];
    segment.offset_mm = path.empty() ? 0 : get_path_length_mm(path);
    segment.length_mm = static_cast<int32_t>(std::ceil(length_mm * scale));
    segment.stretch =
        std::max(static_cast<float>(1.0 * chords[lane].length_mm / segment.length_mm - 1), kMinLaneStretch);
    path.push_back(segment);
  }
}

LaneBundle make_lane_bundle(const WayGraph& graph, uint32_t arc, DrivingSide side, CenterLine line) {
  const Way& way = graph.get_way(arc);
  const SingleTrack single_track(way);
  line = subdivide_line(line, single_track.get_taper_ends_mm());
  if (arc % 2 != 0) {
    std::ranges::reverse(line);
    for (size_t index = 0; index + 1 < line.size(); ++index) line[index].point.z = line[index + 1].point.z;
  }
  std::vector<LaneSegment> centers;
  for (size_t index = 1; index < line.size(); ++index) {
    centers.push_back(make_chord(line[index - 1].point, line[index].point,
                                 centers.empty() ? graph.make_start_segment(arc) : centers.back()));
  }
  std::vector<std::vector<Point3>> lane_points;
  for (int32_t lane = 0; lane < static_cast<int32_t>(graph.get_lane_count(arc)); ++lane) {
    const int32_t shift_mm = way.get_half_width_mm() - lane * kLaneWidthMm - kLaneWidthMm / 2;
    std::vector<double> shifts_mm;
    for (const CenterPoint& point : line)
      shifts_mm.push_back((side == DrivingSide::kRight ? shift_mm : -shift_mm) *
                          single_track.compute_spread(point.offset_mm));
    lane_points.push_back(list_lane_points(centers, line.back().point, shifts_mm));
  }
  LaneBundle bundle = {.paths = std::vector<std::vector<LaneSegment>>(lane_points.size())};
  for (const CenterPoint& point : line)
    bundle.arc_offsets_mm.push_back(graph.convert_offset_mm(arc, point.offset_mm));
  for (size_t index = 0; index < centers.size(); ++index) {
    std::vector<LaneSegment> chords;
    for (const std::vector<Point3>& points : lane_points)
      chords.push_back(make_chord(points[index], points[index + 1], centers[index]));
    append_chords(chords, 1, bundle);
  }
  return bundle;
}

}  // namespace

int32_t LaneBundle::convert_to_lane_offset_mm(int32_t arc_offset_mm) const {
  if (arc_offset_mm <= arc_offsets_mm.front()) return 0;
  if (arc_offset_mm >= arc_offsets_mm.back()) return get_length_mm();
  const auto next = std::ranges::upper_bound(arc_offsets_mm, arc_offset_mm);
  const LaneSegment& segment = paths[0][next - arc_offsets_mm.begin() - 1];
  return interpolate_offsets(segment.offset_mm, segment.get_end_offset_mm(),
                             1.0 * (arc_offset_mm - next[-1]) / (next[0] - next[-1]));
}

int32_t LaneBundle::convert_to_arc_offset_mm(int32_t lane_offset_mm) const {
  const size_t index = find_segment(paths[0], lane_offset_mm);
  const LaneSegment& segment = paths[0][index];
  return interpolate_offsets(
      arc_offsets_mm[index], arc_offsets_mm[index + 1],
      std::clamp(1.0 * (lane_offset_mm - segment.offset_mm) / segment.length_mm, 0.0, 1.0));
}

LaneBundle LaneBundle::cut_bundle(int32_t begin_mm, int32_t end_mm, int32_t min_length_mm) const {
  const auto first = std::ranges::upper_bound(arc_offsets_mm, begin_mm);
  std::vector<int32_t> cuts_mm = {begin_mm};
  cuts_mm.insert(cuts_mm.end(), first, std::ranges::lower_bound(arc_offsets_mm, end_mm));
  cuts_mm.push_back(end_mm);
  const auto make_bundle = [&](double scale) {
    LaneBundle bundle = {std::vector<std::vector<LaneSegment>>(paths.size()), cuts_mm};
    std::vector<LaneSegment> chords(paths.size());
    for (size_t cut = 0; cut + 1 < cuts_mm.size(); ++cut) {
      const int32_t from_mm = convert_to_lane_offset_mm(cuts_mm[cut]);
      const int32_t to_mm = convert_to_lane_offset_mm(cuts_mm[cut + 1]);
      for (size_t lane = 0; lane < paths.size(); ++lane) {
        const LaneSegment& segment = paths[lane][first - arc_offsets_mm.begin() - 1 + cut];
        chords[lane] = {segment.compute_point(from_mm), segment.direction_x, segment.direction_y, 0,
                        round_to_integer(static_cast<float>(to_mm - from_mm) * (1 + segment.stretch))};
      }
      append_chords(chords, scale, bundle);
    }
    return bundle;
  };
  LaneBundle bundle = make_bundle(1);
  if (bundle.get_length_mm() >= min_length_mm) return bundle;
  // Each length has been rounded up by less than 1 mm.
  const auto rounding_mm = static_cast<int32_t>(cuts_mm.size());
  return make_bundle(1.0 * min_length_mm / std::max(bundle.get_length_mm() - rounding_mm, 1));
}

std::vector<LaneBundle> make_arc_lanes(const WayGraph& graph, DrivingSide side, ThreadPool& pool) {
  constexpr int32_t kKerbRadiusMm = 2000;
  const std::vector<CenterLine> lines = separate_ways(graph, side, pool);
  std::vector<LaneBundle> bundles(2 * graph.ways.size());
  pool.run_loop(graph.ways.size(), [&](size_t way, size_t) {
    const CenterLine line = round_corners(lines[way], graph.ways[way].get_half_width_mm() + kKerbRadiusMm);
    for (const uint32_t arc : {2 * way, 2 * way + 1}) {
      if (graph.get_lane_count(arc) > 0) bundles[arc] = make_lane_bundle(graph, arc, side, line);
    }
  });
  return bundles;
}

}  // namespace throng
