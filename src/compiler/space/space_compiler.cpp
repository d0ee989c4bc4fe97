#include "compiler/space/space_compiler.h"

#include "compiler/doors/door_sections.h"
#include "compiler/doors/exit_borders.h"
#include "compiler/space/mesh_builder.h"
#include "compiler/space/surface_outlines.h"
#include "routing/route_graph.h"
#include "world/mesh_walk.h"

namespace throng {
namespace {

constexpr int32_t kRoundingMm = 3;
/// The end of a door is joined to a wall that is at most this far away, or too near for routes to pass.
constexpr uint32_t kMinDoorGapMm = 300;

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
  add_door_sections(scenario, header, lines, arrays, writer, errors, pool);
  add_mesh_sections(std::move(arrays), writer);
}

}  // namespace throng
