#include "report/hot_spots.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "base/units.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;
using Kind = Catalog::Shape::Kind;

/// Cells within this many cells of a hot spot belong to it.
constexpr int32_t kHotSpotRadius = 5;
constexpr double kMaxLandmarkDistanceMm = 12'000;
constexpr size_t kWorsenedLocationCount = 5;
/// The largest sums are sought around this many of the largest cells.
constexpr size_t kCandidateCount = 30;

double measure_distance(const Catalog::Shape& shape, const Point3& position) {
  const Point2 point = {position.x, position.y};
  double distance_mm = INFINITY;
  for (const std::vector<Point3>& ring : shape.rings) {
    for (size_t index = 0; index < ring.size(); ++index) {
      const Point3& start = ring[index];
      const Point3& end = ring[(index + 1) % ring.size()];
      const Point2 nearest = find_nearest_point({start.x, start.y}, {end.x, end.y}, point);
      const double share = compute_distance({start.x, start.y}, nearest) /
                           std::max(compute_distance({start.x, start.y}, {end.x, end.y}), 1.0);
      // A connector can pass far above or below `position`.
      const double height_mm = start.z + share * (end.z - start.z) - position.z;
      distance_mm = std::min(distance_mm, std::hypot(compute_distance(point, nearest), height_mm));
    }
  }
  return distance_mm;
}

}  // namespace

std::vector<HotSpot> find_hot_spots(const std::vector<MapValue>& values, size_t max_count) {
  std::vector<HotSpot> spots;
  // Each spot removes a bounded number of cells, so only that many of the largest can become one.
  constexpr size_t kSpotSide = 2 * kHotSpotRadius + 1;
  std::vector<const MapValue*> peaks(std::min(values.size(), max_count * kSpotSide * kSpotSide));
  std::ranges::partial_sort_copy(values | std::views::transform([](const MapValue& value) { return &value; }),
                                 peaks, [](const MapValue* a, const MapValue* b) {
                                   return a->value > b->value || (a->value == b->value && a < b);
                                 });
  const auto is_near = [](const DensityCell& a, const DensityCell& b) {
    return a.layer == b.layer && std::abs(a.row - b.row) <= kHotSpotRadius &&
           std::abs(a.column - b.column) <= kHotSpotRadius;
  };
  const auto is_taken = [&](const DensityCell& cell) {
    return std::ranges::any_of(spots, [&](const HotSpot& spot) { return is_near(spot.cell, cell); });
  };
  for (const MapValue* const peak : peaks) {
    if (peak->value <= 0 || spots.size() == max_count) break;
    const DensityCell& center = peak->cell;
    if (is_taken(center)) continue;
    HotSpot spot{center};
    for (const auto& [cell, value] :
         select_rows(values, center.layer, center.row - kHotSpotRadius, center.row + kHotSpotRadius))
      spot.value_sum += is_near(cell, center) && !is_taken(cell) ? value : 0;
    spots.push_back(spot);
  }
  return spots;
}

Point3 get_cell_center(const DensityGrid& grid, const DensityCell& cell) {
  const int32_t size_mm = grid.cell_size_mm;
  return {cell.column * size_mm + size_mm / 2, cell.row * size_mm + size_mm / 2,
          grid.layer_elevations_mm[cell.layer]};
}

Json convert_position(const CoordinateConverter& converter, const Point3& position) {
  const ScenarioPoint point = converter.convert_to_scenario({position.x, position.y});
  return {{"x", point.x}, {"y", point.y}, {"z", convert_mm_to_metres(position.z)}};
}

Json locate_cell(const Catalog& catalog, const DensityGrid& grid, const DensityCell& cell) {
  const Point3 center = get_cell_center(grid, cell);
  Json location = convert_position(CoordinateConverter(catalog.frame), center);
  location["near"] = nullptr;
  double min_distance_mm = kMaxLandmarkDistanceMm;
  for (const Catalog::Shape& shape : catalog.shapes) {
    if (shape.kind != Kind::kExit && shape.kind != Kind::kDoor && shape.kind != Kind::kConnector) continue;
    if (!is_in_layer(grid, shape, cell.layer)) continue;
    if (const double distance_mm = measure_distance(shape, center); distance_mm < min_distance_mm) {
      min_distance_mm = distance_mm;
      location["near"] = shape.id;
    }
  }
  return location;
}

std::string describe_location(const Json& location) {
  const std::string position = fmt::format("({}, {}, {})", location["x"].get<double>(),
                                           location["y"].get<double>(), location["z"].get<double>());
  const Json landmark = location.value("near", Json());
  return landmark.is_null() ? position : fmt::format("{} near {}", position, landmark.get<std::string>());
}

std::vector<HotSpot> find_worsened_locations(std::vector<MapValue> changes) {
  // The queue that a closure removes must not cancel the one that it causes nearby.
  std::erase_if(changes, [](const MapValue& change) { return change.value <= 0; });
  std::vector<HotSpot> spots = find_hot_spots(changes, kCandidateCount);
  std::erase_if(spots, [](const HotSpot& spot) { return spot.value_sum < kTicksPerSecond; });
  std::ranges::stable_sort(spots, std::greater(), &HotSpot::value_sum);
  spots.resize(std::min(spots.size(), kWorsenedLocationCount));
  return spots;
}

Json convert_worsened_location(const Catalog& catalog, const DensityGrid& grid, const HotSpot& spot) {
  Json location = locate_cell(catalog, grid, spot.cell);
  location["added_person_seconds"] = std::llround(spot.value_sum / kTicksPerSecond);
  return location;
}

}  // namespace throng
