#include "compiler/space/surface_outlines.h"

#include <array>

#include "base/parallel.h"
#include "compiler/space/convex_cells.h"
#include "spatial/box_index.h"
#include "spatial/plane_geometry.h"
#include "world/catalog.h"

namespace throng {
namespace {

using Kind = SegmentTag::Kind;

/// The walkable strip in front of a connector's edge, which bridges the gap of up to 1 cm to its level.
constexpr double kLandingDepthMm = 13;
constexpr double kMinConnectorLengthMm = 20;
/// A zone that is thinner than twice this grows by it, so that no step of a walker passes over it.
constexpr double kZoneMarginMm = 100;

void add_ring(std::span<const Point2> ring, SegmentTag tag, std::vector<Segment>& segments) {
  visit_ring_edges(ring,
                   [&](const Point2& start, const Point2& end) { segments.push_back({start, end, tag}); });
}

void add_area(const Area& area, SegmentTag tag, std::vector<Segment>& segments) {
  visit_rings(area, [&](std::span<const Point2> ring) { add_ring(ring, tag, segments); });
}

/// Whether the corners turn in one direction, and each is at least kMinConnectorLengthMm from the other end.
bool is_convex_connector(const Point2 (&from)[2], const Point2 (&to)[2]) {
  const double from_length = compute_distance(from[0], from[1]);
  const double to_length = compute_distance(to[0], to[1]);
  const auto [min_distance, max_distance] =
      std::minmax({compute_orientation(from[0], from[1], to[1]) / from_length,
                   compute_orientation(from[0], from[1], to[0]) / from_length,
                   compute_orientation(to[1], to[0], from[0]) / to_length,
                   compute_orientation(to[1], to[0], from[1]) / to_length});
  return min_distance >= kMinConnectorLengthMm || max_distance <= -kMinConnectorLengthMm;
}

/// `connector` with `from` and `to` exchanged if `end` is its `to` end, and with the connector on the right
/// of `from_edge`.
Surface orient_connector(Surface connector, uint32_t end) {
  if (end % 2 == 1) {
    std::swap(connector.from_edge, connector.to_edge);
    std::swap(connector.from_elevation_mm, connector.to_elevation_mm);
  }
  if (std::ranges::any_of(connector.to_edge, [&](const Point2& point) {
        return compute_orientation(connector.from_edge[0], connector.from_edge[1], point) > 0;
      })) {
    std::swap(connector.from_edge[0], connector.from_edge[1]);
    std::swap(connector.to_edge[0], connector.to_edge[1]);
  }
  return connector;
}

/// The point of a side of `connector` at which its height over the `from` level reaches `height_mm`.
Point2 find_cutout_corner(const Surface& connector, int side, double height_mm = kHeadroomMm) {
  const Point2& start = connector.from_edge[side];
  const Point2& end = connector.to_edge[side];
  const double fraction = std::max(height_mm, 0.0) /
                          std::max(1, std::abs(connector.to_elevation_mm - connector.from_elevation_mm));
  if (fraction >= 1) return end;
  // The odds of compute_connector_fraction are proportional to the odds of the position along the side.
  const double middle = compute_connector_fraction(connector, interpolate_point(start, end, 0.5));
  const double weight = fraction * (1 - middle);
  return interpolate_point(start, end, weight / (weight + (1 - fraction) * middle));
}

/// `connector` is oriented by orient_connector.
void add_connector_end(const Surface& connector, uint32_t end, std::vector<Segment>& segments) {
  const Point2& first = connector.from_edge[0];
  const Point2& second = connector.from_edge[1];
  add_ring(std::array{first, second, find_cutout_corner(connector, 1), find_cutout_corner(connector, 0)},
           {Kind::kCutout, end}, segments);
  const double scale = kLandingDepthMm / compute_distance(first, second);
  const Point2 offset = round_to_point((first.y - second.y) * scale, (second.x - first.x) * scale);
  const Point2 first_front{first.x + offset.x, first.y + offset.y};
  const Point2 second_front{second.x + offset.x, second.y + offset.y};
  add_ring(std::array{first, second, second_front, first_front}, {Kind::kLanding, end}, segments);
  segments.push_back({first, second, {Kind::kMouth, end}});
  segments.push_back({first_front, second_front, {Kind::kLandingFront, end}});
}

/// The polygons of `area`, with only those of their rings whose boxes meet `box`.
Area select_near_rings(const Area& area, const Box2& box) {
  const auto is_near = [&](const auto& ring) {
    Box2 ring_box;
    for (const Point2& point : ring) ring_box.add_point(point);
    return ring_box.intersects(box);
  };
  Area result;
  for (const Polygon& polygon : area) {
    if (!is_near(polygon.shell)) continue;
    std::ranges::copy_if(polygon.holes, std::back_inserter(result.emplace_back(Polygon{polygon.shell}).holes),
                         is_near);
  }
  return result;
}

/// A cutout keeps this distance from other objects, and leaves ways of twice this width.
constexpr double kCutoutMarginMm = 250;

/// Whether `cutout` would cover a connector's edge, a door, an exit or a start position on `level`, or most
/// of the floor of a zone, a group or a source.
bool covers_object(const Scenario& scenario, uint32_t level, const LevelContents& contents,
                   const Area& cutout) {
  const Area margin = buffer_area(cutout, kCutoutMarginMm);
  const Box2 box = compute_area_box(margin);
  const auto is_covered = [&](const Area& area) {
    const Area near_area = select_near_rings(area, box);
    return !near_area.empty() && !intersect_areas(near_area, margin).empty();
  };
  const auto is_line_covered = [&](const Point2& start, const Point2& end) {
    return make_segment_box(start, end).intersects(box) &&
           is_covered(buffer_line(std::array{start, end}, kCutoutMarginMm, false));
  };
  const auto is_mostly_covered = [&](const auto& spec) {
    if (spec.level != level || !is_covered(spec.area)) return false;
    const Area floor = intersect_areas(
        select_near_rings(scenario.levels[level].walkable, compute_area_box(spec.area)), spec.area);
    return 2 * measure_area(intersect_areas(floor, margin)) > measure_area(floor);
  };
  const auto is_cohort_covered = [&](const CohortSpec& cohort) {
    return is_mostly_covered(cohort) ||
           (cohort.level == level && std::ranges::any_of(cohort.positions, [&](const Point2& position) {
              return is_line_covered(position, {position.x + 1, position.y});
            }));
  };
  const auto is_end_covered = [&](uint32_t end) {
    const auto& edge = get_connector_end(scenario, end).edge;
    return is_line_covered(edge[0], edge[1]);
  };
  const auto is_door_covered = [&](const DoorSpec& door) {
    return door.level == level && is_line_covered(door.line[0], door.line[1]);
  };
  const auto is_exit_covered = [&](const AreaSpec& exit) {
    return exit.level == level && is_covered(exit.area);
  };
  return std::ranges::any_of(contents.connector_ends, is_end_covered) ||
         std::ranges::any_of(scenario.doors, is_door_covered) ||
         std::ranges::any_of(scenario.exits, is_exit_covered) ||
         std::ranges::any_of(scenario.zones, is_mostly_covered) ||
         std::ranges::any_of(scenario.groups, is_cohort_covered) ||
         std::ranges::any_of(scenario.sources, is_cohort_covered);
}

/// Whether `near_floor` has no way round `cutout`. The test without a margin covers ways that are narrower.
bool divides_floor(const Area& near_floor, const Area& cutout) {
  const Area cut_floor = subtract_areas(near_floor, cutout);
  return cut_floor.size() != near_floor.size() ||
         buffer_area(cut_floor, -kCutoutMarginMm).size() != buffer_area(near_floor, -kCutoutMarginMm).size();
}

/// `floor` without the cutouts among `segments`, in which each is four consecutive segments.
Area subtract_cutouts(Area floor, std::span<const Segment> segments) {
  const Box2 box = compute_area_box(floor);
  Area cutout(1);
  for (const Segment& segment : segments) {
    if (segment.tag.kind != Kind::kCutout) continue;
    cutout[0].shell.push_back(segment.start);
    if (cutout[0].shell.size() < 4) continue;
    if (compute_area_box(cutout).intersects(box)) floor = subtract_areas(floor, cutout);
    cutout[0].shell.clear();
  }
  return floor;
}

/// Adds the cutouts of the `connectors` that pass through `level` on their way between two others.
void add_passing_connectors(const Scenario& scenario, uint32_t level, const LevelContents& contents,
                            std::span<const Surface> connectors, std::vector<Segment>& segments,
                            CompileErrors& errors) {
  constexpr double kMaxDetourMm = 5000;
  const LevelSpec& spec = scenario.levels[level];
  for (uint32_t index = 0; index < connectors.size(); ++index) {
    const Surface& connector = connectors[index];
    const auto [min_mm, max_mm] = std::minmax(connector.from_elevation_mm, connector.to_elevation_mm);
    if (spec.elevation_mm <= min_mm || spec.elevation_mm >= max_mm ||
        !is_convex_connector(connector.from_edge, connector.to_edge)) {
      continue;
    }
    const Surface oriented = orient_connector(connector, 0);
    const double height_mm = std::abs(spec.elevation_mm - connector.from_elevation_mm);
    const Area cutout = {{{find_cutout_corner(oriented, 0, height_mm - kHeadroomMm),
                           find_cutout_corner(oriented, 1, height_mm - kHeadroomMm),
                           find_cutout_corner(oriented, 1, height_mm + kHeadroomMm),
                           find_cutout_corner(oriented, 0, height_mm + kHeadroomMm)}}};
    const Area overlap = intersect_areas(select_near_rings(spec.walkable, compute_area_box(cutout)), cutout);
    if (overlap.empty()) continue;
    const Area surroundings = buffer_area(cutout, kMaxDetourMm);
    const Area near_floor = subtract_cutouts(
        intersect_areas(select_near_rings(spec.walkable, compute_area_box(surroundings)), surroundings),
        segments);
    if (divides_floor(near_floor, cutout) || covers_object(scenario, level, contents, cutout)) {
      errors.add_warning(
          scenario.connectors[index].name,
          "the connector passes through level '{}' at {}, where an opening would block a way or cover "
          "another object; agents on the two pass through each other",
          spec.name.id, describe_point(scenario, overlap[0].shell[0]));
    } else {
      add_ring(cutout[0].shell, {Kind::kCutout, 2 * index}, segments);
    }
  }
}

/// The segments that bound the walkable space, which is on their left, and an index on them.
class WallIndex {
 public:
  WallIndex(std::span<const Segment> segments, ThreadPool& pool)
      : walls_(list_walls(segments)), index_(make_segment_boxes(walls_), pool) {}

  /// The points inside walls that are nearest to a protruding corner less than kNarrowPassageMm away.
  std::vector<Point2> find_narrow_points(ThreadPool& pool) const {
    return collect_in_parallel<Point2>(pool, walls_.size() - 1, [&](size_t index, auto& output) {
      const Segment& incoming = walls_[index];
      const Segment& outgoing = walls_[find_next_wall(index)];
      const Point2& corner = incoming.end;
      if (compute_orientation(incoming.start, corner, outgoing.end) >= 0) return;
      index_.visit_boxes(Box2{corner, corner}.get_grown(kNarrowPassageMm), [&](uint32_t wall_index) {
        const Segment& wall = walls_[wall_index];
        if (compute_orientation(wall.start, wall.end, corner) <= 0) return;
        const Point2 foot = find_nearest_point(wall.start, wall.end, corner);
        const double width = compute_distance(corner, foot);
        const auto is_widening = [&](const Point2& neighbor) {
          return static_cast<double>(compute_dot(corner, foot, neighbor)) <
                 kMaxConvergence * width * compute_distance(corner, neighbor);
        };
        if (width < kNarrowPassageMm && is_widening(incoming.start) && is_widening(outgoing.end) &&
            std::min(compute_distance(foot, wall.start), compute_distance(foot, wall.end)) >
                kMinOffset * width) {
          output.push_back(foot);
        }
      });
    });
  }

 private:
  /// The sine of the angle under which a wall still counts as parallel to the opposite one.
  static constexpr double kMaxConvergence = 0.02;
  /// A vertex closer to the foot than this fraction of the width overstates the width by under 0.5%.
  static constexpr double kMinOffset = 0.1;

  /// Ends with an empty segment.
  static std::vector<Segment> list_walls(std::span<const Segment> segments) {
    std::vector<Segment> walls;
    std::ranges::copy_if(segments, std::back_inserter(walls), [](const Segment& segment) {
      return segment.tag.kind == Kind::kFloor || segment.tag.kind == Kind::kCutout;
    });
    walls.push_back({{kMaxCoordinateMm, kMaxCoordinateMm}, {kMaxCoordinateMm, kMaxCoordinateMm}});
    return walls;
  }

  size_t find_next_wall(size_t index) const {
    if (walls_[index + 1].start == walls_[index].end) return index + 1;
    size_t first = index;
    while (walls_[first].start != walls_[index].end) --first;
    return first;
  }

  std::vector<Segment> walls_;
  BoxIndex index_;
};

/// The first and the last vertex of `mouth` in the direction of `edge`.
std::array<Point2, 2> find_mouth_ends(const Point2 (&edge)[2], std::span<const Segment> mouth) {
  std::vector<Point2> points;
  for (const Segment& segment : mouth) points.insert(points.end(), {segment.start, segment.end});
  const auto [first, last] = std::ranges::minmax(
      points, {}, [&](const Point2& point) { return compute_dot(edge[0], edge[1], point); });
  return {first, last};
}

}  // namespace

const AreaSpec& get_area_spec(const Scenario& scenario, uint32_t area) {
  return area < scenario.exits.size() ? scenario.exits[area] : scenario.zones[area - scenario.exits.size()];
}

const ConnectorSpec::End& get_connector_end(const Scenario& scenario, uint32_t end) {
  return end % 2 == 0 ? scenario.connectors[end / 2].from : scenario.connectors[end / 2].to;
}

std::vector<LevelContents> list_level_contents(const Scenario& scenario, CompileErrors& errors) {
  std::vector<LevelContents> levels(scenario.levels.size());
  for (uint32_t index = 0; index < scenario.connectors.size(); ++index) {
    const ConnectorSpec& connector = scenario.connectors[index];
    const Point2(&from)[2] = connector.from.edge;
    const Point2(&to)[2] = connector.to.edge;
    if (is_convex_connector(from, to)) {
      levels[connector.from.level].connector_ends.push_back(2 * index);
      levels[connector.to.level].connector_ends.push_back(2 * index + 1);
      continue;
    }
    errors.add_error(connector.name,
                     "the corners {}, {}, {} and {} do not form a convex quadrilateral at least 2 cm long{}",
                     describe_point(scenario, from[0]), describe_point(scenario, from[1]),
                     describe_point(scenario, to[1]), describe_point(scenario, to[0]),
                     is_convex_connector(from, {to[1], to[0]})
                         ? "; from.edge[i] is joined to to.edge[i], so exchange the two points of one edge"
                         : "");
  }
  for (uint32_t area = 0; area < scenario.exits.size() + scenario.zones.size(); ++area) {
    levels[get_area_spec(scenario, area).level].areas.push_back(area);
  }
  return levels;
}

Outline build_level_outline(const Scenario& scenario, uint32_t level, const LevelContents& contents,
                            std::span<const Surface> connectors, CompileErrors& errors, ThreadPool& pool) {
  std::vector<Segment> segments;
  add_area(scenario.levels[level].walkable, {Kind::kFloor}, segments);
  for (const uint32_t end : contents.connector_ends) {
    add_connector_end(orient_connector(connectors[end / 2], end), end, segments);
  }
  add_passing_connectors(scenario, level, contents, connectors, segments, errors);
  const WallIndex walls(segments, pool);
  segments.insert(segments.end(), contents.constraints.begin(), contents.constraints.end());
  for (const uint32_t area : contents.areas) {
    const Area& shape = get_area_spec(scenario, area).area;
    const bool is_thin_zone = area >= scenario.exits.size() && buffer_area(shape, -kZoneMarginMm).empty();
    add_area(is_thin_zone ? buffer_area(shape, kZoneMarginMm) : shape, {Kind::kArea, area}, segments);
  }
  segments = snap_segments(std::move(segments), walls.find_narrow_points(pool), pool);
  return extract_outline(node_segments(segments, pool));
}

Outline build_connector_outline(const Surface& connector, std::span<const Segment> from_mouth,
                                std::span<const Segment> to_mouth, ThreadPool& pool) {
  std::vector<Segment> segments;
  if (from_mouth.empty() || to_mouth.empty()) return {};
  for (const std::span<const Segment> mouth : {from_mouth, to_mouth}) {
    for (const Segment& segment : mouth) {
      segments.insert(segments.end(), {segment, {segment.start, segment.end, {Kind::kFloor}}});
    }
  }
  const std::array<Point2, 2> from = find_mouth_ends(connector.from_edge, from_mouth);
  const std::array<Point2, 2> to = find_mouth_ends(connector.to_edge, to_mouth);
  for (int side = 0; side < 2; ++side) segments.push_back({from[side], to[side], {Kind::kFloor}});
  return extract_outline(node_segments(segments, pool));
}

}  // namespace throng
