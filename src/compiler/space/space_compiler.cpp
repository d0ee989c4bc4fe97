#include "compiler/space/space_compiler.h"

#include <bit>

#include "base/units.h"
#include "compiler/doors/adjacent_limits.h"
#include "compiler/doors/door_groups.h"
#include "compiler/doors/exit_borders.h"
#include "compiler/space/mesh_builder.h"
#include "compiler/space/surface_outlines.h"
#include "routing/route_graph.h"
#include "spatial/box_index.h"
#include "world/mesh_walk.h"

namespace throng {
namespace {

constexpr int32_t kRoundingMm = 3;
/// The end of a door is joined to a wall that is at most this far away, or too near for routes to pass.
constexpr uint32_t kMinDoorGapMm = 300;
/// A segment acts on the pedestrians of a connector whose edge is this near.
constexpr int32_t kConnectorRangeMm = 1500;

Box2 make_box(const DoorSegment& segment) {
  return make_segment_box(segment.start, segment.end);
}

/// Calls `visit(edge index, common length in mm)` for each side of each portal of `level` along `line`.
template <typename Visitor>
void visit_portals_along(const Mesh& mesh, uint32_t level, const Line& line, const Visitor& visit) {
  const LineFrame frame(line);
  mesh.visit_cells(level, make_segment_box(line[0], line[1]).get_grown(kRoundingMm), [&](uint32_t cell) {
    for (const Edge& edge : mesh.get_edges(cell)) {
      const double length_mm = frame.project_near_part({edge.start, edge.end}, kRoundingMm).get_length();
      if (edge.is_wall() || length_mm <= 0) continue;
      visit(edge.twin_edge, length_mm);
      if (mesh.cells[edge.neighbor_cell].surface != level) visit(&edge - mesh.edges.data(), length_mm);
    }
  });
}

/// Route choice compares the capacities of portals, so a limited or one-way door must consist of whole ones.
/// Returns the lines of those that do not, by level, or nothing when there is none.
std::vector<std::vector<Segment>> list_missing_portals(const Scenario& scenario, const Mesh& mesh,
                                                       std::span<const DoorLine> lines) {
  std::vector<std::vector<Segment>> constraints;
  for (const auto& [door, line, is_on_wall, flow_limit, has_free_end] : lines) {
    const DoorSpec& spec = scenario.doors[door];
    if (!flow_limit && !spec.is_oneway) continue;
    double covered_mm = 0;
    visit_portals_along(mesh, spec.level, line, [&](uint32_t edge, double length_mm) {
      const bool is_whole =
          compute_distance(mesh.edges[edge].start, mesh.edges[edge].end) < length_mm + 2 * kRoundingMm;
      covered_mm += is_whole ? length_mm / 2 : 0;
    });
    if (covered_mm > measure_line(line) - 4 * kRoundingMm) continue;
    constraints.resize(scenario.levels.size());
    constraints[spec.level].push_back({line[0], line[1], {SegmentTag::Kind::kDoor, door}});
  }
  return constraints;
}

/// An exit that reaches a few centimetres through a wall has a long portal that bodies can cross only at a
/// doorway. Adds that part to `constraints`, so that routes lead to it and not to the wall beside it.
void add_usable_exit_portals(const Scenario& scenario, const Mesh& mesh, uint32_t radius_mm,
                             std::vector<std::vector<Segment>>& constraints) {
  constexpr double kMaxUnusableMm = 600;
  ExitBorders borders(scenario, mesh, radius_mm);
  for (uint32_t exit = 0; exit < scenario.exits.size(); ++exit) {
    for (const ExitBorder& border : borders.get_borders(exit)) {
      for (const auto& [line, usable_line, cell, source_cell, is_shared] : border.portals) {
        if (usable_line[0] == usable_line[1] ||
            measure_line(line) < measure_line(usable_line) + kMaxUnusableMm)
          continue;
        constraints.resize(scenario.levels.size());
        constraints[scenario.exits[exit].level].push_back(
            {usable_line[0], usable_line[1], {SegmentTag::Kind::kDoor}});
      }
    }
  }
}

/// The lines from the ends of `walls` to other walls that are shorter than `max_gap_mm` and cross `border`.
std::vector<Line> list_crossing_gaps(std::span<const Line> walls, const Line& border, int32_t max_gap_mm) {
  const LineFrame frame(border);
  std::vector<Line> gaps;
  for (const Line& wall : walls) {
    std::optional<Line> shortest;
    for (const Line& other : walls) {
      const Line gap = {wall[0], find_nearest_point(other[0], other[1], wall[0])};
      const auto [right_mm, left_mm] =
          std::minmax({frame.measure_across(gap[0]), frame.measure_across(gap[1])});
      if (measure_line(gap) < (shortest ? measure_line(*shortest) : max_gap_mm) && right_mm < -kRoundingMm &&
          left_mm > kRoundingMm && compute_orientation(other[0], other[1], gap[0]) > 0 &&
          (compute_orientation(gap[0], gap[1], border[0]) > 0) !=
              (compute_orientation(gap[0], gap[1], border[1]) > 0)) {
        shortest = gap;
      }
    }
    if (shortest) gaps.push_back(*shortest);
  }
  return gaps;
}

/// Routes know the width of a gap only from the portals along it, and the triangulation has none where the
/// border of an exit or a zone runs through the gap. Adds those under `max_gap_mm` to `constraints`.
void add_gap_portals(const Mesh& mesh, uint32_t level_count, int32_t max_gap_mm,
                     std::vector<std::vector<Segment>>& constraints) {
  for (const Edge& edge : mesh.edges) {
    if (edge.is_wall() || !enters_area(mesh, edge)) continue;
    const uint32_t level = mesh.cells[edge.neighbor_cell].surface;
    const Line border = {edge.start, edge.end};
    const LineFrame frame(border);
    std::vector<Line> walls;
    mesh.visit_cells(level, make_segment_box(edge.start, edge.end).get_grown(max_gap_mm), [&](uint32_t cell) {
      for (const Edge& wall : mesh.get_edges(cell)) {
        if (wall.is_wall() &&
            frame.project_near_part({wall.start, wall.end}, max_gap_mm).get_length() >= -max_gap_mm)
          walls.push_back({wall.start, wall.end});
      }
    });
    for (const Line& gap : list_crossing_gaps(walls, border, max_gap_mm)) {
      const uint32_t cell = mesh.find_cell(level, get_midpoint(gap));
      // Only the narrowest line of a gap has no wall nearer than its ends.
      if (cell == kNoIndex ||
          2 * measure_wall_distance(mesh, cell, get_midpoint(gap), static_cast<float>(max_gap_mm)) <
              measure_line(gap) - kRoundingMm) {
        continue;
      }
      constraints.resize(level_count);
      constraints[level].push_back({gap[0], gap[1], {SegmentTag::Kind::kDoor}});
    }
  }
}

/// Sets Edge::flow_limit_milli of the portals under `segment`.
void limit_portals(const DoorSegment& segment, const Mesh& mesh, std::span<Edge> edges) {
  const Line line = {segment.start, segment.end};
  const double limit_milli = segment.max_flow * 1000 * kMillimetresPerMetre / measure_line(line);
  visit_portals_along(mesh, segment.level, line, [&](uint32_t index, double length_mm) {
    Edge& edge = edges[index];
    if (2 * length_mm < compute_distance(edge.start, edge.end)) return;
    const auto limit = static_cast<uint32_t>(std::max(std::round(limit_milli), 1.0));
    edge.flow_limit_milli = edge.flow_limit_milli == 0 ? limit : std::min(edge.flow_limit_milli, limit);
  });
}

/// Sets Edge::opposes_door of the portals under `line`, which is a fitted part of the one-way `door`.
void mark_opposed_portals(const DoorSpec& door, const Line& line, const Mesh& mesh, std::span<Edge> edges) {
  const LineFrame frame({door.line[0], door.line[1]});
  visit_portals_along(mesh, door.level, line, [&](uint32_t index, double length_mm) {
    Edge& edge = edges[index];
    if (2 * length_mm >= compute_distance(edge.start, edge.end) &&
        frame.measure_along(edge.end) < frame.measure_along(edge.start))
      edge.opposes_door = 1;
  });
}

/// Whether `segment` is in front of `edge` of a connector whose other edge is `far_edge`, so that it cannot
/// pass above or below the connector.
bool is_in_front(const DoorSegment& segment, const Point2 (&edge)[2], const Point2 (&far_edge)[2]) {
  constexpr double kToleranceMm = 50;
  const LineFrame frame({edge[0], edge[1]});
  const double sign = frame.measure_across(far_edge[0]) > 0 ? 1 : -1;
  return sign * frame.measure_across(segment.start) < kToleranceMm &&
         sign * frame.measure_across(segment.end) < kToleranceMm;
}

/// Sets the range of each of `segments` in the result.
std::vector<uint32_t> list_segment_surfaces(const Scenario& scenario, std::span<DoorSegment> segments,
                                            ThreadPool& pool) {
  std::vector<Box2> boxes;
  for (const ConnectorSpec& connector : scenario.connectors) {
    for (const ConnectorSpec::End& end : {connector.from, connector.to})
      boxes.push_back(make_segment_box(end.edge[0], end.edge[1]));
  }
  const BoxIndex index(boxes, pool);
  std::vector<uint32_t> surfaces;
  for (DoorSegment& segment : segments) {
    segment.first_surface = surfaces.size();
    surfaces.push_back(segment.level);
    index.visit_boxes(make_box(segment).get_grown(kConnectorRangeMm), [&](uint32_t end) {
      const ConnectorSpec::End& near_end = get_connector_end(scenario, end);
      const uint32_t surface = scenario.levels.size() + end / 2;
      if (near_end.level == segment.level &&
          std::ranges::count(std::span(surfaces).subspan(segment.first_surface), surface) == 0 &&
          is_in_front(segment, near_end.edge, get_connector_end(scenario, end ^ 1).edge)) {
        surfaces.push_back(surface);
      }
    });
    segment.surface_count = surfaces.size() - segment.first_surface;
  }
  return surfaces;
}

/// Joins `groups`, and gives each the first color that no earlier one in range has.
std::vector<DoorSegment> color_groups(const Scenario& scenario, std::vector<DoorGroup> groups,
                                      ThreadPool& pool) {
  // A door that only counts must not change the permits of others.
  std::ranges::stable_partition(
      groups, [](const DoorGroup& group) { return std::ranges::any_of(group, &DoorSegment::is_limited); });
  std::vector<DoorSegment> segments;
  for (const DoorGroup& group : groups) segments.insert(segments.end(), group.begin(), group.end());
  std::vector<Box2> boxes(segments.size());
  std::ranges::transform(segments, boxes.begin(), make_box);
  const BoxIndex index(boxes, pool);
  const auto get_elevation = [&](const DoorSegment& segment) {
    return scenario.levels[segment.level].elevation_mm;
  };
  const std::vector<uint32_t> surfaces = list_segment_surfaces(scenario, segments, pool);
  const auto get_surfaces = [&](const DoorSegment& segment) {
    return std::span(surfaces).subspan(segment.first_surface, segment.surface_count);
  };
  // A pedestrian on a connector is in range of the segments at both ends, whatever its rise.
  const auto is_in_vertical_range = [&](const DoorSegment& segment, const DoorSegment& other) {
    const auto own_surfaces = get_surfaces(segment);
    return std::abs(get_elevation(other) - get_elevation(segment)) < kConnectorRangeMm ||
           std::ranges::find_first_of(own_surfaces, get_surfaces(other)) != own_surfaces.end();
  };
  for (size_t first = 0; const DoorGroup& group : groups) {
    uint32_t used_colors = 0;
    for (const DoorSegment& segment : std::span(segments).subspan(first, group.size())) {
      index.visit_boxes(make_box(segment).get_grown(DoorSegment::kColorRangeMm), [&](uint32_t other) {
        if (other < first && is_in_vertical_range(segment, segments[other]))
          used_colors |= 1U << segments[other].color;
      });
    }
    const size_t color = std::countr_one(used_colors);
    for (DoorSegment& segment : std::span(segments).subspan(first, group.size()))
      segment.color = color < DoorSegment::kColorCount ? color : first % DoorSegment::kColorCount;
    first += group.size();
  }
  std::vector<DoorSegment> sorted;
  for (const uint32_t segment : index.get_curve_order()) sorted.push_back(segments[segment]);
  return sorted;
}

}  // namespace

void add_space_sections(const Scenario& scenario, const WorldHeader& header, WorldFileWriter& writer,
                        CompileErrors& errors, ThreadPool& pool) {
  MeshArrays arrays = build_mesh(scenario, header.closables, {}, errors, pool);
  const auto max_gap_mm =
      static_cast<int32_t>(std::max(kMinDoorGapMm, compute_min_gap_mm(header.max_radius_mm)));
  const std::vector<DoorLine> lines = fit_door_lines(scenario, arrays.get_view(), max_gap_mm, errors, pool);
  auto constraints = list_missing_portals(scenario, arrays.get_view(), lines);
  add_usable_exit_portals(scenario, arrays.get_view(), header.min_radius_mm, constraints);
  add_gap_portals(arrays.get_view(), header.level_count, max_gap_mm, constraints);
  if (!constraints.empty()) arrays = build_mesh(scenario, header.closables, constraints, errors, pool);

  const Mesh mesh = arrays.get_view();
  auto [groups, fronts] = list_door_groups(scenario, header, mesh, lines, errors);
  std::vector<DoorSegment> segments = color_groups(scenario, std::move(groups), pool);
  mark_adjacent_limits(mesh, segments, pool);
  for (const DoorSegment& segment : segments) {
    if (segment.is_limited) limit_portals(segment, mesh, arrays.edges);
  }
  for (const DoorLine& line : lines) {
    const DoorSpec& door = scenario.doors[line.door];
    if (door.is_oneway) mark_opposed_portals(door, line.line, mesh, arrays.edges);
  }
  writer.add_section(Doors::kSurfaceSection, list_segment_surfaces(scenario, segments, pool));
  writer.add_section(Doors::kSegmentSection, std::move(segments));
  writer.add_section(Doors::kFrontSection, std::move(fronts));
  add_mesh_sections(std::move(arrays), writer);
}

}  // namespace throng
