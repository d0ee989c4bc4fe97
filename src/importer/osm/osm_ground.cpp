#include "importer/osm/osm_ground.h"

#include <map>

#include "base/error.h"
#include "base/parallel.h"
#include "importer/planar.h"
#include "spatial/box_index.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// Gaps between streets, and necks between them, that are narrower than twice this are removed.
constexpr double kCleaningRadiusMm = 500;
constexpr double kSimplificationToleranceMm = 100;
/// GEOS buffers in quadratic time, so the map is cleaned in tiles, each with a margin that is then cut off.
constexpr int32_t kTileSideMm = 500'000;
constexpr int32_t kTileMarginMm = 10'000;

/// The wall stands inside the outline, which streets often touch.
constexpr double kWallInsetMm = 3000;
constexpr double kWallThicknessMm = 1000;
constexpr int kGateCount = 8;
constexpr double kGateHalfWidthMm = 2000;
/// A gate leads to a way at most this much further from the stadium's centre than its furthest corner.
constexpr double kMaxGateReachM = 80;

constexpr double kStairsSampleStepM = 0.25;
constexpr double kMinStairsLengthM = 1.5;
/// From the side of a flight of stairs to any other way.
constexpr double kStairsClearanceM = 0.4;

void append_area(Area& output, const Area& area) {
  output.insert(output.end(), area.begin(), area.end());
}

/// Corridors from the centre of a stadium to the nearest point of a way in each direction.
Area make_gates(const OsmMap& map, const Area& outline) {
  const Point2 center = find_interior_point(outline);
  const auto get_offset = [&](const Point2& point) {
    return convert_to_vector(point) - convert_to_vector(center);
  };
  double reach = 0;
  for (const Point2& corner : outline[0].shell)
    reach = std::max(reach, get_offset(corner).get_length() + kMaxGateReachM);
  std::vector<Point2> candidates;
  for (const OsmWay& way : map.ways) {
    if (!way.properties.is_walkable || way.properties.is_steps) continue;
    std::ranges::copy_if(way.points, std::back_inserter(candidates), [&](const Point2& point) {
      return get_offset(point).get_length() < reach && !contains_point(outline, point);
    });
  }
  std::ranges::stable_sort(candidates, {},
                           [&](const Point2& point) { return get_offset(point).get_length(); });
  Area gates;
  for (int gate = 0; gate < kGateCount; ++gate) {
    const Vector2 direction = make_direction(1.0 * gate / kGateCount);
    const auto target = std::ranges::find_if(candidates, [&](const Point2& point) {
      return get_offset(point).get_unit().dot(direction) > make_direction(0.5 / kGateCount).x;
    });
    if (target != candidates.end())
      append_area(gates, buffer_line(std::array{center, *target}, kGateHalfWidthMm, true));
  }
  return unite_polygons(gates);
}

/// Adds the stadiums to `pieces` and to `ground`, and returns their walls.
Area add_stadiums(const OsmMap& map, Area& pieces, OsmGround& ground) {
  std::vector<OsmStadium> stadiums = map.stadiums;
  std::ranges::stable_sort(stadiums, std::greater(),
                           [](const OsmStadium& stadium) { return measure_area(stadium.outline); });
  Area outlines;
  Area walls;
  for (const auto& [name, outline] : stadiums) {
    const Area inside = buffer_area(outline, -kWallInsetMm - kWallThicknessMm);
    // A stadium is often mapped twice, as its grounds and as its building.
    if (inside.empty() || contains_point(outlines, find_interior_point(outline))) continue;
    const Area gates = make_gates(map, outline);
    append_area(outlines, outline);
    append_area(pieces, inside);
    append_area(pieces, gates);
    append_area(walls, subtract_areas(subtract_areas(buffer_area(outline, -kWallInsetMm), inside), gates));
    ground.stadiums.push_back({name, inside});
  }
  return unite_polygons(walls);
}

/// The union of `pieces` minus `walls`, without narrow gaps and necks.
Area merge_pieces(const Area& pieces, const Area& walls, ThreadPool& pool) {
  std::map<Point2, Area> tiles;
  for (const Polygon& piece : pieces) {
    const Box2 box = compute_area_box({piece}).get_grown(kTileMarginMm);
    const auto get_tile_start = [](int32_t value) {
      return value - (value % kTileSideMm + kTileSideMm) % kTileSideMm;
    };
    for (int32_t x = get_tile_start(box.min.x); x <= box.max.x; x += kTileSideMm) {
      for (int32_t y = get_tile_start(box.min.y); y <= box.max.y; y += kTileSideMm)
        tiles[{x, y}].push_back(piece);
    }
  }
  const std::vector<std::pair<Point2, Area>> jobs(std::make_move_iterator(tiles.begin()),
                                                  std::make_move_iterator(tiles.end()));
  const auto clean_tile = [&](size_t index, Area& output) {
    const auto& [corner, tile_pieces] = jobs[index];
    const Box2 box = {corner, {corner.x + kTileSideMm, corner.y + kTileSideMm}};
    Area area = intersect_areas(tile_pieces, make_box_area(box.get_grown(kTileMarginMm)));
    area = subtract_areas(buffer_area(buffer_area(area, kCleaningRadiusMm), -kCleaningRadiusMm), walls);
    area = buffer_area(buffer_area(area, -kCleaningRadiusMm), kCleaningRadiusMm);
    append_area(output, intersect_areas(simplify_area(area, kSimplificationToleranceMm), make_box_area(box)));
  };
  return unite_polygons(collect_in_parallel<Polygon>(pool, jobs.size(), clean_tile, 1));
}

struct WaySegment {
  const OsmWay* way = nullptr;
  Vector2 from;
  Vector2 to;
  /// Contains the way and the clearance of stairs.
  Box2 box;
};

/// The longest stretch of `segments[index]` that is clear of all other segments, as distances from its start.
std::pair<double, double> find_clear_stretch(const std::vector<WaySegment>& segments,
                                             const BoxIndex& box_index, uint32_t index) {
  const WaySegment& segment = segments[index];
  const OsmWay* way = segment.way;
  const Vector2 from = segment.from;
  const Vector2 to = segment.to;
  std::vector<const WaySegment*> others;
  box_index.visit_boxes(segments[index].box, [&](uint32_t other) {
    if (other != index) others.push_back(&segments[other]);
  });
  const double length = (to - from).get_length();
  std::pair<double, double> best;
  double start = kStairsClearanceM;
  for (int sample = 0; sample * kStairsSampleStepM < length - kStairsClearanceM; ++sample) {
    const double position = sample * kStairsSampleStepM;
    const bool is_blocked = std::ranges::any_of(others, [&](const WaySegment* other) {
      const double distance =
          compute_segment_distance(interpolate_points(from, to, position / length), other->from, other->to);
      return distance < (way->properties.width_m + other->way->properties.width_m) / 2 + kStairsClearanceM;
    });
    if (is_blocked) start = position + kStairsSampleStepM;
    if (position - start > best.second - best.first) best = {start, position};
  }
  return best;
}

/// Replaces the straight stretches of steps that no other way touches by connectors.
void add_stairs(const OsmMap& map, OsmGround& ground, ThreadPool& pool) {
  std::vector<WaySegment> segments;
  std::vector<Box2> boxes;
  for (const OsmWay& way : map.ways) {
    for (size_t i = 1; way.properties.is_walkable && i < way.points.size(); ++i) {
      const auto margin_mm = static_cast<int32_t>(way.properties.width_m * kMillimetresPerMetre);
      boxes.push_back(make_segment_box(way.points[i - 1], way.points[i]).get_grown(margin_mm));
      segments.push_back(
          {&way, convert_to_vector(way.points[i - 1]), convert_to_vector(way.points[i]), boxes.back()});
    }
  }
  const BoxIndex box_index(boxes, pool);

  std::vector<ConnectorSpec> stairs;
  Area cuts;
  std::vector<Point2> probes;
  for (uint32_t index = 0; index < segments.size(); ++index) {
    const auto& [way, from, to, box] = segments[index];
    if (!way->properties.is_steps) continue;
    const auto [start, end] = find_clear_stretch(segments, box_index, index);
    if (end - start < kMinStairsLengthM) continue;
    const Pose pose = {from, (to - from).get_unit()};
    // Simplification may have moved the sides of the way by its tolerance.
    const double half_width =
        way->properties.width_m / 2 - 1.2 * kSimplificationToleranceMm / kMillimetresPerMetre;
    const auto make_rectangle = [&, start = start, end = end](double reach, double margin) {
      return round_to_millimetres(
          pose.make_rectangle(start - reach, -half_width - margin, end + reach, half_width + margin));
    };
    const std::vector<Point2> corners = make_rectangle(0, 0);
    ConnectorSpec& flight = stairs.emplace_back();
    flight.name.id = std::to_string(way->id);
    flight.from = {0, {corners[0], corners[3]}};
    flight.to = {0, {corners[1], corners[2]}};
    cuts.push_back({make_rectangle(0, kStairsClearanceM)});
    std::ranges::copy(make_rectangle(kStairsClearanceM, 0), std::back_inserter(probes));
  }
  const std::vector<bool> is_inside = locate_points(ground.network, probes);
  Area used_cuts;
  for (size_t i = 0; i < stairs.size(); ++i) {
    if (!(is_inside[4 * i] && is_inside[4 * i + 1] && is_inside[4 * i + 2] && is_inside[4 * i + 3])) continue;
    ground.stairs.push_back(stairs[i]);
    used_cuts.push_back(cuts[i]);
  }
  ground.walkable = subtract_areas(ground.network, used_cuts);
}

}  // namespace

OsmGround build_ground(const OsmMap& map) {
  OsmGround ground;
  Area pieces = map.squares;
  for (const OsmWay& way : map.ways) {
    if (!way.properties.is_walkable) continue;
    append_area(pieces, buffer_line(way.points, way.properties.width_m * kMillimetresPerMetre / 2, true));
  }
  const Area walls = add_stadiums(map, pieces, ground);
  ThreadPool pool(get_core_count());
  const Area parts = merge_pieces(pieces, walls, pool);
  if (parts.empty())
    throw InputError("the extract has no street, path or square on which pedestrians may walk");
  ground.network = {std::ranges::max(parts, {}, measure_polygon)};
  ground.dropped_size = measure_area(parts) - measure_area(ground.network);
  std::erase_if(ground.stadiums, [&](const OsmStadium& stadium) {
    return !contains_point(ground.network, find_interior_point(stadium.outline));
  });
  add_stairs(map, ground, pool);
  return ground;
}

}  // namespace throng
