#include "compiler/hazards/hazard_contours.h"

#include <bit>
#include <numeric>

#include "compiler/hazards/grid_overlap.h"
#include "routing/route_graph.h"
#include "scenario/scenario_limits.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// Bands double in width until their contours, without the outline of all arrivals, have at most this many
/// sides of cells (journal/hazards.md).
constexpr size_t kMaxContourSideCount = 20'000;

/// Calls `visit(side, delay, other_delay)` for each side of a cell of `hazard` that has walkable area of
/// `level` and different delays on both sides. `side` runs in the direction of an axis.
template <typename Visitor>
void visit_delay_changes(const Hazards& hazards, const Hazard& hazard, const Mesh& mesh, uint32_t level,
                         const Visitor& visit) {
  // One more cell on each side of the grid has no arrival.
  HazardGrid padded = hazard.grid;
  padded.origin = {padded.origin.x - padded.cell_size_mm, padded.origin.y - padded.cell_size_mm};
  padded.column_count += 2;
  padded.row_count += 2;
  std::vector<bool> is_walkable(padded.count_cells());
  GridOverlap overlap(padded);
  mesh.visit_cells(level, {padded.origin, padded.get_corner({padded.column_count, padded.row_count})},
                   [&](uint32_t cell) {
                     for (const Edge& edge : mesh.get_edges(cell)) overlap.add_edge(edge.start, edge.end);
                     overlap.visit_runs([&](uint32_t row, uint32_t first_column, uint32_t end_column) {
                       const auto first = static_cast<ptrdiff_t>(padded.get_cell_index({first_column, row}));
                       std::fill_n(is_walkable.begin() + first, end_column - first_column, true);
                     });
                   });
  const auto get_delay = [&](GridPosition cell) {
    return hazards.get_delay(hazard, {cell.column - 1, cell.row - 1});
  };
  for (uint32_t row = 0; row + 1 < padded.row_count; ++row) {
    for (uint32_t column = 0; column + 1 < padded.column_count; ++column) {
      if (!is_walkable[padded.get_cell_index({column, row})]) continue;
      const Tick delay = get_delay({column, row});
      for (const GridPosition next : {GridPosition{column + 1, row}, GridPosition{column, row + 1}}) {
        if (!is_walkable[padded.get_cell_index(next)] || get_delay(next) == delay) continue;
        visit(
            Segment{
                padded.get_corner(next), padded.get_corner({column + 1, row + 1}), {SegmentTag::Kind::kDoor}},
            delay, get_delay(next));
      }
    }
  }
}

/// kNoTick if the outline alone exceeds its limit.
Tick choose_band_width(const Hazards& hazards, const Hazard& hazard, const Mesh& mesh) {
  // By the number of doublings after which a side is no contour.
  std::array<size_t, 33> side_counts{};
  size_t outline_count = 0;
  for (const uint32_t level : hazards.get_levels(hazard)) {
    visit_delay_changes(hazards, hazard, mesh, level, [&](const Segment&, Tick delay, Tick other_delay) {
      ++(std::max(delay, other_delay) == kNoTick
             ? outline_count
             : side_counts[std::bit_width(delay / kHazardRerouteTicks ^ other_delay / kHazardRerouteTicks)]);
    });
  }
  if (outline_count > kMaxHazardOutlineSideCount) return kNoTick;
  int doubling_count = 0;
  while (std::reduce(side_counts.begin() + doubling_count + 1, side_counts.end()) > kMaxContourSideCount)
    ++doubling_count;
  return kHazardRerouteTicks << doubling_count;
}

std::vector<Segment> join_collinear_sides(std::vector<Segment> sides) {
  const auto is_vertical = [](const Segment& side) { return side.start.x == side.end.x; };
  std::ranges::sort(sides, {}, [&](const Segment& side) {
    return is_vertical(side) ? std::tuple(1, side.start.x, side.start.y)
                             : std::tuple(0, side.start.y, side.start.x);
  });
  std::vector<Segment> lines;
  for (const Segment& side : sides) {
    if (!lines.empty() && lines.back().end == side.start && is_vertical(lines.back()) == is_vertical(side)) {
      lines.back().end = side.end;
    } else {
      lines.push_back(side);
    }
  }
  return lines;
}

/// Routes know the width of a gap only from a portal across it.
void append_gap_lines(const Mesh& mesh, uint32_t level, const Segment& contour, int32_t max_gap_mm,
                      std::vector<Segment>& lines) {
  constexpr int32_t kSnapDistanceMm = 2;
  mesh.visit_cells(level, make_segment_box(contour.start, contour.end).get_grown(max_gap_mm),
                   [&](uint32_t cell) {
                     for (const Edge& wall : mesh.get_edges(cell)) {
                       if (!wall.is_wall()) continue;
                       const auto add_gap = [&](const Point2& wall_point, const Point2& contour_point) {
                         const double gap_mm = compute_distance(wall_point, contour_point);
                         if (gap_mm >= kSnapDistanceMm && gap_mm < max_gap_mm)
                           lines.push_back({wall_point, contour_point, contour.tag});
                       };
                       for (const Point2& point : {contour.start, contour.end})
                         add_gap(find_nearest_point(wall.start, wall.end, point), point);
                       for (const Point2& point : {wall.start, wall.end})
                         add_gap(point, find_nearest_point(contour.start, contour.end, point));
                     }
                   });
}

}  // namespace

int32_t compute_min_contour_clearance_mm(const WorldHeader& header) {
  return static_cast<int32_t>(compute_min_gap_mm(header.max_radius_mm) / 2) + kHazardMarginMm;
}

void add_hazard_contours(const Scenario& scenario, const WorldHeader& header, const Mesh& mesh,
                         std::vector<std::vector<Segment>>& constraints, WorldFileWriter& writer,
                         CompileErrors& errors) {
  const Hazards hazards(writer.get_view());
  if (!hazards.has_blocking()) return;
  std::vector<Tick> band_widths(hazards.records.size(), kNoTick);
  // A world without pedestrians needs no contours.
  for (size_t index = 0; header.max_radius_mm > 0 && index < band_widths.size(); ++index) {
    const Hazard& hazard = hazards.records[index];
    if (hazard.grid.is_blocking == 0) continue;
    const Tick band_width = band_widths[index] = choose_band_width(hazards, hazard, mesh);
    if (band_width == kNoTick) {
      errors.add_error(
          scenario.hazards[index].name,
          "blocks: its outline on the walkable area exceeds the limit of {} sides of cells; raise "
          "'cell_size'",
          kMaxHazardOutlineSideCount);
      errors.throw_if_any();
    }
    constraints.resize(header.level_count);
    for (const uint32_t level : hazards.get_levels(hazard)) {
      std::vector<Segment> sides;
      visit_delay_changes(
          hazards, hazard, mesh, level, [&](const Segment& side, Tick delay, Tick other_delay) {
            if (find_arrival_band(delay, band_width) != find_arrival_band(other_delay, band_width))
              sides.push_back(side);
          });
      for (const Segment& contour : join_collinear_sides(std::move(sides))) {
        constraints[level].push_back(contour);
        append_gap_lines(mesh, level, contour, compute_min_contour_clearance_mm(header), constraints[level]);
      }
    }
  }
  writer.add_section(kHazardBandSection, std::move(band_widths));
}

}  // namespace throng
