#include "exporter/road_levels.h"

#include <algorithm>
#include <cmath>

#include "spatial/box_tree.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// Exceeds the distance of every lane and turn from the centre line of its road.
constexpr int32_t kSearchRadiusMm = 200'000;

}  // namespace

RoadLevels::RoadLevels(const Catalog& catalog, int32_t elevation_mm) {
  std::vector<Box2> boxes;
  for (const Catalog::Shape& shape : catalog.shapes) {
    if (shape.kind != Catalog::Shape::Kind::kRoad ||
        catalog.levels.at(shape.level).elevation_mm != elevation_mm)
      continue;
    for (const std::vector<Point3>& line : shape.rings) {
      for (size_t index = 1; index < line.size(); ++index) {
        const Point3& from = line[index - 1];
        const Point3& to = line[index];
        segments_.push_back({{from.x, from.y}, {to.x, to.y}, shape.level});
        boxes.push_back(
            {{std::min(from.x, to.x) - kSearchRadiusMm, std::min(from.y, to.y) - kSearchRadiusMm},
             {std::max(from.x, to.x) + kSearchRadiusMm, std::max(from.y, to.y) + kSearchRadiusMm}});
      }
    }
  }
  nodes_ = BoxTree::build_nodes(std::move(boxes));
}

uint32_t RoadLevels::find_level(Point2 point) const {
  std::pair<double, uint32_t> nearest{INFINITY, kNoIndex};
  BoxTree(nodes_, segments_.size()).visit_items({point, point}, 0, segments_.size(), [&](uint32_t index) {
    const auto& [from, to, level] = segments_[index];
    nearest = std::min(nearest, {compute_distance(point, find_nearest_point(from, to, point)), level});
  });
  return nearest.second;
}

}  // namespace throng
