#include "report/location_names.h"

#include <fmt/format.h>

#include <cmath>
#include <numbers>

#include "base/units.h"
#include "report/walkable_coverage.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

using Kind = Catalog::Shape::Kind;

constexpr double kMaxLandmarkDistanceMm = 12'000;

struct Landmark {
  const Catalog::Shape* shape = nullptr;
  /// The nearest point of its outline.
  Point2 point;
  double distance_mm = INFINITY;

  bool is_near() const { return distance_mm < kMaxLandmarkDistanceMm; }
};

std::string describe_shape(const Catalog::Shape& shape) {
  constexpr std::array kNouns = {"level", "connector",       "exit",          "zone",         "door",
                                 "road",  "evacuation zone", "measured area", "measured line"};
  return fmt::format("the {} {}", kNouns.at(static_cast<size_t>(shape.kind)), shape.id);
}

const char* describe_direction(const Point2& from, const Point2& to) {
  constexpr std::array kNames = {"east", "northeast", "north", "northwest",
                                 "west", "southwest", "south", "southeast"};
  const double angle = std::atan2(static_cast<double>(to.y) - from.y, static_cast<double>(to.x) - from.x);
  return kNames[(std::lround(angle / (std::numbers::pi / 4)) + 8) % 8];
}

/// Calls `visit` with both ends of each edge.
template <typename Visitor>
void visit_shape_edges(const Catalog::Shape& shape, const Visitor& visit) {
  for (const std::vector<Point3>& ring : shape.rings) {
    for (size_t index = shape.is_line() ? 1 : 0; index < ring.size(); ++index)
      visit(ring[(index + ring.size() - 1) % ring.size()], ring[index]);
  }
}

bool contains_position(const Catalog::Shape& area, const Point3& position) {
  bool is_inside = false;
  visit_shape_edges(area, [&](const Point3& start, const Point3& end) {
    if ((start.y > position.y) == (end.y > position.y)) return;
    is_inside ^= (compute_orientation({start.x, start.y}, {end.x, end.y}, {position.x, position.y}) > 0) ==
                 (end.y > start.y);
  });
  return is_inside;
}

/// Searches the shapes on the layer of one position.
class ShapeFinder {
 public:
  ShapeFinder(const Catalog& catalog, const DensityGrid& grid, const Point3& position)
      : catalog_(catalog), grid_(grid), position_(position), layer_(grid.find_layer(position.z)) {}

  Landmark find_nearest(std::initializer_list<Kind> kinds, const Catalog::Shape* excluded = nullptr) const {
    const Point2 point = {position_.x, position_.y};
    Landmark landmark;
    for (const Catalog::Shape& shape : catalog_.shapes) {
      if (&shape == excluded || !is_candidate(shape, kinds)) continue;
      visit_shape_edges(shape, [&](const Point3& start, const Point3& end) {
        const Point2 nearest = find_nearest_point({start.x, start.y}, {end.x, end.y}, point);
        const double horizontal_distance_mm = compute_distance(point, nearest);
        if (horizontal_distance_mm >= landmark.distance_mm) return;
        const double share = compute_distance({start.x, start.y}, nearest) /
                             std::max(compute_distance({start.x, start.y}, {end.x, end.y}), 1.0);
        // A connector can pass far above or below the position.
        const double distance_mm =
            std::hypot(horizontal_distance_mm, start.z + share * (end.z - start.z) - position_.z);
        if (distance_mm < landmark.distance_mm) landmark = {&shape, nearest, distance_mm};
      });
    }
    return landmark;
  }

  Landmark find_passage() const { return find_nearest({Kind::kExit, Kind::kDoor, Kind::kConnector}); }

  const Catalog::Shape* find_container(std::initializer_list<Kind> kinds) const {
    const auto found = std::ranges::find_if(catalog_.shapes, [&](const Catalog::Shape& shape) {
      return is_candidate(shape, kinds) && contains_position(shape, position_);
    });
    return found == catalog_.shapes.end() ? nullptr : &*found;
  }

 private:
  bool is_candidate(const Catalog::Shape& shape, std::initializer_list<Kind> kinds) const {
    return std::ranges::count(kinds, shape.kind) != 0 && is_in_layer(grid_, shape, layer_);
  }

  const Catalog& catalog_;
  const DensityGrid& grid_;
  Point3 position_;
  uint32_t layer_;
};

/// Empty if the layer has nothing with a name.
std::string describe_surroundings(const ShapeFinder& finder, const Point3& position) {
  const Landmark passage = finder.find_passage();
  if (passage.is_near()) return "near " + describe_shape(*passage.shape);
  if (const Catalog::Shape* area = finder.find_container({Kind::kZone, Kind::kMeasuredArea}))
    return "in " + describe_shape(*area);
  const Landmark road = finder.find_nearest({Kind::kRoad});
  if (road.is_near()) return "on " + describe_shape(*road.shape);
  const Landmark& nearest = road.distance_mm < passage.distance_mm ? road : passage;
  if (nearest.shape == nullptr) return {};
  return fmt::format("{:.0f} m {} of {}", nearest.distance_mm / kMillimetresPerMetre,
                     describe_direction(nearest.point, {position.x, position.y}),
                     describe_shape(*nearest.shape));
}

}  // namespace

const Catalog::Shape* find_nearby_passage(const Catalog& catalog, const DensityGrid& grid,
                                          const Point3& position) {
  const Landmark passage = ShapeFinder(catalog, grid, position).find_passage();
  return passage.is_near() ? passage.shape : nullptr;
}

std::string describe_position(const Catalog& catalog, const DensityGrid& grid, const Point3& position) {
  const ShapeFinder finder(catalog, grid, position);
  std::vector<std::string> parts = {describe_surroundings(finder, position)};
  if (const Catalog::Shape* zone = finder.find_container({Kind::kEvacuationZone}))
    parts.push_back("in " + describe_shape(*zone));
  if (catalog.levels.size() > 1 || parts.front().empty()) {
    const Catalog::Shape* level = finder.find_container({Kind::kLevel});
    if (level == nullptr) level = finder.find_nearest({Kind::kLevel}).shape;
    if (level != nullptr) parts.push_back("on " + describe_shape(*level));
  }
  std::erase(parts, "");
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string describe_road_end(const Catalog& catalog, const DensityGrid& grid, const Catalog::Shape& road,
                              const Point3& end) {
  const ShapeFinder finder(catalog, grid, end);
  if (const Catalog::Shape* exit = finder.find_container({Kind::kExit})) return describe_shape(*exit);
  for (const Kind kind : {Kind::kExit, Kind::kRoad}) {
    if (const Landmark landmark = finder.find_nearest({kind}, &road); landmark.is_near())
      return describe_shape(*landmark.shape);
  }
  const Point3& first = road.rings.front().front();
  const Point3& start = first == end ? road.rings.back().back() : first;
  return fmt::format("the {}", describe_direction({start.x, start.y}, {end.x, end.y}));
}

}  // namespace throng
