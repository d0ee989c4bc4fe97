#include "importer/osm/osm_bounds.h"

#include <fmt/format.h>

#include "importer/osm/geographic_rings.h"
#include "spatial/box_index.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// An extract holds only ways with a node inside its bounds, and the members of a few relations.
constexpr double kMaxOutsideShare = 0.05;
constexpr double kAreaMarginM = 10;
/// The IDs of the points at which ways are cut count up from here.
constexpr int64_t kFirstCutId = int64_t{1} << 61;

/// Cuts ways at the boundary of an area.
class WayClipper {
 public:
  explicit WayClipper(const Area& region)
      : region_(region), edges_(list_edges(region)), index_(list_boxes(edges_), pool_) {}

  /// The runs of each of `ways` that lie in the region.
  std::vector<std::vector<OsmWay>> clip_ways(std::span<const OsmWay> ways) const {
    int64_t next_id = kFirstCutId;
    std::vector<OsmWay> divided_ways;
    std::vector<Point2> midpoints;
    for (const OsmWay& way : ways) {
      const std::vector<Point2>& points = divided_ways.emplace_back(insert_crossings(way, next_id)).points;
      for (size_t i = 1; i < points.size(); ++i)
        midpoints.push_back(interpolate_point(points[i - 1], points[i], 0.5));
    }
    const std::vector<bool> is_inside = locate_points(region_, midpoints);
    std::vector<std::vector<OsmWay>> results;
    for (size_t segment = 0; const OsmWay& way : divided_ways) {
      std::vector<OsmWay>& runs = results.emplace_back();
      for (size_t i = 1; i < way.points.size(); ++i, ++segment) {
        if (!is_inside[segment]) continue;
        if (i == 1 || !is_inside[segment - 1])
          runs.push_back({way.id,
                          way.properties,
                          {way.points[i - 1]},
                          {way.node_ids[i - 1]},
                          {i > 1 || way.is_clipped[0]}});
        runs.back().points.push_back(way.points[i]);
        runs.back().node_ids.push_back(way.node_ids[i]);
        runs.back().is_clipped[1] = i + 1 < way.points.size() || way.is_clipped[1];
      }
    }
    return results;
  }

 private:
  using Segment = std::pair<Point2, Point2>;

  static std::vector<Segment> list_edges(const Area& area) {
    std::vector<Segment> edges;
    visit_area_edges(area, [&](const Point2& start, const Point2& end) { edges.emplace_back(start, end); });
    return edges;
  }

  static std::vector<Box2> list_boxes(std::span<const Segment> edges) {
    std::vector<Box2> boxes;
    for (const auto& [start, end] : edges) boxes.push_back(make_segment_box(start, end));
    return boxes;
  }

  /// `way` with a node wherever it crosses the boundary.
  OsmWay insert_crossings(const OsmWay& way, int64_t& next_id) const {
    OsmWay result = {
        way.id, way.properties, {way.points[0]}, {way.node_ids[0]}, {way.is_clipped[0], way.is_clipped[1]}};
    for (size_t i = 1; i < way.points.size(); ++i) {
      const Point2& from = way.points[i - 1];
      const Point2& to = way.points[i];
      std::vector<double> fractions;
      index_.visit_boxes(make_segment_box(from, to), [&](uint32_t index) {
        const auto& [start, end] = edges_[index];
        const auto from_side = static_cast<double>(compute_orientation(start, end, from));
        const auto to_side = static_cast<double>(compute_orientation(start, end, to));
        if (from_side * to_side < 0 &&
            (compute_orientation(from, to, start) > 0) != (compute_orientation(from, to, end) > 0))
          fractions.push_back(from_side / (from_side - to_side));
      });
      std::ranges::sort(fractions);
      for (const double fraction : fractions) {
        const Point2 point = interpolate_point(from, to, fraction);
        if (point == result.points.back() || point == to) continue;
        result.points.push_back(point);
        result.node_ids.push_back(next_id++);
      }
      result.points.push_back(to);
      result.node_ids.push_back(way.node_ids[i]);
    }
    return result;
  }

  const Area& region_;
  const std::vector<Segment> edges_;
  ThreadPool pool_{1};
  const BoxIndex index_;
};

/// The surroundings of the squares and platforms of `map` that reach beyond its bounds.
Area list_overhangs(const OsmMap& map) {
  constexpr double kMarginMm = kAreaMarginM * kMillimetresPerMetre;
  const auto is_outside = [&](const Point2& point) { return !contains_point(map.bounds, point); };
  Area overhangs;
  for (const OsmArea& area : map.areas) {
    for (const Polygon& polygon : area.outline) {
      if (std::ranges::any_of(polygon.shell, is_outside))
        append_area(overhangs, buffer_area({{polygon.shell}}, kMarginMm));
    }
  }
  for (const OsmWay& way : map.ways) {
    if (way.properties.is_railway_platform && std::ranges::any_of(way.points, is_outside))
      append_area(overhangs, buffer_line(way.points, kMarginMm, true));
  }
  return overhangs;
}

double measure_ways(const OsmMap& map) {
  double length_m = 0;
  for (const OsmWay& way : map.ways) length_m += measure_line(way.points).back();
  return length_m;
}

}  // namespace

Area project_bounds(std::span<const osmium::Box> boxes, const CoordinateFrame& frame) {
  // The boxes are united in libosmium's fixed-point degrees, in which adjacent ones leave no gap.
  const osmium::Location origin(frame.origin_longitude, frame.origin_latitude);
  Area rectangles;
  for (const osmium::Box& box : boxes) {
    if (!box.valid()) continue;
    Box2 rectangle;
    for (const osmium::Location& corner : {box.bottom_left(), box.top_right()}) {
      const int64_t x = int64_t{corner.x()} - origin.x();
      const int64_t y = int64_t{corner.y()} - origin.y();
      if (std::max(std::abs(x), std::abs(y)) >= kMaxCoordinateMm) return {};
      rectangle.add_point({static_cast<int32_t>(x), static_cast<int32_t>(y)});
    }
    append_area(rectangles, make_box_area(rectangle));
  }
  const CoordinateConverter converter(frame);
  bool is_in_range = true;
  const auto convert_ring = [&](std::vector<Point2>& ring) {
    VectorRing degrees;
    for (const Point2& point : ring) {
      const osmium::Location location(origin.x() + point.x, origin.y() + point.y);
      degrees.push_back({location.lon(), location.lat()});
    }
    ring = project_ring(degrees, converter).value_or(std::vector<Point2>());
    is_in_range &= !ring.empty();
  };
  Area bounds = unite_polygons(rectangles);
  for (Polygon& polygon : bounds) {
    convert_ring(polygon.shell);
    std::ranges::for_each(polygon.holes, convert_ring);
  }
  return is_in_range ? unite_polygons(bounds) : Area();
}

double measure_depth(const Area& bounds, const Point2& point) {
  double distance_mm = INFINITY;
  visit_area_edges(bounds, [&](const Point2& start, const Point2& end) {
    distance_mm = std::min(distance_mm, compute_distance(point, find_nearest_point(start, end, point)));
  });
  return (contains_point(bounds, point) ? distance_mm : -distance_mm) / kMillimetresPerMetre;
}

void clip_to_bounds(OsmMap& map, ImportSummary& summary) {
  if (map.bounds.empty()) return;
  Area region = buffer_area(map.bounds, kBoundsToleranceM * kMillimetresPerMetre);
  const std::vector<std::vector<OsmWay>> inner_runs = WayClipper(region).clip_ways(map.ways);
  const auto outside_count = std::ranges::count_if(inner_runs, [](const auto& runs) { return runs.empty(); });
  if (outside_count > kMaxOutsideShare * map.ways.size()) {
    summary.add_note("ignored: the file's bounds",
                     fmt::format("{} of {} ways lie outside", outside_count, map.ways.size()));
    map.bounds.clear();
    return;
  }
  const double length_m = measure_ways(map);
  for (size_t i = 0; i < inner_runs.size(); ++i)
    map.has_complete_ways |= inner_runs[i].empty() || inner_runs[i][0].points != map.ways[i].points;
  append_area(region, list_overhangs(map));
  region = unite_polygons(region);
  for (const std::vector<OsmWay>& runs : WayClipper(region).clip_ways(std::exchange(map.ways, {})))
    map.ways.insert(map.ways.end(), runs.begin(), runs.end());
  if (const double removed_m = length_m - measure_ways(map); removed_m >= 1)
    summary.add_note("left out: ways beyond the file's bounds", fmt::format("{:.0f} m", removed_m));
}

}  // namespace throng
