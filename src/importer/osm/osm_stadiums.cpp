#include "importer/osm/osm_stadiums.h"

#include <fmt/format.h>

#include <unordered_set>

#include "importer/planar.h"
#include "scenario/text.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// The wall stands inside the outline, which streets often touch.
constexpr double kWallInsetM = 3;
constexpr double kWallThicknessM = 1;
constexpr int kAssumedGateCount = 8;
/// A single mapped entrance is usually the main one of many.
constexpr size_t kMinMappedGateCount = 2;
constexpr double kGateWidthM = 4;
/// A gate has side walls of its own, which reach this far beyond the stadium's wall.
constexpr double kGateReachM = 1.5;
constexpr double kGateWallM = 0.3;
/// A gate leads to a way at most this far from the stadium.
constexpr int32_t kMaxCorridorLengthMm = 80'000;

/// The nearest point of the boundary of `area`.
Point2 find_boundary_point(const Area& area, const Point2& point) {
  std::pair<int64_t, Point2> best = {INT64_MAX, point};
  visit_area_edges(area, [&](const Point2& start, const Point2& end) {
    const Point2 nearest = find_nearest_point(start, end, point);
    best = std::min(best, {compute_squared_distance(point, nearest), nearest});
  });
  return best.second;
}

/// Points of the level ways on the ground around `stadium`, a few metres apart.
std::vector<Point2> list_way_points(const OsmMap& map, const OsmArea& stadium) {
  constexpr double kSpacingMm = 5000;
  const Box2 box = stadium.box.get_grown(kMaxCorridorLengthMm);
  std::vector<Point2> points;
  for (const OsmWay& way : map.ways) {
    const WayProperties& properties = way.properties;
    if (!properties.is_walkable || properties.kind != WayProperties::Kind::kPath ||
        properties.floors.min != 0)
      continue;
    for (size_t i = 1; i < way.points.size(); ++i) {
      if (!box.intersects(make_segment_box(way.points[i - 1], way.points[i]))) continue;
      const int step_count =
          1 + static_cast<int>(compute_distance(way.points[i - 1], way.points[i]) / kSpacingMm);
      for (int step = 0; step <= step_count; ++step) {
        const Point2 point = interpolate_point(way.points[i - 1], way.points[i], 1.0 * step / step_count);
        if (box.intersects({point, point}) && !contains_point(stadium.outline, point))
          points.push_back(point);
      }
    }
  }
  return points;
}

/// The sum of the capacities of `parts`, without those inside another that has one.
std::optional<double> sum_capacities(std::span<const OsmArea* const> parts) {
  std::optional<double> total;
  Area outlines;
  for (const OsmArea* part : parts) {
    if (!part->capacity || contains_point(outlines, find_interior_point(part->outline))) continue;
    append_area(outlines, part->outline);
    total = total.value_or(0) + *part->capacity;
  }
  return total;
}

class StadiumBuilder {
 public:
  StadiumBuilder(const OsmMap& map, WalledStadium& stadium, FloorPieces& ground)
      : map_(map), stadium_(stadium), ground_(ground), way_points_(list_way_points(map, *stadium.area)) {}

  void build_stadium(ImportSummary& summary) {
    const std::string name = quote_text(stadium_.area->name);
    std::vector<Point2> closed_entrances;
    for (const auto& [id, point] : list_entrances(summary)) {
      const NodeProperties node = map_.get_node_properties(id);
      if (node.blocks_pedestrians) {
        summary.add_note("left out: a stadium's entrances that are locked or private",
                         fmt::format("node {}", id));
        closed_entrances.push_back(point);
        continue;
      }
      if (!node.opening_width_m)
        summary.add_note(fmt::format("assumed: {} m for a stadium's entrance without 'width'", kGateWidthM),
                         fmt::format("node {}", id));
      if (!add_gate(point, node.opening_width_m.value_or(kGateWidthM)))
        summary.add_note("left out: a stadium's entrances that overlap another or have no way nearby",
                         fmt::format("node {}", id));
    }
    if (const size_t mapped_count = stadium_.gates.size();
        mapped_count == 0 || mapped_count + closed_entrances.size() < kMinMappedGateCount) {
      // No assumed gate replaces a closed entrance.
      for (const Point2& point : closed_entrances)
        append_area(approaches_,
                    make_box_area(Box2{point, point}.get_grown(kGateWidthM * kMillimetresPerMetre)));
      add_assumed_gates();
      summary.add_note(
          fmt::format("assumed: gates of {} m for a stadium whose entrances are not mapped", kGateWidthM),
          fmt::format("{} for {}", stadium_.gates.size() - mapped_count, name));
    }
    const Area outside = buffer_area(stadium_.area->outline, -kWallInsetM * kMillimetresPerMetre);
    Area walls = subtract_areas(outside, stadium_.inside);
    append_area(walls, frames_);
    append_area(ground_.cuts, subtract_areas(walls, openings_));
    add_assumed_surface(stadium_.inside);
  }

 private:
  /// Those of the stadium's outline. If it has too few, also those of its parts, each at the nearest point of
  /// the outline.
  std::vector<std::pair<int64_t, Point2>> list_entrances(ImportSummary& summary) const {
    std::vector<std::pair<int64_t, Point2>> entrances;
    std::unordered_set<int64_t> ids;
    const auto is_new_entrance = [&](int64_t id) {
      return map_.get_node_properties(id).is_entrance && ids.insert(id).second;
    };
    for (const auto& [id, point] : stadium_.area->nodes) {
      if (is_new_entrance(id)) entrances.emplace_back(id, point);
    }
    const bool has_own_entrances = entrances.size() >= kMinMappedGateCount;
    for (const OsmArea* part : stadium_.parts) {
      for (const auto& [id, point] : part->nodes) {
        if (!is_new_entrance(id)) continue;
        summary.add_note(
            has_own_entrances
                ? "ignored: the entrances of a stadium inside another that has its own"
                : "changed: the entrances of a stadium inside another move to the outer one's wall",
            fmt::format("node {}", id));
        if (!has_own_entrances)
          entrances.emplace_back(id, find_boundary_point(stadium_.area->outline, point));
      }
    }
    return entrances;
  }

  /// Fences divide `surface` only within mapped areas.
  void add_assumed_surface(const Area& surface) {
    append_area(ground_.strips, surface);
    const Box2 box = compute_area_box(surface);
    Area mapped;
    for (const OsmArea& area : map_.areas) {
      if (area.floors.min == 0 && area.box.intersects(box)) append_area(mapped, area.outline);
    }
    append_area(ground_.fence_gaps, subtract_areas(surface, mapped));
  }

  void add_assumed_gates() {
    const Vector2 center = convert_to_vector(find_interior_point(stadium_.inside));
    for (int gate = 0; gate < kAssumedGateCount; ++gate) {
      const Pose ray = {center, make_direction(1.0 * gate / kAssumedGateCount)};
      // Near points come first, and a metre beside the ray counts as two along it.
      std::vector<std::pair<double, Point2>> candidates;
      for (const Point2& point : way_points_) {
        const Vector2 offset = ray.convert_to_local(convert_to_vector(point));
        if (offset.get_unit().x > make_direction(0.5 / kAssumedGateCount).x)
          candidates.emplace_back(offset.x + 2 * std::abs(offset.y), point);
      }
      std::ranges::sort(candidates);
      for (const auto& [distance_m, point] : candidates) {
        if (add_gate(point, kGateWidthM)) break;
      }
    }
  }

  /// Adds a gate at right angles to the wall, where that is nearest to `point`.
  bool add_gate(const Point2& point, double width_m) {
    const Vector2 origin = convert_to_vector(find_boundary_point(stadium_.inside, point));
    const Pose pose = {origin, (convert_to_vector(point) - origin).get_unit()};
    const auto make_rectangle = [&](double reach_m, double half_width_m) {
      return Polygon{round_to_millimetres(
          pose.make_rectangle(-reach_m, -half_width_m, kWallThicknessM + reach_m, half_width_m))};
    };
    const Polygon approach = make_rectangle(kGateReachM + width_m, width_m / 2 + 1);
    if (way_points_.empty() || !intersect_areas({approach}, approaches_).empty()) return false;
    approaches_.push_back(approach);
    frames_.push_back(make_rectangle(kGateReachM, width_m / 2 + kGateWallM));
    openings_.push_back(make_rectangle(kGateReachM + kGateWallM, width_m / 2));
    const Point2 front =
        round_to_millimetres(pose.transform_point(kWallThicknessM + kGateReachM + width_m / 2, 0));
    const Point2 target = std::ranges::min(
        way_points_, {}, [&](const Point2& other) { return compute_squared_distance(other, front); });
    Area corridor = buffer_line(std::array{front, target},
                                std::max(width_m, kGateWidthM) / 2 * kMillimetresPerMetre, true);
    corridor.push_back(approach);
    add_assumed_surface(corridor);
    DoorSpec& gate = stadium_.gates.emplace_back();
    // The stadium is on the left of the line.
    gate.is_oneway = true;
    for (const int side : {0, 1})
      gate.line[side] = round_to_millimetres(
          pose.transform_point(kWallThicknessM / 2, (side - 0.5) * (width_m + kGateWallM)));
    return true;
  }

  const OsmMap& map_;
  WalledStadium& stadium_;
  FloorPieces& ground_;
  std::vector<Point2> way_points_;
  Area approaches_;
  Area frames_;
  Area openings_;
};

}  // namespace

std::vector<WalledStadium> add_stadiums(const OsmMap& map, WalkLayout& layout, ImportSummary& summary) {
  std::vector<const OsmArea*> areas;
  for (const OsmArea& area : map.stadiums) areas.push_back(&area);
  std::ranges::stable_sort(areas, std::greater(),
                           [](const OsmArea* area) { return measure_area(area->outline); });
  std::vector<WalledStadium> stadiums;
  for (const OsmArea* area : areas) {
    if (area->outline.empty()) continue;
    // A stadium is often mapped twice, as its grounds and as its building.
    const Point2 center = find_interior_point(area->outline);
    const auto outer = std::ranges::find_if(stadiums, [&](const WalledStadium& stadium) {
      return contains_point(stadium.area->outline, center);
    });
    if (outer != stadiums.end()) {
      outer->parts.push_back(area);
      continue;
    }
    Area inside = buffer_area(area->outline, -(kWallInsetM + kWallThicknessM) * kMillimetresPerMetre);
    if (!inside.empty()) stadiums.push_back({area, std::move(inside)});
  }
  for (WalledStadium& stadium : stadiums) {
    stadium.capacity = stadium.area->capacity ? stadium.area->capacity : sum_capacities(stadium.parts);
    if (!stadium.parts.empty()) {
      summary.add_note("assumed: stadiums inside another are part of it",
                       fmt::format("{} in {}", stadium.parts.size(), quote_text(stadium.area->name)));
    }
    StadiumBuilder(map, stadium, layout.floors[0]).build_stadium(summary);
  }
  return stadiums;
}

}  // namespace throng
