#include "compiler/roads/road_separation.h"

#include <algorithm>
#include <map>

#include "compiler/roads/road_paths.h"

namespace throng {
namespace {

constexpr int32_t kSeparationSampleSpacingMm = 10000;
/// Each round removes the overlap of two ways; the later ones serve three or more side by side.
constexpr int kSeparationRoundCount = 4;

struct SeparationSample {
  /// On the drawn line, with its direction there.
  LaneSegment drawn;
  /// To the right.
  double shift_mm = 0;

  Point3 compute_point() const { return shift_right(drawn.start, drawn, shift_mm); }
};

using SeparationSamples = std::vector<SeparationSample>;

SeparationSamples make_samples(const Way& way) {
  SeparationSamples samples;
  const auto add_sample = [&](LaneSegment segment, int32_t offset_mm) {
    segment.start = segment.compute_point(offset_mm);
    segment.offset_mm = offset_mm;
    samples.push_back({segment});
  };
  for (const LaneSegment& segment : way.center) {
    const int32_t count = 1 + segment.length_mm / kSeparationSampleSpacingMm;
    for (int32_t sample = 0; sample < count; ++sample)
      add_sample(segment, segment.offset_mm + segment.length_mm * sample / count);
  }
  add_sample(way.center.back(), way.get_length_mm());
  return samples;
}

std::vector<Point3> list_points(const SeparationSamples& samples) {
  std::vector<Point3> points;
  for (const SeparationSample& sample : samples) points.push_back(sample.compute_point());
  return points;
}

class WaySeparator {
 public:
  /// `paths` are the current lines, by way.
  WaySeparator(const WayGraph& graph, DrivingSide side, std::span<const LanePath> paths)
      : graph_(graph), side_(side), index_(paths) {
    for (const Way& way : graph.ways)
      max_half_width_mm_ = std::max(max_half_width_mm_, way.get_half_width_mm());
  }

  /// Moves each sample of `way` away from its neighbours, by half of its overlap with them.
  void shift_samples(uint32_t way, SeparationSamples& samples) const {
    std::vector<std::map<uint32_t, Neighbor>> neighbors;
    std::map<uint32_t, double> lateral_sums_mm;
    for (const SeparationSample& sample : samples) {
      for (const auto& [other, neighbor] : neighbors.emplace_back(list_neighbors(way, sample)))
        lateral_sums_mm[other] += neighbor.lateral_mm;
    }
    // The bounds of the world leave room for this shift.
    const double max_shift_mm = graph_.ways[way].get_half_width_mm() + 1.5 * kLaneWidthMm;
    for (size_t index = 0; index < samples.size(); ++index) {
      double right_mm = 0;
      double left_mm = 0;
      for (const auto& [other, neighbor] : neighbors[index]) {
        // Where two lines nearly coincide, only the rest of them shows which is on the left.
        constexpr double kMinLateralMm = 1000;
        const bool is_left_by_default = neighbor.is_opposed ? side_ == DrivingSide::kRight : other < way;
        const double lateral_mm =
            std::abs(neighbor.lateral_mm) >= kMinLateralMm
                ? neighbor.lateral_mm
                : lateral_sums_mm[other] + (is_left_by_default ? 1 : -1) * kMinLateralMm / 3;
        double& push_mm = lateral_mm > 0 ? right_mm : left_mm;
        push_mm = std::max(push_mm, neighbor.overlap_mm / 2);
      }
      samples[index].shift_mm =
          std::clamp(samples[index].shift_mm + right_mm - left_mm, -max_shift_mm, max_shift_mm);
    }
  }

 private:
  struct Neighbor {
    double overlap_mm = 0;
    /// How far it is to the left.
    double lateral_mm = 0;
    bool is_opposed = false;
  };

  /// From 0 to 1. Ways that merge or diverge overlap near their common node, as drawn. Opposed carriageways
  /// stay side by side, like the two directions of the road that they join.
  double compute_separation_share(const Way& way, const Way& other, const Point3& point,
                                  bool is_opposed) const {
    constexpr double kMergeLengthMm = 25000;
    if (is_opposed && way.is_oneway() && other.is_oneway())
      return way.is_roundabout || other.is_roundabout ? 0 : 1;
    double share = 1;
    for (const uint32_t node : way.nodes) {
      if (node != other.nodes[0] && node != other.nodes[1]) continue;
      share = std::min(share, compute_distance_mm(point, graph_.get_node_point(node)) / kMergeLengthMm - 1);
    }
    return std::max(share, 0.0);
  }

  /// By way: those that are beside `sample` and overlap it.
  std::map<uint32_t, Neighbor> list_neighbors(uint32_t way_index, const SeparationSample& sample) const {
    constexpr double kMinParallelCosine = 0.94;
    constexpr float kMaxExcessMm = 1000;
    const Way& way = graph_.ways[way_index];
    LaneSegment axis = sample.drawn;
    axis.start = sample.compute_point();
    const Point2 center = {axis.start.x, axis.start.y};
    std::map<uint32_t, Neighbor> neighbors;
    const Box2 box = Box2{center, center}.get_grown(way.get_half_width_mm() + max_half_width_mm_);
    index_.visit_items(box, 0, [&](const SegmentIndex::Item& item) {
      const LaneSegment& segment = *item.segment;
      const double cosine = compute_cosine(axis, segment);
      if (item.path == way_index || std::abs(segment.start.z - axis.start.z) >= kVehicleHeightMm ||
          std::abs(cosine) < kMinParallelCosine ||
          std::abs(segment.compute_excess_mm(axis.start)) > kMaxExcessMm)
        return;
      const Way& other = graph_.ways[item.path];
      const Projection nearest = project_onto_path({&segment, 1}, axis.start);
      const double overlap_mm = (way.get_half_width_mm() + other.get_half_width_mm()) *
                                    compute_separation_share(way, other, axis.start, cosine < 0) -
                                nearest.distance_mm;
      if (overlap_mm <= 0) return;
      Neighbor& neighbor = neighbors[item.path];
      if (overlap_mm > neighbor.overlap_mm)
        neighbor = {overlap_mm, axis.compute_lateral_mm(nearest.point), cosine < 0};
    });
    return neighbors;
  }

  const WayGraph& graph_;
  DrivingSide side_;
  SegmentIndex index_;
  int32_t max_half_width_mm_ = 0;
};

}  // namespace

std::vector<std::vector<CenterPoint>> separate_ways(const WayGraph& graph, DrivingSide side,
                                                    ThreadPool& pool) {
  std::vector<SeparationSamples> samples;
  for (const Way& way : graph.ways) samples.push_back(make_samples(way));
  std::vector<std::vector<LaneSegment>> paths(graph.ways.size());
  for (int round = 0; round < kSeparationRoundCount; ++round) {
    pool.run_loop(paths.size(), [&](size_t way, size_t) {
      const bool is_shifted =
          std::ranges::any_of(samples[way], [](const auto& sample) { return sample.shift_mm != 0; });
      paths[way] = is_shifted ? make_path(list_points(samples[way]), graph.ways[way].center[0])
                              : graph.ways[way].center;
    });
    const WaySeparator separator(graph, side, std::vector<LanePath>(paths.begin(), paths.end()));
    pool.run_loop(paths.size(), [&](size_t way, size_t) { separator.shift_samples(way, samples[way]); });
  }
  std::vector<std::vector<CenterPoint>> lines(graph.ways.size());
  for (size_t way = 0; way < lines.size(); ++way) {
    const std::vector<Point3> points = list_points(samples[way]);
    for (const size_t index : list_corners(points))
      lines[way].push_back({points[index], samples[way][index].drawn.offset_mm});
  }
  return lines;
}

}  // namespace throng
