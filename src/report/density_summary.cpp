#include "report/density_summary.h"

#include <array>
#include <tuple>

#include "base/thread_pool.h"
#include "base/units.h"
#include "query/cached_result.h"

namespace throng {
namespace {

constexpr double kMinWalkableFraction = 0.5;
/// Bounds both the memory and the concurrent requests to a live cluster.
constexpr size_t kConcurrentSampleCount = 8;
/// A task reads consecutive samples of about this many cells, because a small sample costs less than a
/// thread's wakeup.
constexpr size_t kCellsPerTask = 1 << 16;

auto get_key(const CellHistory& history) {
  return get_cell_key(history.cell);
}

float measure_area(const WalkableCoverage& coverage, const DensityGrid& grid, const DensityCell& cell) {
  const double side_m = convert_mm_to_metres(grid.cell_size_mm);
  return static_cast<float>(side_m * side_m *
                            std::max(coverage.measure_fraction(cell), kMinWalkableFraction));
}

/// The count and the area of the floor and of the connector in `cell`, if one lies above the other; otherwise
/// those of the whole cell, and a count of zero.
std::array<std::pair<uint32_t, float>, 2> split_by_surface(const WalkableCoverage& coverage,
                                                           const DensityGrid& grid, const DensityCell& cell,
                                                           float area_m2,
                                                           std::span<const DensityCell> connector_cells) {
  const auto matches = std::ranges::equal_range(
      connector_cells, std::tuple(cell.layer | kConnectorLayerFlag, cell.row, cell.column), {}, get_cell_key);
  if (matches.empty() || !coverage.has_overlap(cell)) return {{{cell.count, area_m2}, {0, area_m2}}};
  const DensityCell& connector_cell = matches.front();
  return {{{cell.count - connector_cell.count, area_m2},
           {connector_cell.count, measure_area(coverage, grid, connector_cell)}}};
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

void add_samples(RunReader& reader, const WalkableCoverage& coverage, Tick last_tick,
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
    for (size_t index = 0; index < samples.size(); ++index)
      summary.add_sample(coverage, get_tick(index), samples[index]);
    first_sample += samples.size();
  }
}

}  // namespace

void DensitySummary::add_sample(const WalkableCoverage& coverage, Tick tick,
                                const std::vector<DensityCell>& stored_cells) {
  const std::vector<DensityCell> sample = move_to_measured_layers(coverage, cells, stored_cells);
  const size_t known_count = cells.size();
  size_t known_index = 0;
  uint64_t congested_count = 0;
  const auto connector_cells =
      std::span(std::ranges::lower_bound(sample, kConnectorLayerFlag, {}, &DensityCell::layer), sample.end());
  for (const DensityCell& cell : merge_connector_cells(sample)) {
    while (known_index < known_count && get_key(cells[known_index]) < get_cell_key(cell)) ++known_index;
    const bool is_known = known_index < known_count && get_key(cells[known_index]) == get_cell_key(cell);
    if (!is_known) cells.push_back({cell, tick, measure_area(coverage, grid, cell)});
    CellHistory& history = is_known ? cells[known_index] : cells.back();
    const uint64_t previous_congested_count = congested_count;
    for (const auto& [count, area_m2] :
         split_by_surface(coverage, grid, cell, history.area_m2, connector_cells)) {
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
                                 Tick min_interval_ticks) {
  DensitySummary summary{get_stored_density_grid(reader)};
  summary.grid.interval_ticks = std::max(summary.grid.interval_ticks, min_interval_ticks);
  const bool is_whole_run =
      reader.find_cache() != nullptr && last_tick + 1 == reader.get_progress().committed_tick_count;
  compute_cached_result(is_whole_run ? reader.find_cache() : nullptr,
                        fmt::format("density-{}.bin", summary.grid.interval_ticks), summary,
                        [&] { add_samples(reader, coverage, last_tick, summary); });
  return summary;
}

}  // namespace throng
