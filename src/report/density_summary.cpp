#include "report/density_summary.h"

#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "base/thread_pool.h"
#include "base/units.h"
#include "query/cached_result.h"

namespace throng {
namespace {

constexpr double kMinWalkableAreaM2 = 2;
/// Bounds both the memory and the concurrent requests to a live cluster.
constexpr size_t kConcurrentSampleCount = 8;
/// A task reads consecutive samples of about this many cells, because a small sample costs less than a
/// thread's wakeup.
constexpr size_t kCellsPerTask = 1 << 16;

auto get_key(const CellHistory& history) {
  return get_cell_key(history.cell);
}

float convert_to_area(const DensityGrid& grid, double fraction) {
  const double side_m = convert_mm_to_metres(grid.cell_size_mm);
  return static_cast<float>(std::max(side_m * side_m * fraction, kMinWalkableAreaM2));
}

float measure_area(const WalkableCoverage& coverage, const DensityGrid& grid, const DensityCell& cell) {
  return convert_to_area(grid, coverage.measure_fraction(cell));
}

float measure_unflagged_area(const WalkableCoverage& coverage, const DensityGrid& grid,
                             const DensityCell& cell) {
  return convert_to_area(grid, coverage.measure_unflagged_fraction(cell));
}

/// Pedestrians who count together, in the layer in which they are shown.
struct MeasuredCell {
  DensityCell cell;
  /// Zero stands for CellHistory::area_m2.
  float area_m2 = 0;
};

/// The area of the SurfaceGroup that has the floor of `cell`.
float measure_floor_group(const WalkableCoverage& coverage, const DensityGrid& grid,
                          const DensityCell& cell) {
  for (const SurfaceGroup& group : coverage.group_surfaces(cell)) {
    if (group.has_floor && group.layer == cell.layer) return convert_to_area(grid, group.fraction);
  }
  return convert_to_area(grid, coverage.measure_floor_fraction(cell));
}

/// The occupied surface groups of a `sample` that has surface cells, sorted by cell.
std::vector<MeasuredCell> measure_by_surface(const WalkableCoverage& coverage, const DensityGrid& grid,
                                             std::span<const DensityCell> sample) {
  std::vector<MeasuredCell> cells;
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
    for (const SurfaceGroup& group : coverage.group_surfaces({0, row, column})) {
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

/// The merged cells of `sample` in their measured layers. The cells of `histories` are in theirs.
std::vector<DensityCell> move_to_measured_layers(const WalkableCoverage& coverage,
                                                 std::span<const CellHistory> histories,
                                                 std::vector<DensityCell> sample) {
  auto history = histories.begin();
  for (DensityCell& cell : sample) {
    while (history != histories.end() && get_key(*history) < get_cell_key(cell)) ++history;
    if (history == histories.end() || get_key(*history) != get_cell_key(cell))
      cell.layer = coverage.find_measured_layer(cell);
  }
  const auto moved_cells = std::ranges::stable_partition(
      sample, [](const DensityCell& cell) { return cell.layer < kConnectorLayerFlag; });
  std::vector<DensityCell> connector_cells(moved_cells.begin(), moved_cells.end());
  merge_density_cells(connector_cells);
  sample.erase(std::ranges::copy(connector_cells, moved_cells.begin()).out, sample.end());
  return sample;
}

/// The sorted cells of a sample without surface cells. The floor and the connectors of a cell are measured
/// separately if one lies above the other.
std::vector<MeasuredCell> measure_by_layer(const WalkableCoverage& coverage, const DensitySummary& summary,
                                           const std::vector<DensityCell>& stored_cells) {
  const std::vector<DensityCell> layer_cells = remove_surface_cells(stored_cells);
  const std::vector<DensityCell> sample = move_to_measured_layers(coverage, summary.cells, layer_cells);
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
    cells.push_back({cell, is_flagged ? measure_area(coverage, summary.grid, cell) : 0});
    const auto matches = std::ranges::equal_range(
        connector_cells, std::tuple(cell.layer | kConnectorLayerFlag, cell.row, cell.column), {},
        get_cell_key);
    if (matches.empty() || !coverage.has_overlap(cell)) continue;
    cells.back().cell.count -= matches.front().count;
    cells.push_back({{cell.layer, cell.row, cell.column, matches.front().count},
                     measure_area(coverage, summary.grid, matches.front())});
  }
  return cells;
}

void add_samples(RunReader& reader, const WalkableCoverage& coverage, Tick last_tick, bool is_by_layer,
                 DensitySummary& summary) {
  const size_t sample_count = last_tick / summary.grid.interval_ticks + 1;
  ThreadPool pool(kConcurrentSampleCount);
  for (size_t first_sample = 0; first_sample < sample_count;) {
    // The tasks grow gradually, since the first samples may be much emptier than the next.
    const size_t task_size =
        1 + std::min(first_sample / (8 * kConcurrentSampleCount), kCellsPerTask / (summary.cells.size() + 1));
    std::vector<std::vector<DensityCell>> samples(
        std::min(kConcurrentSampleCount * task_size, sample_count - first_sample));
    const auto get_tick = [&](size_t index) {
      return static_cast<Tick>((first_sample + index) * summary.grid.interval_ticks);
    };
    pool.run_loop(kConcurrentSampleCount, [&](size_t task, size_t) {
      for (size_t index = task * task_size; index < std::min((task + 1) * task_size, samples.size()); ++index)
        samples[index] = reader.read_density(get_tick(index));
    });
    for (size_t index = 0; index < samples.size(); ++index) {
      if (is_by_layer) samples[index] = remove_surface_cells(samples[index]);
      summary.add_sample(coverage, get_tick(index), samples[index]);
    }
    first_sample += samples.size();
  }
}

}  // namespace

void DensitySummary::add_sample(const WalkableCoverage& coverage, Tick tick,
                                const std::vector<DensityCell>& stored_cells) {
  const bool has_surfaces = has_surface_cells(stored_cells);
  const std::vector<MeasuredCell> sample = has_surfaces ? measure_by_surface(coverage, grid, stored_cells)
                                                        : measure_by_layer(coverage, *this, stored_cells);
  const size_t known_count = cells.size();
  size_t known_index = 0;
  uint64_t congested_count = 0;
  for (auto measured = sample.begin(); measured != sample.end();) {
    const DensityCell& cell = measured->cell;
    while (known_index < known_count && get_key(cells[known_index]) < get_cell_key(cell)) ++known_index;
    const bool is_known = known_index < known_count && get_key(cells[known_index]) == get_cell_key(cell);
    if (!is_known)
      cells.push_back(
          {cell, tick, (has_surfaces ? measure_floor_group : measure_unflagged_area)(coverage, grid, cell)});
    CellHistory& history = is_known ? cells[known_index] : cells.back();
    const uint64_t previous_congested_count = congested_count;
    for (; measured != sample.end() && get_cell_key(measured->cell) == get_cell_key(cell); ++measured) {
      const uint32_t count = measured->cell.count;
      const float area_m2 = measured->area_m2 == 0 ? history.area_m2 : measured->area_m2;
      history.count_sum += count;
      if (history.peak_area_m2 == 0 || count / area_m2 > history.get_peak_density())
        std::tie(history.cell.count, history.peak_area_m2, history.peak_tick) =
            std::tuple(count, area_m2, tick);
      if (count > kCrowdedDensity * area_m2)
        history.crowded_person_ticks += uint64_t{count} * grid.interval_ticks;
      if (count > kCongestionDensity * area_m2) congested_count += count;
    }
    if (congested_count > previous_congested_count) history.congested_ticks += grid.interval_ticks;
  }
  std::ranges::inplace_merge(cells, cells.begin() + known_count, {}, get_key);
  congested_ticks += congested_count > 0 ? grid.interval_ticks : 0;
  congested_person_ticks += congested_count * grid.interval_ticks;
}

const CellHistory& DensitySummary::get_history(const DensityCell& cell) const {
  return *std::ranges::lower_bound(cells, get_cell_key(cell), {}, get_key);
}

std::vector<MapValue> add_values(const std::vector<MapValue>& a, std::vector<MapValue> b, double factor) {
  for (MapValue& entry : b) entry.value *= factor;
  std::vector<MapValue> merged;
  const auto get_value_key = [](const MapValue& entry) { return get_cell_key(entry.cell); };
  std::ranges::merge(a, b, std::back_inserter(merged), {}, get_value_key, get_value_key);
  std::vector<MapValue> sums;
  for (const MapValue& entry : merged) {
    if (sums.empty() || get_value_key(sums.back()) != get_value_key(entry)) sums.push_back({entry.cell});
    sums.back().value += entry.value;
  }
  return sums;
}

std::vector<MapValue> subtract_crowding(const DensitySummary& variant, const DensitySummary& baseline) {
  return add_values(collect_values(variant, &CellHistory::crowded_person_ticks),
                    collect_values(baseline, &CellHistory::crowded_person_ticks), -1);
}

DensitySummary summarize_density(RunReader& reader, const WalkableCoverage& coverage, Tick last_tick,
                                 Tick min_interval_ticks, bool is_by_layer) {
  DensitySummary summary{get_stored_density_grid(reader)};
  summary.grid.interval_ticks = std::max(summary.grid.interval_ticks, min_interval_ticks);
  const bool is_whole_run =
      reader.find_cache() != nullptr && last_tick + 1 == reader.get_progress().committed_tick_count;
  compute_cached_result(is_whole_run && !is_by_layer ? reader.find_cache() : nullptr,
                        fmt::format("density-{}.bin", summary.grid.interval_ticks), summary,
                        [&] { add_samples(reader, coverage, last_tick, is_by_layer, summary); });
  return summary;
}

bool is_stored_by_layer(RunReader& reader, Tick last_tick) {
  if (std::ranges::count(reader.get_catalog().shapes, Catalog::Shape::Kind::kConnector,
                         &Catalog::Shape::kind) == 0 ||
      !has_stored_state(reader, 0))
    return false;
  const Tick interval_ticks = get_stored_density_grid(reader).interval_ticks;
  for (Tick tick = 0; tick <= last_tick; tick += interval_ticks) {
    if (const std::vector<DensityCell> sample = reader.read_density(tick); !sample.empty())
      return !has_surface_cells(sample);
  }
  return false;
}

}  // namespace throng
