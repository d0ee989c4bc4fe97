#include "importer/osm/stretch_finder.h"

#include "spatial/plane_geometry.h"

namespace throng {
namespace {

constexpr double kMinParallelCosine = 0.9;
/// What a parallel way must keep of its width.
constexpr double kMinRemainingWidthM = 1;
/// An edge may be on the floor of its node within this distance of it.
constexpr double kMaxStubLengthM = 25;

}  // namespace

StretchFinder::StretchFinder(const OsmMap& map, const WalkNetwork& network, ThreadPool& pool)
    : map_(map),
      network_(network),
      segments_(list_segments(map, network)),
      index_(list_boxes(segments_), pool) {}

std::vector<StretchFinder::EdgeSegment> StretchFinder::list_segments(const OsmMap& map,
                                                                     const WalkNetwork& network) {
  std::vector<EdgeSegment> segments;
  for (uint32_t index = 0; index < network.edges.size(); ++index) {
    const WalkEdge& edge = network.edges[index];
    const std::vector<double> distances = measure_line(edge.points);
    for (size_t i = 1; i < edge.points.size(); ++i) {
      const Point2& from = edge.points[i - 1];
      const Point2& to = edge.points[i];
      const Vector2 axis = (convert_to_vector(to) - convert_to_vector(from)).get_unit();
      const auto margin_mm = static_cast<int32_t>((edge.width_m / 2 + kLandingDepthM) * kMillimetresPerMetre);
      const auto is_in_area = [&](double fraction) {
        return map.is_in_area(interpolate_point(from, to, fraction), *edge.floor);
      };
      segments.push_back({index,
                          {convert_to_vector(from) - axis * distances[i - 1], axis},
                          distances[i - 1],
                          distances[i],
                          make_segment_box(from, to).get_grown(margin_mm),
                          edge.floor && std::ranges::all_of(std::array{0.1, 0.5, 0.9}, is_in_area)});
    }
  }
  return segments;
}

std::vector<Box2> StretchFinder::list_boxes(std::span<const EdgeSegment> segments) {
  std::vector<Box2> boxes;
  for (const EdgeSegment& segment : segments) boxes.push_back(segment.box);
  return boxes;
}

std::span<const StretchFinder::EdgeSegment> StretchFinder::get_segments(uint32_t edge) const {
  const auto range = std::ranges::equal_range(segments_, edge, {}, &EdgeSegment::edge);
  return {range.begin(), range.end()};
}

bool StretchFinder::is_on_floor(const EdgeSegment& segment, Floor floor) const {
  const WalkEdge& edge = network_.edges[segment.edge];
  const double stub_length_m = edge.floor ? kMaxStubLengthM : INFINITY;
  return edge.floor == floor ||
         (network_.nodes[edge.nodes[0]].floor == floor && segment.start_m < stub_length_m) ||
         (network_.nodes[edge.nodes[1]].floor == floor && edge.length_m - segment.end_m < stub_length_m);
}

bool StretchFinder::is_obstructed(const EdgeSegment& segment, const EdgeSegment& other,
                                  std::array<Floor, 2> floors, Clearance clearance) const {
  const int floor_count = (is_on_floor(other, floors[0]) ? 1 : 0) + (is_on_floor(other, floors[1]) ? 1 : 0);
  if (clearance == Clearance::kNone || &other == &segment || other.is_in_area || floor_count == 0)
    return false;
  if (clearance == Clearance::kAll || std::abs(segment.pose.axis.dot(other.pose.axis)) < kMinParallelCosine)
    return true;
  const Vector2 middle = segment.pose.transform_point((segment.start_m + segment.end_m) / 2, 0);
  const double overhang_m = std::abs(other.pose.convert_to_local(middle).y) +
                            (network_.edges[other.edge].width_m - network_.edges[segment.edge].width_m) / 2;
  return floor_count == 1 && overhang_m < kMinRemainingWidthM;
}

std::optional<std::pair<double, double>> StretchFinder::find_overlap(const EdgeSegment& segment,
                                                                     const EdgeSegment& other, double start_m,
                                                                     double end_m) const {
  const double reach_m = network_.edges[segment.edge].width_m / 2 + kSideWallM / 2;
  const double half_width_m = network_.edges[other.edge].width_m / 2;
  VectorRing ring = other.pose.make_rectangle(start_m, -half_width_m, end_m, half_width_m);
  for (Vector2& point : ring) point = segment.pose.convert_to_local(point);
  ring = clip_ring(clip_ring(ring, {0, 1}, reach_m), {0, -1}, reach_m);
  if (ring.empty()) return std::nullopt;
  const auto [min, max] = std::ranges::minmax(ring, {}, &Vector2::x);
  return std::pair(min.x, max.x);
}

std::vector<std::pair<double, double>> StretchFinder::list_blocked_ranges(const EdgeSegment& segment,
                                                                          std::array<Floor, 2> floors,
                                                                          Clearance clearance) const {
  std::vector<std::pair<double, double>> ranges;
  const auto add_range = [&](const EdgeSegment& other, double start_m, double end_m, double margin_m) {
    if (const auto overlap = find_overlap(segment, other, start_m, end_m))
      ranges.emplace_back(overlap->first - margin_m, overlap->second + margin_m);
  };
  index_.visit_boxes(segment.box, [&](uint32_t index) {
    const EdgeSegment& other = segments_[index];
    if (is_obstructed(segment, other, floors, clearance)) add_range(other, other.start_m, other.end_m, 0);
    for (const auto& [floor, stretch] : other.obstacles) {
      if (floor != floors[0] && floor != floors[1]) continue;
      add_range(other, stretch.start_m, stretch.end_m, kLandingDepthM + kSideWallM);
      add_range(other, stretch.start_m - kLandingDepthM, stretch.end_m + kLandingDepthM, kSideWallM);
    }
  });
  std::ranges::sort(ranges);
  return ranges;
}

std::vector<Stretch> StretchFinder::find_stretches(uint32_t edge, double start_m, double end_m,
                                                   std::array<Floor, 2> floors, Clearance clearance) const {
  // As a last resort, the landings lie beyond the ends of the segment.
  const double margin_m = clearance == Clearance::kNone ? kSideWallM : kLandingDepthM;
  std::vector<Stretch> stretches;
  for (const EdgeSegment& segment : get_segments(edge)) {
    double first = std::max(start_m, segment.start_m) + margin_m;
    const double last = std::min(end_m, segment.end_m) - margin_m;
    if (first >= last) continue;
    const auto add_stretch = [&](double limit) {
      const Stretch stretch = {static_cast<uint32_t>(&segment - segments_.data()), first,
                               std::min(limit, last)};
      // A connector in a stadium would bypass its gates.
      const auto contains_stretch = [&](const OsmArea& stadium) {
        return std::ranges::any_of(std::array{stretch.start_m, stretch.end_m}, [&](double distance_m) {
          const Point2 point = round_to_millimetres(segment.pose.transform_point(distance_m, 0));
          return stadium.box.intersects({point, point}) && contains_point(stadium.outline, point);
        });
      };
      if (stretch.get_length() > 0 &&
          !((floors[0] == 0 || floors[1] == 0) && std::ranges::any_of(map_.stadiums, contains_stretch)))
        stretches.push_back(stretch);
    };
    for (const auto& [blocked_start, blocked_end] : list_blocked_ranges(segment, floors, clearance)) {
      add_stretch(blocked_start);
      first = std::max(first, blocked_end);
    }
    add_stretch(last);
  }
  return stretches;
}

Stretch StretchFinder::avoid_intermediate_ways(const Stretch& stretch, std::array<Floor, 2> floors,
                                               double min_length_m) const {
  constexpr double kLengthStepM = 0.1;
  const EdgeSegment& segment = segments_[stretch.segment];
  const double rise_mm = std::abs(floors[1] - floors[0]);
  const auto has_headroom = [&](const Stretch& part) {
    bool is_clear = true;
    index_.visit_boxes(segment.box, [&](uint32_t index) {
      const EdgeSegment& other = segments_[index];
      const Floor floor = network_.edges[other.edge].floor.value_or(floors[0]);
      if (other.is_in_area || floor <= std::ranges::min(floors) || floor >= std::ranges::max(floors)) return;
      const auto compute_distance_m = [&](Floor offset_mm) {
        return part.start_m +
               part.get_length() * std::clamp((std::abs(floor - floors[0]) + offset_mm) / rise_mm, 0.0, 1.0);
      };
      const auto overlap = find_overlap(segment, other, other.start_m, other.end_m);
      is_clear &= !overlap || overlap->second + kLandingDepthM < compute_distance_m(-kMinHeadroomMm) ||
                  overlap->first - kLandingDepthM > compute_distance_m(kMinHeadroomMm);
    });
    return is_clear;
  };
  for (int step = 0; stretch.get_length() - step * kLengthStepM >= min_length_m; ++step) {
    const double cut_m = step * kLengthStepM;
    for (const Stretch& part : {Stretch{stretch.segment, stretch.start_m, stretch.end_m - cut_m},
                                Stretch{stretch.segment, stretch.start_m + cut_m, stretch.end_m}}) {
      if (has_headroom(part)) return part;
    }
  }
  return stretch;
}

double StretchFinder::find_first_crossing(const WalkEdgeEnd& end, Floor floor) const {
  constexpr double kEndToleranceM = 0.01;
  const double length_m = network_.edges[end.edge].length_m;
  double nearest_m = length_m;
  for (const EdgeSegment& segment : get_segments(end.edge)) {
    index_.visit_boxes(segment.box, [&](uint32_t index) {
      const EdgeSegment& other = segments_[index];
      const Vector2 from = segment.pose.convert_to_local(other.pose.transform_point(other.start_m, 0));
      const Vector2 to = segment.pose.convert_to_local(other.pose.transform_point(other.end_m, 0));
      if (other.edge == end.edge || network_.edges[other.edge].floor != floor || from.y * to.y > 0 ||
          from.y == to.y)
        return;
      const double crossing_m = interpolate_points(from, to, from.y / (from.y - to.y)).x;
      const double distance_m = end.end == 0 ? crossing_m : length_m - crossing_m;
      if (crossing_m >= segment.start_m && crossing_m <= segment.end_m && distance_m > kEndToleranceM)
        nearest_m = std::min(nearest_m, distance_m);
    });
  }
  return nearest_m;
}

std::vector<std::pair<uint32_t, double>> StretchFinder::list_parallel_flights(uint32_t edge) const {
  std::vector<std::pair<uint32_t, double>> flights;
  const auto get_floors = [&](uint32_t index) {
    const uint32_t(&nodes)[2] = network_.edges[index].nodes;
    return std::minmax(network_.nodes[nodes[0]].floor, network_.nodes[nodes[1]].floor);
  };
  for (const EdgeSegment& segment : get_segments(edge)) {
    index_.visit_boxes(segment.box, [&](uint32_t index) {
      const EdgeSegment& other = segments_[index];
      const Vector2 middle =
          segment.pose.convert_to_local(other.pose.transform_point((other.start_m + other.end_m) / 2, 0));
      if (other.edge != edge &&
          network_.edges[other.edge].way->properties.kind != WayProperties::Kind::kPath &&
          get_floors(edge).first <= get_floors(other.edge).second &&
          get_floors(other.edge).first <= get_floors(edge).second &&
          std::abs(segment.pose.axis.dot(other.pose.axis)) > kMinParallelCosine &&
          middle.x > segment.start_m && middle.x < segment.end_m) {
        flights.emplace_back(other.edge, std::abs(middle.y));
      }
    });
  }
  return flights;
}

void StretchFinder::add_obstacle(const Stretch& stretch, Floor floor) {
  segments_[stretch.segment].obstacles.emplace_back(floor, stretch);
}

}  // namespace throng
