#include "importer/osm/tiled_area.h"

#include <numeric>

#include "importer/planar.h"
#include "scenario/area.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

constexpr int32_t kMaxTileSideMm = 100'000;
/// A union of more holes costs more than it saves in the levels below.
constexpr size_t kMaxUnitedHoleCount = 3;

/// `ring` without its parts outside `box`.
std::vector<Point2> clip_to_box(std::span<const Point2> ring, const Box2& box) {
  VectorRing points;
  for (const Point2& point : ring) points.push_back(convert_to_vector(point));
  for (const Vector2& axis : {Vector2{1, 0}, Vector2{0, 1}}) {
    points = clip_ring(points, axis, convert_to_vector(box.max).dot(axis));
    points = clip_ring(points, axis * -1, -convert_to_vector(box.min).dot(axis));
  }
  return round_to_millimetres(points);
}

}  // namespace

Area clip_area(const Area& area, const Box2& box) {
  const auto meets_box = [&](const std::vector<Point2>& ring) {
    Box2 ring_box;
    for (const Point2& point : ring) ring_box.add_point(point);
    return ring_box.intersects(box);
  };
  Area nearby;
  for (const Polygon& polygon : area) {
    if (!meets_box(polygon.shell)) continue;
    nearby.push_back({clip_to_box(polygon.shell, box)});
    for (const std::vector<Point2>& hole : polygon.holes) {
      if (meets_box(hole)) nearby.back().holes.push_back(clip_to_box(hole, box));
    }
  }
  return nearby;
}

TiledArea::TiledArea(const Area& area, double inset_mm) {
  if (!area.empty()) add_tiles(area, compute_area_box(area), inset_mm);
  std::vector<Box2> boxes;
  for (const Area& tile : tiles_) boxes.push_back(compute_area_box(tile));
  ThreadPool pool(1);
  index_ = std::make_unique<BoxIndex>(boxes, pool);
}

void TiledArea::add_tiles(const Area& area, const Box2& box, double inset_mm) {
  Area nearby = clip_area(area, box.get_grown(kMillimetresPerMetre));
  const auto is_simple = [](const Polygon& polygon) { return polygon.holes.size() <= kMaxUnitedHoleCount; };
  const bool is_tile = std::max(box.max.x - box.min.x, box.max.y - box.min.y) <= kMaxTileSideMm;
  // The union is empty for a box that lies in a hole, which ends the recursion.
  if (is_tile || std::ranges::all_of(nearby, is_simple)) nearby = unite_polygons(nearby);
  if (nearby.empty()) return;
  if (is_tile) {
    Area tile = intersect_areas(inset_mm > 0 ? buffer_area(nearby, -inset_mm) : nearby, make_box_area(box));
    if (!tile.empty()) tiles_.push_back(std::move(tile));
    return;
  }
  const auto axis = box.max.x - box.min.x > box.max.y - box.min.y ? &Point2::x : &Point2::y;
  Box2 halves[] = {box, box};
  halves[0].max.*axis = halves[1].min.*axis = std::midpoint(box.min.*axis, box.max.*axis);
  for (const Box2& half : halves) add_tiles(nearby, half, inset_mm);
}

Area TiledArea::list_polygons(const Box2& box) const {
  Area polygons;
  index_->visit_boxes(box, [&](uint32_t tile) { append_area(polygons, tiles_[tile]); });
  return polygons;
}

}  // namespace throng
