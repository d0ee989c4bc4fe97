#include "importer/osm/osm_exits.h"

#include <map>

#include "importer/planar.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// As shares of the map's diagonal: the least distance between exits, and the width of the map's margin, in
/// which a dead end counts as cut off by the extract.
constexpr double kSpacingShare = 0.03;
constexpr double kMarginShare = 0.01;
constexpr double kMaxTerminalDistanceMm = 200'000;
constexpr size_t kMinExitCount = 4;
constexpr size_t kMaxExitCount = 100;
constexpr const char* kCompassNames[] = {"east", "northeast", "north", "northwest",
                                         "west", "southwest", "south", "southeast"};

/// A vertex of a way.
struct WayPoint {
  const OsmWay* way = nullptr;
  Point2 point;
};

Vector2 get_compass_direction(const char* const& name) {
  return make_direction(static_cast<double>(&name - kCompassNames) / std::size(kCompassNames));
}

/// The vertices of the walkable ways that lie in `walkable`, those of higher ranks first.
std::vector<WayPoint> list_way_points(const OsmMap& map, const Area& walkable) {
  std::vector<WayPoint> all;
  std::vector<Point2> points;
  for (const OsmWay& way : map.ways) {
    if (!way.properties.is_walkable) continue;
    for (const Point2& point : way.points) all.push_back({&way, points.emplace_back(point)});
  }
  const std::vector<bool> is_inside = locate_points(walkable, points);
  std::vector<WayPoint> result;
  for (size_t i = 0; i < all.size(); ++i) {
    if (is_inside[i]) result.push_back(all[i]);
  }
  std::ranges::stable_sort(result, std::greater(),
                           [](const WayPoint& entry) { return entry.way->properties.rank; });
  return result;
}

/// For each vertex, the number of street segments that meet in it.
std::map<Point2, int> count_street_degrees(const OsmMap& map) {
  std::map<Point2, int> degrees;
  for (const OsmWay& way : map.ways) {
    for (size_t i = 1; way.properties.rank >= 2 && i < way.points.size(); ++i) {
      ++degrees[way.points[i - 1]];
      ++degrees[way.points[i]];
    }
  }
  return degrees;
}

}  // namespace

std::vector<ExitSite> choose_exit_sites(const OsmMap& map, const Area& walkable) {
  const std::vector<WayPoint> way_points = list_way_points(map, walkable);
  // A square or a stadium that no way reaches is left at a corner.
  if (way_points.empty()) return {{"corner", walkable[0].shell[0], 4}};
  const Box2 bounds = compute_area_box(walkable);
  const double diagonal_mm = compute_distance(bounds.min, bounds.max);

  std::vector<ExitSite> sites;
  const auto add_site = [&](const WayPoint& entry, std::string name) {
    const auto is_near = [&](const ExitSite& site) {
      return compute_distance(site.point, entry.point) < kSpacingShare * diagonal_mm;
    };
    if (sites.size() == kMaxExitCount || std::ranges::any_of(sites, is_near)) return;
    sites.push_back({std::move(name), entry.point, entry.way->properties.width_m});
  };
  const auto add_street_site = [&](const WayPoint& entry) {
    const Vector2 offset = convert_to_vector(entry.point) - convert_to_vector(get_box_center(bounds));
    const std::string side = *std::ranges::max_element(
        kCompassNames, {}, [&](auto& name) { return offset.dot(get_compass_direction(name)); });
    add_site(entry, side + " " + entry.way->properties.name);
  };

  std::map<Point2, int> degrees = count_street_degrees(map);
  const Box2 core = bounds.get_grown(-static_cast<int32_t>(kMarginShare * diagonal_mm));
  for (const WayPoint& entry : way_points) {
    const auto& [way, point] = entry;
    const bool is_clipped = (way->is_clipped[0] && point == way->points.front()) ||
                            (way->is_clipped[1] && point == way->points.back());
    const bool is_outer = way->properties.rank == 3 || !core.intersects({point, point});
    if (is_clipped || (way->properties.rank >= 2 && is_outer && degrees[point] == 1)) add_street_site(entry);
  }
  for (const OsmTerminal& terminal : map.terminals) {
    const auto get_distance = [&](const WayPoint& entry) {
      return compute_distance(entry.point, terminal.point);
    };
    const WayPoint nearest = std::ranges::min(way_points, {}, get_distance);
    if (get_distance(nearest) < kMaxTerminalDistanceMm) add_site(nearest, terminal.name);
  }
  if (sites.size() >= kMinExitCount) return sites;
  for (const auto& name : kCompassNames) {
    const Vector2 direction = get_compass_direction(name);
    add_street_site(std::ranges::max(way_points, {}, [&](const WayPoint& entry) {
      return std::pair(entry.way->properties.rank > 0, convert_to_vector(entry.point).dot(direction));
    }));
  }
  return sites;
}

}  // namespace throng
