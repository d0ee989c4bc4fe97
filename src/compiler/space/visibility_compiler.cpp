#include "compiler/space/visibility_compiler.h"

#include <set>

#include "compiler/doors/line_frame.h"
#include "world/barriers.h"
#include "world/doors.h"

namespace throng {
namespace {

/// Adds to `walls` the indices of the walls that a body can touch while its centre is behind `mouth`, a
/// portal from a connector to a level.
void add_walls_in_front(const Mesh& mesh, const Edge& mouth, std::set<uint32_t>& walls) {
  constexpr int32_t kMaxRadiusMm = 500;
  // It excludes the walls that continue the mouth or the sides of the connector.
  constexpr double kMarginMm = 20;
  const LineFrame frame({mouth.end, mouth.start});
  const Box2 box = make_segment_box(mouth.start, mouth.end).get_grown(kMaxRadiusMm);
  mesh.visit_cells(mesh.cells[mouth.neighbor_cell].surface, box, [&](uint32_t cell) {
    for (const Edge& edge : mesh.get_edges(cell)) {
      if (!edge.is_wall()) continue;
      Range fractions;
      const auto keep_between = [&](double start, double end, double min, double max) {
        fractions.keep_nonnegative(start - min, end - min);
        fractions.keep_nonnegative(max - start, max - end);
      };
      keep_between(frame.measure_along(edge.start), frame.measure_along(edge.end), kMarginMm,
                   frame.get_length() - kMarginMm);
      keep_between(frame.measure_across(edge.start), frame.measure_across(edge.end), kMarginMm, kMaxRadiusMm);
      if (fractions.get_length() > 0) walls.insert(&edge - mesh.edges.data());
    }
  });
}

}  // namespace

void add_visibility_sections(const Mesh& mesh, WorldFileWriter& writer) {
  const Doors doors(writer.get_view());
  std::vector<std::vector<uint32_t>> surface_segments(mesh.surfaces.size());
  for (uint32_t index = 0; index < doors.segments.size(); ++index) {
    for (const uint32_t surface : doors.get_surfaces(doors.segments[index]))
      surface_segments[surface].push_back(index);
  }
  std::vector<Barrier> barriers;
  std::vector<uint32_t> surface_offsets = {0};
  for (uint32_t surface = 0; surface < mesh.surfaces.size(); ++surface) {
    const Surface& description = mesh.surfaces[surface];
    std::set<uint32_t> level_walls;
    for (const Cell& cell : mesh.cells.subspan(description.first_cell, description.cell_count)) {
      for (uint32_t index = cell.first_edge; index < cell.first_edge + cell.edge_count; ++index) {
        const Edge& edge = mesh.edges[index];
        if (edge.is_wall()) {
          barriers.push_back({edge.start, edge.end, kNoIndex});
        } else if (mesh.cells[edge.neighbor_cell].surface != surface) {
          barriers.push_back({edge.start, edge.end, index});
          if (description.kind != Surface::Kind::kLevel) add_walls_in_front(mesh, edge, level_walls);
        }
      }
    }
    for (const uint32_t wall : level_walls)
      barriers.push_back({mesh.edges[wall].start, mesh.edges[wall].end, kNoIndex});
    for (const uint32_t index : surface_segments[surface]) {
      const DoorSegment& segment = doors.segments[index];
      barriers.push_back({segment.start, segment.end, kNoIndex, index});
      barriers.push_back({segment.end, segment.start, kNoIndex, index});
    }
    surface_offsets.push_back(barriers.size());
  }
  std::vector<Box2> boxes(barriers.size());
  std::ranges::transform(barriers, boxes.begin(), &Barrier::get_box);
  writer.add_section(BarrierIndex::kBarrierSection, barriers);
  writer.add_section(BarrierIndex::kOffsetSection, surface_offsets);
  writer.add_section(BarrierIndex::kTreeSection, BoxTree::build_nodes(std::move(boxes)));
}

}  // namespace throng
