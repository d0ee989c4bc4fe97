#include "importer/osm/osm_surfaces.h"

#include "base/parallel.h"
#include "importer/osm/stretch_finder.h"
#include "importer/planar.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// Gaps between ways that are narrower than twice this are filled.
constexpr double kClosingRadiusMm = 250;
/// Necks narrower than twice this are removed. A body passes those that remain.
constexpr double kOpeningRadiusMm = 220;
constexpr double kSimplificationToleranceMm = 30;
constexpr double kFenceHalfThicknessMm = 100;
/// GEOS buffers in quadratic time, so the map is cleaned in tiles, each with a margin that is then cut off.
constexpr int32_t kTileSideMm = 500'000;
constexpr int32_t kTileMarginMm = 10'000;

struct FloorTile {
  Area strips;
  Area areas;
  Area cuts;
  Area landings;
  Area fences;
  Area fence_gaps;
  /// The strips of floors that leave no headroom, such as the landings of a staircase on a platform.
  Area low_ceilings;
};

using FloorTiles = std::map<std::pair<Floor, Point2>, FloorTile>;

/// Adds each of `polygons` to the `member` of the tiles that it concerns; with `is_walkable`, of new ones
/// too.
void distribute_polygons(FloorTiles& tiles, Floor floor, const Area& polygons, Area FloorTile::* member,
                         bool is_walkable) {
  const auto get_tile_start = [](int32_t value) {
    return value - (value % kTileSideMm + kTileSideMm) % kTileSideMm;
  };
  for (const Polygon& polygon : polygons) {
    const Box2 box = compute_area_box({polygon}).get_grown(kTileMarginMm);
    for (int32_t x = get_tile_start(box.min.x); x <= box.max.x; x += kTileSideMm) {
      for (int32_t y = get_tile_start(box.min.y); y <= box.max.y; y += kTileSideMm) {
        if (is_walkable || tiles.contains({floor, {x, y}}))
          (tiles[{floor, {x, y}}].*member).push_back(polygon);
      }
    }
  }
}

Area merge_tile(const FloorTile& tile, const Box2& box) {
  Area area = tile.low_ceilings.empty() ? tile.areas : subtract_areas(tile.areas, tile.low_ceilings);
  append_area(area, tile.strips);
  area = intersect_areas(area, make_box_area(box.get_grown(kTileMarginMm)));
  area = simplify_area(buffer_area(buffer_area(area, kClosingRadiusMm), -kClosingRadiusMm),
                       kSimplificationToleranceMm);
  append_area(area, tile.landings);
  Area cuts = tile.cuts;
  if (!tile.fences.empty()) append_area(cuts, subtract_areas(tile.fences, tile.fence_gaps));
  area = buffer_area(buffer_area(subtract_areas(area, cuts), -kOpeningRadiusMm), kOpeningRadiusMm);
  // A mitre may have grown back into a cut.
  area = subtract_areas(area, cuts);
  append_area(area, tile.landings);
  return intersect_areas(area, make_box_area(box));
}

}  // namespace

FloorAreas merge_floors(const OsmMap& map, const WalkLayout& layout, ThreadPool& pool) {
  FloorTiles tiles;
  for (const OsmArea& area : map.areas)
    distribute_polygons(tiles, area.floors.min, area.outline, &FloorTile::areas, true);
  for (const auto& [floor, pieces] : layout.floors) {
    distribute_polygons(tiles, floor, pieces.strips, &FloorTile::strips, true);
    distribute_polygons(tiles, floor, pieces.landings, &FloorTile::landings, true);
    distribute_polygons(tiles, floor, pieces.cuts, &FloorTile::cuts, false);
    distribute_polygons(tiles, floor, pieces.fence_gaps, &FloorTile::fence_gaps, false);
    for (const auto& [other_floor, other] : layout.floors) {
      if (other_floor != floor && std::abs(other_floor - floor) < kMinHeadroomMm &&
          other_floor % kStoreyHeightMm != 0)
        distribute_polygons(tiles, floor, other.strips, &FloorTile::low_ceilings, false);
    }
  }
  for (const OsmFence& fence : map.fences)
    distribute_polygons(tiles, fence.floor, buffer_line(fence.points, kFenceHalfThicknessMm, true),
                        &FloorTile::fences, false);

  std::vector<const FloorTiles::value_type*> jobs;
  for (const auto& entry : tiles) jobs.push_back(&entry);
  const auto merge_job = [&](size_t index, std::vector<Area>& output) {
    const Point2& corner = jobs[index]->first.second;
    output.push_back(
        merge_tile(jobs[index]->second, {corner, {corner.x + kTileSideMm, corner.y + kTileSideMm}}));
  };
  FloorAreas floors;
  for (size_t index = 0; const Area& area : collect_in_parallel<Area>(pool, jobs.size(), merge_job, 1))
    append_area(floors[jobs[index++]->first.first], area);
  for (auto& [floor, area] : floors) area = unite_polygons(area);
  std::erase_if(floors, [](const auto& entry) { return entry.second.empty(); });
  return floors;
}

}  // namespace throng
