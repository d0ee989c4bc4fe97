#include "importer/osm/driving_side.h"

#include <fmt/format.h>

#include "importer/planar.h"
#include "spatial/box_index.h"
#include "spatial/plane_geometry.h"

// Evidence is in metres of dual carriageway, and positive for the right side.

namespace throng {
namespace {

/// For each radian that a roundabout turns.
constexpr double kRoundaboutEvidenceM = 100;
constexpr int32_t kMaxCarriagewaySpacingMm = 40'000;
/// Without a name, two one-way roads further apart may be the sides of a block.
constexpr double kMaxUnnamedSpacingM = 25;
constexpr double kMaxOpposedCosine = -0.9;
/// Less is the chance of a few service lanes or slip roads.
constexpr double kMinSideEvidenceM = 50;

/// A segment of a one-way road, in its direction.
struct OnewaySegment {
  const OsmWay* road = nullptr;
  int64_t node_ids[2] = {};
  Vector2 start;
  Vector2 end;

  Vector2 get_direction() const { return (end - start).get_unit(); }
};

std::vector<OnewaySegment> list_oneway_segments(std::span<const OsmWay> roads, bool is_roundabout) {
  std::vector<OnewaySegment> segments;
  for (const OsmWay& road : roads) {
    const RoadProperties& properties = *road.properties.road;
    if (std::ranges::min(properties.lane_counts) > 0 || properties.is_ring != is_roundabout) continue;
    for (size_t i = 1; i < road.points.size(); ++i) {
      const auto [from, to] = properties.lane_counts[0] > 0 ? std::pair(i - 1, i) : std::pair(i, i - 1);
      segments.push_back({&road,
                          {road.node_ids[from], road.node_ids[to]},
                          convert_to_vector(road.points[from]),
                          convert_to_vector(road.points[to])});
    }
  }
  return segments;
}

/// Traffic that keeps right circles counter-clockwise.
double measure_roundabout_evidence(std::span<const OsmWay> roads) {
  const std::vector<OnewaySegment> segments = list_oneway_segments(roads, true);
  std::unordered_map<int64_t, Vector2> arrivals;
  for (const OnewaySegment& segment : segments) arrivals[segment.node_ids[1]] = segment.get_direction();
  double evidence_m = 0;
  for (const OnewaySegment& segment : segments) {
    if (const auto arrival = arrivals.find(segment.node_ids[0]); arrival != arrivals.end())
      evidence_m += kRoundaboutEvidenceM * arrival->second.cross(segment.get_direction());
  }
  return evidence_m;
}

/// How far `other` is to the left of the middle of `segment`, if it is the opposite carriageway there.
std::optional<double> measure_opposite_offset(const OnewaySegment& segment, const OnewaySegment& other) {
  const WayProperties& way = segment.road->properties;
  if (other.road->properties.name != way.name ||
      other.road->properties.road->priority != way.road->priority ||
      segment.get_direction().dot(other.get_direction()) > kMaxOpposedCosine)
    return std::nullopt;
  const Pose pose = {interpolate_points(segment.start, segment.end, 0.5), segment.get_direction()};
  const Vector2 start = pose.convert_to_local(other.start);
  const Vector2 end = pose.convert_to_local(other.end);
  if (start.x < 0 || end.x > 0) return std::nullopt;
  const double offset_m = interpolate_points(start, end, start.x / (start.x - end.x)).y;
  const double max_m =
      way.name.empty() ? kMaxUnnamedSpacingM : convert_mm_to_metres(kMaxCarriagewaySpacingMm);
  return std::abs(offset_m) <= max_m ? std::optional(offset_m) : std::nullopt;
}

/// Traffic that keeps right has the opposite carriageway on its left.
double measure_carriageway_evidence(std::span<const OsmWay> roads) {
  const std::vector<OnewaySegment> segments = list_oneway_segments(roads, false);
  std::vector<Box2> boxes;
  for (const OnewaySegment& segment : segments)
    boxes.push_back(make_segment_box(round_to_millimetres(segment.start), round_to_millimetres(segment.end)));
  ThreadPool pool(1);
  const BoxIndex index(boxes, pool);
  double evidence_m = 0;
  for (size_t i = 0; i < segments.size(); ++i) {
    const Point2 middle = get_box_center(boxes[i]);
    std::optional<double> nearest_m;
    index.visit_boxes(Box2{middle, middle}.get_grown(kMaxCarriagewaySpacingMm), [&](uint32_t other) {
      const std::optional<double> offset_m = measure_opposite_offset(segments[i], segments[other]);
      if (offset_m && (!nearest_m || std::abs(*offset_m) < std::abs(*nearest_m))) nearest_m = offset_m;
    });
    if (nearest_m)
      evidence_m += std::copysign((segments[i].end - segments[i].start).get_length(), *nearest_m);
  }
  return evidence_m;
}

}  // namespace

DrivingSide infer_driving_side(std::span<const OsmWay> roads, ImportSummary& summary) {
  if (roads.empty()) return DrivingSide::kRight;
  const double evidence_m = measure_roundabout_evidence(roads) + measure_carriageway_evidence(roads);
  const bool is_left = evidence_m <= -kMinSideEvidenceM;
  summary.add_note(
      fmt::format("assumed: traffic keeps {}, without --driving-side", is_left ? "left" : "right"),
      std::abs(evidence_m) < kMinSideEvidenceM ? "no roundabout or dual carriageway shows the side"
                                               : "as on most roundabouts and dual carriageways");
  return is_left ? DrivingSide::kLeft : DrivingSide::kRight;
}

}  // namespace throng
