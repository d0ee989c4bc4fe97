#include "compiler/doors/door_sections.h"

#include <bit>

#include "base/units.h"
#include "compiler/doors/adjacent_limits.h"
#include "compiler/doors/door_groups.h"
#include "compiler/space/surface_outlines.h"
#include "spatial/box_index.h"

namespace throng {
namespace {

constexpr int32_t kPortalToleranceMm = 3;
/// A segment acts on the pedestrians of a connector whose edge is this near.
constexpr int32_t kConnectorRangeMm = 1500;

Box2 get_door_box(const DoorSegment& segment) {
  return make_segment_box(segment.start, segment.end);
}

/// Calls `visit(edge index, common length in mm)` for each side of each portal of `level` along `line`.
template <typename Visitor>
void visit_portals_along(const Mesh& mesh, uint32_t level, const Line& line, const Visitor& visit) {
  const LineFrame frame(line);
  mesh.visit_cells(level, make_segment_box(line[0], line[1]).get_grown(kPortalToleranceMm),
                   [&](uint32_t cell) {
                     for (const Edge& edge : mesh.get_edges(cell)) {
                       const double length_mm =
                           frame.project_near_part({edge.start, edge.end}, kPortalToleranceMm).get_length();
                       if (edge.is_wall() || length_mm <= 0) continue;
                       visit(edge.twin_edge, length_mm);
                       if (mesh.cells[edge.neighbor_cell].surface != level)
                         visit(&edge - mesh.edges.data(), length_mm);
                     }
                   });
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
    index.visit_boxes(get_door_box(segment).get_grown(kConnectorRangeMm), [&](uint32_t end) {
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
  std::ranges::transform(segments, boxes.begin(), get_door_box);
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
      index.visit_boxes(get_door_box(segment).get_grown(DoorSegment::kColorRangeMm), [&](uint32_t other) {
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

std::vector<std::vector<Segment>> list_missing_portals(const Scenario& scenario, const Mesh& mesh,
                                                       std::span<const DoorLine> lines) {
  std::vector<std::vector<Segment>> constraints;
  for (const auto& [door, line, is_on_wall, flow_limit, has_free_end] : lines) {
    const DoorSpec& spec = scenario.doors[door];
    if (!flow_limit && !spec.is_oneway) continue;
    double covered_mm = 0;
    visit_portals_along(mesh, spec.level, line, [&](uint32_t edge, double length_mm) {
      const bool is_whole =
          compute_distance(mesh.edges[edge].start, mesh.edges[edge].end) < length_mm + 2 * kPortalToleranceMm;
      covered_mm += is_whole ? length_mm / 2 : 0;
    });
    if (covered_mm > measure_line(line) - 4 * kPortalToleranceMm) continue;
    constraints.resize(scenario.levels.size());
    constraints[spec.level].push_back({line[0], line[1], {SegmentTag::Kind::kDoor, door}});
  }
  return constraints;
}

void add_door_sections(const Scenario& scenario, const WorldHeader& header, std::span<const DoorLine> lines,
                       MeshArrays& arrays, WorldFileWriter& writer, CompileErrors& errors, ThreadPool& pool) {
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
}

}  // namespace throng
