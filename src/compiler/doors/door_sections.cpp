#include "compiler/doors/door_sections.h"

#include <array>

#include "base/units.h"
#include "compiler/doors/door_groups.h"
#include "compiler/doors/exit_tiles.h"
#include "compiler/doors/limit_counters.h"
#include "compiler/space/surface_outlines.h"
#include "spatial/box_index.h"

namespace throng {
namespace {

constexpr int32_t kPortalToleranceMm = 3;
/// A segment acts on the pedestrians of a connector whose edge is this near.
constexpr int32_t kConnectorRangeMm = 1500;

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

/// Sets Edge::flow_limit_milli of the portals under the limited `pieces`. The lines of one row all get its
/// mean, which makes them one passage: routes to a single leaf would lead people past the others.
void limit_portals(std::span<const DoorPiece> pieces, std::span<const TokenBucket> buckets, const Mesh& mesh,
                   std::span<Edge> edges) {
  struct FlowSum {
    double flow = 0;
    double length_mm = 0;
  };
  const auto get_row = [&](const DoorPiece& piece) {
    return buckets[piece.bucket].row != kNoIndex ? buckets[piece.bucket].row : piece.bucket;
  };
  std::vector<FlowSum> row_sums(buckets.size());
  for (const DoorPiece& piece : pieces) {
    if (!piece.is_limited() || piece.scope == DoorSegment::Scope::kLeaving) continue;
    row_sums[get_row(piece)].flow += piece.flow;
    row_sums[get_row(piece)].length_mm += compute_distance(piece.start, piece.end);
  }
  for (const DoorPiece& piece : pieces) {
    if (!piece.is_limited()) continue;
    const Line line = {piece.start, piece.end};
    const FlowSum sum = piece.scope == DoorSegment::Scope::kLeaving ? FlowSum{piece.flow, measure_line(line)}
                                                                    : row_sums[get_row(piece)];
    const double limit_milli = sum.flow * 1000 * kMillimetresPerMetre / sum.length_mm;
    visit_portals_along(mesh, piece.level, line, [&](uint32_t index, double length_mm) {
      Edge& edge = edges[index];
      if (2 * length_mm < compute_distance(edge.start, edge.end)) return;
      const auto limit = static_cast<uint32_t>(std::max(std::round(limit_milli), 1.0));
      edge.flow_limit_milli = edge.flow_limit_milli == 0 ? limit : std::min(edge.flow_limit_milli, limit);
    });
  }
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
std::vector<uint32_t> list_segment_surfaces(const Scenario& scenario, std::span<DoorPiece> segments,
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
    index.visit_boxes(segment.get_box().get_grown(kConnectorRangeMm), [&](uint32_t end) {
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

/// Appends a bucket for each of `groups` that has a limit, and refers its pieces to it.
void add_limit_buckets(std::span<DoorGroup> groups, std::vector<TokenBucket>& buckets) {
  for (DoorGroup& group : groups) {
    if (!group.flow) continue;
    for (DoorPiece& piece : group.pieces) piece.bucket = buckets.size();
    buckets.push_back({.flow = static_cast<float>(*group.flow),
                       .opening_width_mm = static_cast<float>(group.opening_width_mm)});
  }
}

/// Joins `groups`, and gives each the first color that no earlier one in range has, or else the color that is
/// farthest from it.
std::vector<DoorPiece> color_groups(const Scenario& scenario, std::vector<DoorGroup> groups,
                                    ThreadPool& pool) {
  // A door that only counts must not change the colors of the limits.
  std::ranges::stable_partition(groups, [](const DoorGroup& group) { return group.flow.has_value(); });
  std::vector<DoorPiece> segments;
  for (const DoorGroup& group : groups)
    segments.insert(segments.end(), group.pieces.begin(), group.pieces.end());
  std::vector<Box2> boxes(segments.size());
  std::ranges::transform(segments, boxes.begin(), &DoorSegment::get_box);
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
    const std::span<DoorPiece> members = std::span(segments).subspan(first, group.pieces.size());
    std::array<int64_t, DoorSegment::kColorCount> squared_distances{};
    squared_distances.fill(INT64_MAX);
    for (const DoorSegment& segment : members) {
      index.visit_boxes(segment.get_box().get_grown(DoorSegment::kColorRangeMm), [&](uint32_t other) {
        if (other >= first || !is_in_vertical_range(segment, segments[other])) return;
        int64_t& nearest = squared_distances[segments[other].color];
        nearest = std::min(nearest,
                           compute_squared_distance(segment.get_midpoint(), segments[other].get_midpoint()));
      });
    }
    const auto color =
        static_cast<uint8_t>(std::ranges::max_element(squared_distances) - squared_distances.begin());
    for (DoorSegment& segment : members) segment.color = color;
    first += members.size();
  }
  std::vector<DoorPiece> sorted;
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
  TokenTables tokens;
  add_limit_buckets(groups, tokens.buckets);
  std::vector<DoorPiece> pieces = color_groups(scenario, std::move(groups), pool);
  std::vector<uint32_t> surfaces = list_segment_surfaces(scenario, pieces, pool);
  add_limit_counters(mesh, pieces, surfaces, tokens, pool);
  add_capacity_counters(scenario, header, mesh, tokens, errors);
  limit_portals(pieces, tokens.buckets, mesh, arrays.edges);
  for (const DoorLine& line : lines) {
    const DoorSpec& door = scenario.doors[line.door];
    if (door.is_oneway) mark_opposed_portals(door, line.line, mesh, arrays.edges);
  }
  writer.add_section(Doors::kSurfaceSection, std::move(surfaces));
  writer.add_section(Doors::kSegmentSection, std::vector<DoorSegment>(pieces.begin(), pieces.end()));
  writer.add_section(Doors::kFrontSection, std::move(fronts));
  writer.add_section(TokenCounters::kBucketSection, std::move(tokens.buckets));
  writer.add_section(TokenCounters::kCounterSection, std::move(tokens.counters));
  writer.add_section(TokenCounters::kLinkSection, std::move(tokens.links));
}

}  // namespace throng
