#include "exporter/level_area.h"

#include <algorithm>

#include "scenario/area.h"

namespace throng {
namespace {

bool is_part_of_level(const Catalog::Shape& shape, uint32_t level) {
  if (shape.kind != Catalog::Shape::Kind::kLevel && shape.kind != Catalog::Shape::Kind::kConnector)
    return false;
  if (level == kNoIndex) return true;
  if (shape.level != level || shape.rings.empty()) return false;
  const std::vector<Point3>& shell = shape.rings.front();
  return std::ranges::all_of(shell, [&](const Point3& point) { return point.z == shell.front().z; });
}

}  // namespace

Area compute_level_area(const Catalog& catalog, uint32_t level) {
  std::vector<Polygon> polygons;
  for (const Catalog::Shape& shape : catalog.shapes) {
    if (!is_part_of_level(shape, level)) continue;
    for (const std::vector<Point3>& ring : shape.rings) {
      std::vector<Point2> points;
      for (const Point3& point : ring) points.push_back({point.x, point.y});
      const bool is_shell = &ring == &shape.rings.front() || measure_ring(points) > 0;
      (is_shell ? polygons.emplace_back().shell : polygons.back().holes.emplace_back()) = std::move(points);
    }
  }
  return unite_polygons(polygons);
}

}  // namespace throng
