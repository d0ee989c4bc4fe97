#include "compiler/hazards/hazard_patches.h"

#include <map>

#include "compiler/hazards/grid_overlap.h"
#include "compiler/hazards/hazard_closables.h"
#include "compiler/hazards/hazard_contours.h"
#include "routing/route_graph.h"
#include "spatial/plane_geometry.h"
#include "world/mesh_walk.h"

namespace throng {
namespace {

/// The delays within a cell of the mesh.
struct DelayRange {
  Tick first = kNoTick;
  Tick last = kNoTick;
};

class CellDelays {
 public:
  explicit CellDelays(const World& world) : mesh_(world.get_mesh()), hazards_(world.get_file()) {
    if (hazards_.has_blocking()) band_widths_ = world.get_file().get_section<Tick>(kHazardBandSection);
  }

  const Hazards& get_hazards() const { return hazards_; }

  /// Whether the mesh has the contours of `hazard`.
  bool has_contours(size_t hazard) const { return !band_widths_.empty() && band_widths_[hazard] != kNoTick; }

  /// kNoTick on a connector, which has no contours.
  Tick find_band(size_t hazard, uint32_t cell) const {
    const Hazard& record = hazards_.records[hazard];
    if (hazards_.find_level_index(record, mesh_.cells[cell].surface) == kNoIndex) return kNoTick;
    return find_arrival_band(hazards_.find_delay(record, compute_center(cell)), band_widths_[hazard]);
  }

  DelayRange find_range(size_t hazard, uint32_t cell) const {
    const Hazard& record = hazards_.records[hazard];
    const Surface& surface = mesh_.surfaces[mesh_.cells[cell].surface];
    const bool is_level = surface.kind == Surface::Kind::kLevel;
    const Tick band = find_band(hazard, cell);
    const bool covers_start = hazards_.find_level_index(record, surface.from_level) != kNoIndex;
    const bool covers_end = hazards_.find_level_index(record, surface.to_level) != kNoIndex;
    if (is_level ? band == kNoTick : !covers_start && !covers_end) return {};
    const Tick center_delay = hazards_.find_delay(record, compute_center(cell));
    DelayRange range = {center_delay, covers_start && covers_end ? center_delay : kNoTick};
    GridOverlap overlap(record.grid);
    for (const Edge& edge : mesh_.get_edges(cell)) {
      overlap.add_edge(edge.start, edge.end);
      if (!is_level && !record.grid.contains(record.grid.find_cell(edge.start))) range.last = kNoTick;
    }
    overlap.visit_runs([&](uint32_t row, uint32_t first_column, uint32_t end_column) {
      for (uint32_t column = first_column; column < end_column; ++column) {
        // Rounding can move a contour into the next band.
        const Tick delay = hazards_.get_delay(record, {column, row});
        if (is_level && find_arrival_band(delay, band_widths_[hazard]) != band) continue;
        range = {std::min(range.first, delay), std::max(range.last, delay)};
      }
    });
    return range;
  }

  bool is_on_grid_line(size_t hazard, uint32_t level, const Point2& point) const {
    constexpr int32_t kRoundingMm = 2;
    const Hazard& record = hazards_.records[hazard];
    const Box2 box = Box2{point, point}.get_grown(kRoundingMm);
    const GridPosition low = record.grid.find_cell(box.min);
    const GridPosition high = record.grid.find_cell(box.max);
    return hazards_.find_level_index(record, level) != kNoIndex &&
           (low.column != high.column || low.row != high.row);
  }

 private:
  Point2 compute_center(uint32_t cell) const {
    double x = 0;
    double y = 0;
    for (const Edge& edge : mesh_.get_edges(cell)) {
      x += edge.start.x;
      y += edge.start.y;
    }
    const double count = mesh_.cells[cell].edge_count;
    return {static_cast<int32_t>(std::floor(x / count)), static_cast<int32_t>(std::floor(y / count))};
  }

  const Mesh& mesh_;
  Hazards hazards_;
  std::span<const Tick> band_widths_;
};

}  // namespace

std::vector<uint32_t> classify_cells_by_band(const World& world) {
  const CellDelays delays(world);
  if (!delays.get_hazards().has_blocking()) return {};
  std::map<BlockingDelays, uint32_t> numbers;
  std::vector<uint32_t> classes;
  for (uint32_t cell = 0; cell < world.get_mesh().cells.size(); ++cell) {
    BlockingDelays bands;
    for (size_t hazard = 0; hazard < delays.get_hazards().records.size(); ++hazard) {
      if (delays.has_contours(hazard)) bands.add_delay(hazard, delays.find_band(hazard, cell));
    }
    classes.push_back(numbers.emplace(bands, numbers.size()).first->second);
  }
  return classes;
}

void mark_contour_gaps(const World& world, MeshPartition& partition) {
  const CellDelays delays(world);
  const Mesh& mesh = world.get_mesh();
  const int32_t max_gap_mm = compute_min_contour_clearance_mm(world.get_header());
  for (size_t hazard = 0; hazard < delays.get_hazards().records.size(); ++hazard) {
    for (uint32_t index = 0; delays.has_contours(hazard) && index < mesh.edges.size(); ++index) {
      const Edge& edge = mesh.edges[index];
      const double length_mm = compute_distance(edge.start, edge.end);
      if (edge.is_wall() || length_mm >= max_gap_mm) continue;
      const CellEdge side = {mesh.edges[edge.twin_edge].neighbor_cell, index};
      if (!delays.is_on_grid_line(hazard, mesh.cells[side.cell].surface, edge.end) ||
          find_outgoing_wall(mesh, side).edge == kNoIndex)
        continue;
      // A centre passes within the portal, so the portal counts as half of a gap between walls.
      for (const uint32_t portal : {index, edge.twin_edge}) {
        partition.is_barrier[portal] = 1;
        partition.gaps_mm[portal] = std::min(
            partition.gaps_mm[portal], static_cast<uint16_t>(2 * std::max(length_mm - kHazardMarginMm, 0.0)));
      }
    }
  }
}

void add_patch_hazards(const World& world, WorldFileWriter& writer) {
  const CellDelays delays(world);
  const Hazards& hazards = delays.get_hazards();
  if (!hazards.has_blocking()) return;
  const RouteGraph graph = read_route_graph(writer.get_view());
  HazardClosableTable closables(hazards, hazards.road_closables.get_end_closable());
  std::vector<PatchHazard> patch_hazards;
  for (const Patch& patch : graph.patches) {
    BlockingDelays first_delays;
    BlockingDelays last_delays;
    for (size_t hazard = 0; hazard < hazards.records.size(); ++hazard) {
      if (!delays.has_contours(hazard)) continue;
      last_delays[hazard] = 0;
      for (const uint32_t cell : graph.get_cells(patch)) {
        const DelayRange range = delays.find_range(hazard, cell);
        first_delays.add_delay(hazard, range.first);
        last_delays[hazard] = std::max(last_delays[hazard], range.last);
      }
    }
    patch_hazards.push_back({closables.add_closable(first_delays), closables.add_closable(last_delays)});
  }
  writer.add_section(kPatchHazardsSection, std::move(patch_hazards));
  closables.write_section(Hazards::kPatchClosableSection, writer);
}

}  // namespace throng
