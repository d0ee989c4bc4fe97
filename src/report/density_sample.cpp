#include "report/density_sample.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/units.h"

namespace throng {
namespace {

constexpr double kMinWalkableAreaM2 = 2;

float convert_to_area(const DensityGrid& grid, double fraction) {
  const double side_m = convert_mm_to_metres(grid.cell_size_mm);
  return static_cast<float>(std::max(side_m * side_m * fraction, kMinWalkableAreaM2));
}

float measure_area(const WalkableCoverage& coverage, const DensityGrid& grid, const DensityCell& cell) {
  return convert_to_area(grid, coverage.measure_fraction(cell));
}

/// The occupied surface groups of a `sample` that has surface cells, sorted by cell.
std::vector<MeasuredCell> measure_by_surface(const WalkableCoverage& coverage, const DensityGrid& grid,
                                             std::span<const DensityCell> sample) {
  std::vector<MeasuredCell> cells;
  cells.reserve(sample.size());
  // By row and column, then by index of Catalog::shapes.
  std::map<std::pair<int32_t, int32_t>, std::map<uint32_t, uint32_t>> connector_counts;
  for (const DensityCell& cell : sample.first(sample.size() - 1)) {
    if (cell.layer < kConnectorLayerFlag) cells.push_back({cell});
    if (cell.layer >= kFirstSurfaceLayer)
      connector_counts[{cell.row, cell.column}][cell.layer - kFirstSurfaceLayer] = cell.count;
  }
  const size_t floor_cell_count = cells.size();
  const auto get_measured_key = [](const MeasuredCell& measured) { return get_cell_key(measured.cell); };
  const auto find_floor_cell = [&](uint32_t layer, const DensityCell& cell) {
    const auto matches =
        std::ranges::equal_range(std::span(cells).first(floor_cell_count),
                                 std::tuple(layer, cell.row, cell.column), {}, get_measured_key);
    return matches.empty() ? nullptr : &matches.front().cell;
  };
  const auto add_group = [&](DensityCell cell, const SurfaceGroup& group) {
    for (const uint32_t layer : group.edge_layers) {
      if (DensityCell* edge_cell = find_floor_cell(layer, cell))
        cell.count += std::exchange(edge_cell->count, 0);
    }
    if (DensityCell* floor_cell = group.has_floor ? find_floor_cell(cell.layer, cell) : nullptr) {
      floor_cell->count += cell.count;
    } else {
      cells.push_back({cell, convert_to_area(grid, group.fraction)});
    }
  };
  for (auto& [position, counts] : connector_counts) {
    const auto [row, column] = position;
    for (const SurfaceGroup& group : coverage.get_surface_groups({0, row, column})) {
      DensityCell cell{group.layer, row, column};
      for (const uint32_t connector : group.connectors) {
        if (const auto entry = counts.extract(connector)) cell.count += entry.mapped();
      }
      add_group(cell, group);
    }
    // These stand on the edge of a connector that has no area in the cell.
    for (const auto& [connector, count] : counts)
      add_group({coverage.find_end_layer(connector, {0, row, column}), row, column, count},
                {.has_floor = true, .fraction = 1});
  }
  std::ranges::stable_sort(cells.begin() + floor_cell_count, cells.end(), {}, get_measured_key);
  std::ranges::inplace_merge(cells, cells.begin() + floor_cell_count, {}, get_measured_key);
  std::erase_if(cells, [](const MeasuredCell& measured) { return measured.cell.count == 0; });
  return cells;
}

/// The merged cells of `sample` in their measured layers.
std::vector<DensityCell> move_to_measured_layers(const WalkableCoverage& coverage,
                                                 std::vector<DensityCell> sample) {
  for (DensityCell& cell : sample) cell.layer = coverage.find_measured_layer(cell);
  const auto moved_cells = std::ranges::stable_partition(
      sample, [](const DensityCell& cell) { return cell.layer < kConnectorLayerFlag; });
  std::vector<DensityCell> connector_cells(moved_cells.begin(), moved_cells.end());
  merge_density_cells(connector_cells);
  sample.erase(std::ranges::copy(connector_cells, moved_cells.begin()).out, sample.end());
  return sample;
}

/// The sorted cells of a sample without surface cells. The floor and the connectors of a cell are measured
/// separately if one lies above the other.
std::vector<MeasuredCell> measure_by_layer(const WalkableCoverage& coverage, const DensityGrid& grid,
                                           const std::vector<DensityCell>& stored_cells) {
  const std::vector<DensityCell> layer_cells = remove_surface_cells(stored_cells);
  const std::vector<DensityCell> sample = move_to_measured_layers(coverage, layer_cells);
  const auto connector_cells =
      std::span(std::ranges::lower_bound(sample, kConnectorLayerFlag, {}, &DensityCell::layer), sample.end());
  // By row and column: the cells in which the record distinguishes connectors from floors.
  std::set<std::pair<int32_t, int32_t>> flagged_positions;
  for (const DensityCell& cell : layer_cells) {
    if (cell.layer >= kConnectorLayerFlag) flagged_positions.emplace(cell.row, cell.column);
  }
  std::vector<MeasuredCell> cells;
  for (const DensityCell& cell : merge_connector_cells(sample)) {
    const bool is_flagged = flagged_positions.contains({cell.row, cell.column});
    cells.push_back({cell, is_flagged ? measure_area(coverage, grid, cell) : 0});
    const auto matches = std::ranges::equal_range(
        connector_cells, std::tuple(cell.layer | kConnectorLayerFlag, cell.row, cell.column), {},
        get_cell_key);
    if (matches.empty() || !coverage.has_overlap(cell)) continue;
    cells.back().cell.count -= matches.front().count;
    cells.push_back({{cell.layer, cell.row, cell.column, matches.front().count},
                     measure_area(coverage, grid, matches.front())});
  }
  return cells;
}

}  // namespace

MeasuredSample measure_sample(const WalkableCoverage& coverage, const DensityGrid& grid, Tick tick,
                              const std::vector<DensityCell>& stored_cells) {
  if (has_surface_cells(stored_cells)) return {tick, true, measure_by_surface(coverage, grid, stored_cells)};
  if (coverage.has_connectors()) return {tick, false, measure_by_layer(coverage, grid, stored_cells)};
  MeasuredSample sample{tick};
  sample.cells.reserve(stored_cells.size());
  for (const DensityCell& cell : stored_cells) sample.cells.push_back({cell});
  return sample;
}

float measure_cell_area(const WalkableCoverage& coverage, const DensityGrid& grid, const DensityCell& cell,
                        bool is_by_surface) {
  if (!is_by_surface) return convert_to_area(grid, coverage.measure_unflagged_fraction(cell));
  for (const SurfaceGroup& group : coverage.get_surface_groups(cell)) {
    if (group.has_floor && group.layer == cell.layer) return convert_to_area(grid, group.fraction);
  }
  return convert_to_area(grid, coverage.measure_floor_fraction(cell));
}

}  // namespace throng
